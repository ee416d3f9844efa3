# A clean restart can fail a request, and ends WebSockets

- **Promise:** O14, X6; known bug 5.14
- **State:** partly fixed
- **Test:** `SocketTest.aCleanStopWaitsForARequestUnderWay`, `itClosesASocketTogetherWithAnAnswerThatItsClientWaitsFor` and `butLetsAnOpenStreamGoOnAndHoldsNoAnswerBehindASlowOne`; for what is left, `e2e/known/known-clean-restart-race.mjs`, expected to fail
- **Cost:** a WebSocket's answers can be 250 ms late during a stop, and an edge with an idle one takes 5 s to stop, not 1 s

Known from the design, and seen once.

**Cause.** A stopping edge did not count WebSockets. It exited under their requests, so a busy client always lost one, and could not tell if it had been applied.

**Fix.** A stop waits for them as for HTTP. When a socket's client has closed its streams and waits for a result, its answers are held for 250 ms, so that its callers come to rest.
If nothing runs by then, they leave in one write with a `hello_error` and the close, and the client opens a new socket for its next query. After 5 s the same goes for sockets that are idle or keep streams open.
No request that is unanswered at such a close was run, and the close says so.

Six `@libsql/client`s with 20 callers in all, each sending one insert after another through a balancer that takes a refused connection to another edge, in one run each:

| At the stop | Failed queries |
|---|---|
| As before | 20, of which 17 had been applied |
| The last answers in one write with a close frame | 20. The library gives its caller the answer before it sees the close. |
| The same, with a `hello_error` between them | 0 |

**Second fix: the exit waits, and transactions finish.** An edge exited after 9 s, though a request may take 30, and at 5 s it closed a socket between two statements of a transaction.
Holding answers could not bring callers in transactions to rest, because it held the answers that they needed to go on.

- Only a caller's last answer is held now, which is one on a stream that the client has closed. The others pass it.
- A stream that has been used within the idle limit of a transaction is waited for, until 35 s. Requests that run then have 35 s more.
- Idle HTTP connections are closed before the last wait. Before, one could begin a request just as another loop let the process exit.
- Beside a cursor that stays open, each request that was held back gets its own error.

`SocketTest.andForATransactionThatGoesOn`, `aCallerThatIsDoneWaitsWhileAnotherFinishesItsTransaction`, `aSlowRequestIsAnsweredAndSoAreThoseBesideIt` and `HttpServerTest.andForASlowRequest` show these.
The cost is a longer stop for an edge that has such work.

| Set aside, by reasoning | Why |
|---|---|
| Wait for every open stream until 35 s | A socket whose transactions always overlap would hold every stop for that long. Only those open at 8 s are waited for. |
| Advertise a short `Keep-Alive` time | Node's `fetch` already drops a connection after 4 idle seconds, and clients that ignore the header gain nothing. Those that heed it would pay a handshake after each pause, all year. |

**Third fix: the host waits too.** A stopping leader had 3.5 s, from the time when a whole stop had 9. It then interrupted scripts between their commits, and sent long statements to its successor with too little time.
It now has the time of two requests, which fits in the edge's 70 s, and so takes the same steps as in a drain. `StreamHandoffTest.aStopWaitsForAScriptThatHasHalfAMinuteToGo` shows that. A stop with no long request is no slower.
The expected failure for this had demanded that none of 200 queued writers gets an error. Over 190 of them get `SQLITE_BUSY` with no stop at all, so it now demands that this is their only error.

A socket also no longer closes together with several answers of over 16 KiB in all, since the client acts on the first before it reads the close. It tries again with the next answers, until it runs nothing new at 8 s.

Long statements that overlap without end can still lose one to a hand-over (`soAreThoseThatLeaveNoGap`). Holding new statements back would only use up their time instead, and nobody knows beforehand which will be long.

**What is left, and why no fix is possible.**

- A request can cross the close of a connection that was idle, over HTTP or WebSocket. A process that exits must close it at some moment, and the client learns of that one trip later.
  Neither HTTP/1.1 nor Hrana lets a server tell an idle client to send no more, so a request sent within that trip is lost whichever moment is chosen. It has not been run.
  The script shows this with idle clients that are 100 ms away, behind a balancer. A later close would pass it, and move the race.
- A stream that a WebSocket keeps open belongs to that socket in Hrana, and ends with it.

Only a proxy in front, or handing the sockets to the next process, keeps connections through a restart.
