# A libSQL replica that was first opened while its database was deleted never synced

- **Promise:** a replica whose name is reused gets the new database with no help from the app
- **State:** fixed
- **Test:** "serves a libSQL replica that was first opened while its name had no database" in `e2e/src/sync.test.ts`
- **Cost:** `/info` answers 200 for a database that does not exist

**Found by** an independent tester of the core. The first open threw `PrimaryHandshakeTimeout`, and every later one "db file exists but metadata file does not".

**Cause.** The client takes a 404 from `/info` to mean a gRPC server, and leaves a file that its other protocol refuses.

**Fix.** `/info` gives a generation then too, as it does in an outage. The client's next call gets the 404.
