# The console wrote to a later database of the same name

- **Promise:** S25
- **State:** fixed
- **Test:** `e2e/src/watch/console.ts`, "does not write to a later database of the same name"
- **Cost:** none

An independent test in a browser deleted and made a database again behind an open page, whose `DELETE` then emptied the new one. The SQL box minted its token by name.
It now compares the token's id with the page's. Looking the name up before minting would leave a gap between the two.
