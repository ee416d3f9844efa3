# `backup verify` called a sound backup faulty after one clock was fast

- **Promise:** O29
- **State:** fixed
- **Test:** `UploaderTest.objectsAreDatedByTheAgreedClockAndNotByTheNodes`
- **Cost:** None of its own.

An independent test of clocks and backups found it. After the sequencer's clock had been an hour fast, `backup verify` exited with 3, and said that every shard's backup had been left behind.

**Cause.** It compared the dates of the catalog's objects with the shards', and each came from its writer's own clock.

**Fix.** That of [ops6-fast-clock-cuts-backup](ops6-fast-clock-cuts-backup.md): both are dated by the agreed clock.
