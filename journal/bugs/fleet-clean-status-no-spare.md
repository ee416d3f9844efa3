# Three routing replicas in one or two sites could not spare one

- **Promise:** O10, F8
- **State:** fixed
- **Test:** `QuorumsTest`
- **Cost:** in one site a create waits for two disks, not one. In two sites of which one has a single replica, an entry can be published without reaching that one, so it cannot answer a list alone. Not measured.

**Found by** an independent test of fleet operations.

**How it showed.** Under a clean status one node was stopped. With sites of 2 and 1 every create got 503; with one site, every list.

**Cause.** The write quorum was whatever spans enough sites: all three, or just one, which makes the read quorum all three.

**Fix.** With three or more replicas the write quorum is at least 2, and at most all but one (`Quorums.among`). A running fleet gets it by an ordinary change of voters.
