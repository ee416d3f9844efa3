# One account's lists of branches stalled other accounts' writes and lists

- **Promise:** S15, S16, D9
- **State:** fixed
- **Test:** `BranchListsTest`
- **Cost:** A routing replica runs two such scans at a time, and one for an account. A scan that has waited for 1 s goes to the next replica, and after three gets 429.

An independent test of the core found it, with 80,000 databases and 256 calls at a time. Another account's `INSERT` of 100 KB took 21 s.

**Cause.** A list of branches reads all of the account's names. Each scan went to the node's background threads, whose queue has no bound, and was still run after its caller had given up.

**Fix.** These scans, and the one that finds an account's shards, take turns by account, as scans for usage do. A routing replica's 429 now reaches the client as such.

**Set aside.** A bound of eight waiting calls, as for usage, would refuse nine quick lists: they wait for one round, and so start together. An index by parent would change the stored format.
