# PRAGMA data_version missed other streams' commits

- **Promise:** P16, D16
- **State:** fixed
- **Test:** `RequestsTest.dataVersionChangesWithTheCommitsOfOtherStreamsAlone`
- **Cost:** a stream that has read it keeps its connection, so it ends with its leader and holds a move off

An independent test of SQL read it twice around another stream's commit, and got the same number. It is a counter of the connection, and
each request borrowed any. A stream that reads it, by the pragma or its function, now keeps its connection.

FTS5 reads the same pragma for itself, so the authorizer alone cannot tell; the statement must start with `PRAGMA`. Answering from the
commit's number was not tried: it would have to leave out the stream's own commits, and carry their count in the baton. The test failed on
923f892 and passes now. The script was seen to fail there, and holds with the fix.
