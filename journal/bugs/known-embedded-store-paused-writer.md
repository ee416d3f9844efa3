# With the embedded store, a control process that is paused in a write blocks its standby

- **Promise:** none listed; known bug 4.11
- **State:** open
- **Test:** `control.store.KnownBugsTest.aStandbyTakesOverFromAProcessThatIsPausedInAWrite`, expected to fail
- **Cost:** none

Known from the design, and not run. SQLite's write lock belongs to the process that holds it, until that one lets go or dies. Only a local cluster has two control nodes on one
embedded store: a fleet with several needs PostgreSQL, which ends such a transaction after 2 s. Changes are refused meanwhile, and queries go on.

Three ways out were weighed, and none was built. Breaking the lock corrupts the file when its holder wakes. Killing the holder turns a pause into a crash, by a process id that may
have been used again. A file for each control node leaves the standby's behind, and a fleet that had lost every other copy would be refilled from that one, without its acknowledged changes.
