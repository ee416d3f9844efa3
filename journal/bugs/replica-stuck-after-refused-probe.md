# A libSQL replica that was first opened while its database was deleted never syncs

- **Promise:** a replica whose name is reused gets the new database with no help from the app
- **State:** open
- **Test:** `e2e/known/replica-stuck-after-refused-probe.mjs`, expected to fail
- **Cost:** none

**Found by** an independent tester of the core. The first open threw `PrimaryHandshakeTimeout`, and every later one "db file exists but metadata file does not".

**Cause.** The client takes a 404 from `/info` to mean a gRPC server, and leaves a file that its other protocol refuses.

**Tried, and taken back.** `/info` gave a generation then too, as it does in an outage, and the replica synced later. But the API of 0.4.0 promises 404 there, and the test of the OpenAPI file failed.
