# A clean restart can fail a request, and ends WebSockets

- **Promise:** O14, X6; known bug 5.14
- **State:** open
- **Test:** `e2e/known/known-clean-restart-race.mjs`, expected to fail
- **Cost:** none

Known from the design, and seen once. Nothing was changed. A process that exits must close its connections, and neither HTTP/1.1 nor Hrana lets a server tell an idle client to send no more.
So a request can cross the close. The edge already announces the close in every answer, and waits 5 s for clients to use or drop their connections. A longer wait only moves the moment.

Closing each WebSocket while it has nothing unanswered was weighed and dropped: a client that sends one query after another is quiet just as its next one is on the way, so that would
make the race the usual case. Only a proxy in front, or handing the sockets to the next process, keeps connections through a restart.
