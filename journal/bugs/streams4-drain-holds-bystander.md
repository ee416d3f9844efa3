# At a drain, a database that once had a slow read waited for another tenant's

- **Promise:** S15, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.aDatabaseThatOnceHadALongRequestDoesNotWaitForAnothers`
- **Cost:** with several databases whose long requests leave no gap, a hand-over may take more attempts

An independent test of [the stalled hand-over](record3-handover-stalls-shard.md) found it. A bystander's slowest write took 16 s, against 1.7 s. None failed.

**Cause.** Every database that had ever been in the hand-over's way was held until all had stopped.

**Fix.** Each attempt starts afresh, and a database that has stopped waits for the others only for as long as they have waited for it. Letting it go at once would keep two busy databases from ever being quiet together.
The script's slowest write went from 13.2 s to 1.8 s, in one run each.

The first test came to pass without the fix: its bystander was slow only before databases are held. It now has a second, which is held and then stops, and it fails if that one is not let go.
