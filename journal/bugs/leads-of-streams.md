# Two leads about streams, both closed by other fixes

- **Promise:** S18, D22
- **State:** fixed
- **Test:** `SqlFuzzTest`, `DeduplicatorTest.norDoesAHandOverThatWasGivenUpBringItBack`
- **Cost:** none

Both were read from the code of 923f892 by independent testers.

- **Any exception from `session.reset()` halts the node.** It now closes the connection and does not throw: see [streams-select-halts-node](streams-select-halts-node.md). No SQL is known that reaches that guard.
- **A hand-over that is given up may make a baton with stored SQL usable twice.** It could. An adopted stream's baton is now checked against the stored turn: see [history-baton-twice](history-baton-twice.md).
