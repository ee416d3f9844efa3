# At a clean stop, a WebSocket's callers lose queries if the last answers pass one read

- **Promise:** O14
- **State:** open
- **Test:** `SocketTest.aStopFailsNoCallerWhoseAnswerIsReadBeforeTheGoodbye`, expected to fail
- **Cost:** none

An independent test of [the close at a stop](known-clean-restart-race.md) found it, with five callers and answers of 50 KB. The failed queries were not run. Before that change they failed at the exit.
`@libsql/client` reports "Received a duplicated hello response".

**Cause.** The client reads the first answers, and their callers send again, before it reads the `hello_error`.

**Why no order of frames helps.** The client drops what follows the `hello_error`, so every answer must precede it. Messages cannot interleave, so with several large answers some are whole a read before it,
and their callers send again. Serving those queries leads to the same state. A moment with only small answers could be waited for, but this workload has none.
