# With the embedded store, a control process that was paused in a write blocked its standby

- **Promise:** none listed; known bug 4.11
- **State:** fixed
- **Test:** `SqliteCatalogStoreTest.aStandbyTakesOverFromAProcessThatIsPausedInAWrite`, `e2e/src/paused-control.test.ts`
- **Cost:** such a takeover takes 2 s longer than another, and the time to copy the store. `catalog.db` is a link afterward. Each operation on an embedded store looks at that name twice

Known from the design. Changes were refused for the whole pause, and queries went on.

**Cause.** SQLite's write lock belongs to the process that holds it, until that one lets go or dies. PostgreSQL ends such a transaction after 2 s.

**Fix.** The lock keeps no reader out. So a claim that has waited 2 s for it copies the store, and renames a link to the copy over the store's name. Each process looks before and after an operation whether its file is still the store.
A write that ends in the old file has an unknown outcome. One that ends between the copy and the rename is missing from the store, and the takeover then refills it from the sites, as for any store that has gone back in time.

| Other ways, on paper | Why not |
|---|---|
| Break the lock | That corrupts the file when its holder wakes. |
| Kill the holder | It turns a pause into a crash, by a process id that may have been used again. |
| Rename the copy itself over the store | The store is three files. A process that opened them meanwhile could pair one store with the other's log. |
| A file for each control node | A fleet that had lost every other copy could be refilled from the standby's old one. |
| A helper process that holds the connection | Every local cluster would run two more JVMs, for a rare fault. |

A process that is paused while it recovers or closes the file keeps readers out too. That takes a store which no other process has open, so a standby that is running never meets it.
