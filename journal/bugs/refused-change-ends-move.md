# A change that got 400 called a move off

- **Promise:** A refused call changes nothing
- **State:** fixed
- **Test:** `MovesTest.aChangeThatIsRefusedLeavesAMoveAlone`
- **Cost:** none

An independent tester of the control plane read it from the code, and a unit test confirmed it.

**Cause.** The sequencer ended the move before it checked the change's read regions.

**Fix.** It checks them first.
