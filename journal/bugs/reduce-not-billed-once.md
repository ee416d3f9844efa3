# A reduce passed its organization's quota for 90 s, once

- **Promise:** A quota takes effect within 5 s.
- **State:** open
- **Test:** "holds a reduce to its organization's time limit and quota" in `e2e/src/jobs.test.ts`, which usually passes
- **Cost:** None

One run of CI on a busy machine showed it: every reduce ran out of time, and none got 429. The nodes' logs were not kept. About 30 repeats passed.

The cause is unknown. One suspect is `JobDesk.bill`, which ignores a call that fails.
