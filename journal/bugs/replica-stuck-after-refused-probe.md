# A libSQL replica that was first opened while its database was deleted never synced

- **Promise:** a replica whose name is reused gets the new database with no help from the app
- **State:** fixed
- **Test:** "serves a libSQL replica that was first opened while its name had no database" in `e2e/src/sync.test.ts`
- **Cost:** a caller of `/info` that sends neither `User-Agent` nor `Accept` gets its 404 one call later

**Found by** an independent tester of the core. The first open threw `PrimaryHandshakeTimeout`, and every later one "db file exists but metadata file does not".

**Cause.** The client takes a 404 from `/info` to mean a gRPC server, and leaves a file that its other protocol refuses.

**Tried, and taken back.** `/info` gave everybody a generation then. But the API of 0.4.0 promises 404 there, and the test of the OpenAPI file failed.

**Fix.** libSQL's probe has no header but its token, and only such a request gets a generation. The client's download then throws the 404, before it has made a file.
A 401 would have stopped it too, but would have blamed a sound token.
