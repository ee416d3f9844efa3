# A reduce ignored its organization's limits, and a stuck one kept its place

- **Promise:** a reduce has the limits of one request, and other tenants are protected
- **State:** fixed
- **Test:** `ReducerTest`; `e2e/src/jobs.test.ts`, "holds a reduce"
- **Cost:** a reduce is billed in `cpu_ms`, from level 5

**Found by** the testers of jobs and of overload. Under a limit of 200 ms a reduce ran for 30 s, unbilled. Two that could not be interrupted blocked every other organization's.

**Cause.** `Reducer` asked no `UsageGate`, and freed a place only when its worker returned.

**Fix.** A reduce is admitted like a request, and a data shard counts its processor time for the account. One that outlasts its time is answered without its worker, and gives up its place and its table. Its account gets no other until that worker returns.

**What remains.** A worker that never returns keeps its thread and what it had sorted, and is not billed.
