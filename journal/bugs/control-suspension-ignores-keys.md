# A keyed delete that a suspension had refused deleted the database when it was repeated

- **Promise:** C6
- **State:** fixed
- **Test:** `SuspensionsTest.aRepeatGivesItsFirstAnswerThoughASuspensionHasBegunOrEnded`, `e2e/src/quotas.test.ts`
- **Cost:** A suspended organization's keyed create or delete takes an entry of the catalog, and gets 503 while the centre is down. The fix needs level 5.

An independent tester of the control plane found it. A delete that had got 200 also got 403 when it was repeated during a suspension.

**Cause.** The edge refused the call before the sequencer could look its key up, or keep the refusal.

**Fix.** The edge leaves a keyed create or delete to the sequencer, which looks the key up first and [judges the suspension](control-suspended-deletes-at-started-edge.md) next.
A sequencer of level 4 judges no suspension, so the edge goes on refusing until the upgrade is finalized.
