# The console doubled a write that it called safe to repeat

- **Promise:** S25
- **State:** fixed
- **Test:** `e2e/src/watch/console.ts`, "keeps a write that is in doubt under its key, whatever is touched or left"
- **Cost:** none

An independent test in a browser lost a write's answer, and then touched "Allow writes" or the text. Any input replaced the key, and left the sentence. Leaving the page lost the key
altogether, an old result stood under a new statement, and a repeat's 409 was shown as unknown.

A write is now kept in the tab's storage, by database and text, from before it is sent until its outcome has been shown. Other text is called a new statement.
