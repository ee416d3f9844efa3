# A listener got one `{}` more than its table had commits

- **Promise:** `beta/listen` gives each commit once, with its counts or none
- **State:** a stated limit
- **Test:** `CommitNoticesTest.aChangeOfTheSchemaThatIsInTheLogWhenTheFirstListenerComesIsUnknown`
- **Cost:** none

**Found by** the outside checker, twice in one run under faults. A later run of the same seed showed it once, before any fault, and that record was traced. The first two were not.

**Cause.** Another table was being dropped and made again as the database got its first listener. A commit compares schemas only while somebody listens, so this one could name no tables, and counted as a change of any.

**Verdict.** Nothing is missed, and an app only queries once more. Ending it would make every change of a schema pay for listeners that it does not have. The manual now names the case.

**A wrong guess** was an upkeep commit after the creation of a full-text table. A test of that gave no such event.
