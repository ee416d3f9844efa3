# An upload through an upgraded edge was accepted, and then could not be queried

- **Promise:** B4, D9, P19
- **State:** fixed
- **Test:** `CopiesTest.anUploadThatANewerSqliteHasCheckedIsRefused`
- **Cost:** such an upload is refused until the leader is upgraded

An independent test of the operator's tools found it in a rolling upgrade of SQLite. The edge stamps the file with its own version, and the leader stored it without comparing.
The leader now refuses the first part, with 503. Stamping the lower version would leave indexes that the newer SQLite computed.

The tester read in the code that a move or a pinned branch onto older hosts does the same. That was neither run nor changed.
