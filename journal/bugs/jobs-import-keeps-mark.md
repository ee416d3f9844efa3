# An upload inherited the mark of a job

- **Promise:** an imported file or dump has had no job
- **State:** fixed
- **Test:** `e2e/src/jobs.test.ts`, "runs on an upload"
- **Cost:** none

**Found by** the tester of jobs. A retry called a database done without running the script, after it had been restored from an upload.

**Cause.** A migration's empty commit marks a database and leaves it open to uploads, whose commit kept the marks.

**Fix.** An upload's last part is logged as a restore of data that has had no job. Release 0.4.0 applies that entry alike, so it needs no level.
