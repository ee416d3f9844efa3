# The status hid a drained node's set-aside copies, and called it safe to stop

- **Promise:** The status warns until the file is deleted
- **State:** fixed
- **Test:** "the warning outlasts a drain" in `e2e/src/set-aside.test.ts`
- **Cost:** A drained node that is silent can hold a status up for a second.

This round's first tester of the operator's tools found it. Under load, those files alone held 862 confirmed rows.

**Cause.** The status asked only the nodes in service.

**Fix.** It asks the drained ones too, for this alone. The chart deletes a drained node's volume by itself, so it now waits for the files to go. That wait has no test of its own.
A node that is drained while it is out of reach cannot say what it has, and the manual says so.
