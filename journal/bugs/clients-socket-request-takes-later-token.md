# A WebSocket's request ran with the token of a later hello

- **Promise:** A token for tables may do only what its rules grant
- **State:** fixed
- **Test:** `SocketTest.aRequestRunsWithTheTokenThatCameBeforeIt`, `aTokenForTablesGetsNoRowsOfACursorThatAnotherOpened`
- **Cost:** A request that waits in its stream until its token has expired now fails, even if the socket has a newer one.

An independent tester of the clients found it. A token for tables sent a forbidden `DELETE`, a full token followed at once on the same socket, and the `DELETE` ran. That matters to a gateway that shares a socket among users.

**Cause.** A stream looked the socket's token up when it sent a pipeline, and not when the request arrived. A cursor's fetch checked that the token still worked, but not that it had the opener's rules.

**Fix.** Each waiting request keeps its token, and a pipeline ends where the token changes. A token for tables fetches only from cursors that were opened under the same rules.
