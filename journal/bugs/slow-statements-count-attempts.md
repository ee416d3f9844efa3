# The slowest statements counted attempts that were thrown away

- **Promise:** The list gives the runs of each slow statement
- **State:** fixed
- **Test:** `e2e/src/api/periods.ts`, "count no attempt that the host has thrown away"
- **Cost:** A slow statement is listed once its request has ended.

The tester of jobs saw it once. On real processes, a read that was sent 60 times had 71 `runs`, where insights gave 60.

**Cause.** A host gives some attempts up and runs the request again. Insights take only the last attempt's counts, but a slow statement was reported as soon as it ended.

**Fix.** A pipeline keeps its slow runs, and they are reported where insights take theirs. One that has 20 reports them at once, to bound their memory, so those can still count twice.
