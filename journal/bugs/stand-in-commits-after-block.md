# An upload or a restore committed after a block or a rotation had been acknowledged

- **Promise:** A change holds by the time of its answer
- **State:** fixed
- **Test:** `StandInRulesTest`
- **Cost:** The change waits for one more round of the log if it meets such a write.

This round's first tester of the core found it, in over half of the tries with slow disks.

**Cause.** The change's answer waited only for the database's awake object, and an upload or a restore stands in for a stopped one.

**Fix.** A stand-in passes each write that the rules have allowed through `ObjectDirectory`, which now answers for both kinds of writer.
