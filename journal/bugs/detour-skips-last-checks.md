# A write took a detour though its client had hung up

- **Promise:** D30, S7
- **State:** fixed
- **Test:** `DetourTest.aWriteWhoseClientHasHungUpTakesNoDetour`
- **Cost:** none

An independent test of clients read it in the code, and had no time to run it. There is no script.

**Cause.** An edge checks a query's client and token, and notes the time that is left, before it sends it to a node. The way through a follower had none of the three.

**Fix.** Both ways share them.

The test failed without the fix. A first form of it, which hung up at a message, never hung up.
