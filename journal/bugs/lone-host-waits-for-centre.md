# A fleet's only host does not serve after a reboot in a central outage

- **Promise:** B1, B7
- **State:** partly fixed
- **Test:** `sim.fleet.LoneHostTest`, `RestartRuleTest.withNoSequencerItNeedsTheWordOfEveryControlNode`; for what is left, `sim.fleet.KnownBugsTest.aFleetsOnlyHostServesAfterARebootInACentralOutage`, expected to fail
- **Cost:** In a fleet of one host, one call from each standby after its start.

The simulator's seeds 1234 and 2285 showed it. It is the price of [the fix for an old disk from a fleet of one](disk-known-lone-old-disk.md): the host must learn whether the fleet has grown.

**Cause.** Only a sequencer in office could tell it, and there is none once a call to the central store has failed.

**Fix, for an outage of the store.** The control nodes now tell it together (`control/NodeNames`). One takes part if its present process has been the sequencer, or has had the names from one.
The host needs all of them, including those that their answers name.

On real processes, with the embedded store locked, the rebooted host served nothing before the fix and serves now.

**Safety.** Some control node added each host. If it did so in its present process, it knows of the host. If in an earlier one, it has since been in office or been told by a node in office, which is the old rule.
A control node that was itself added later is named in the same way, and then asked. No disk of a control node is trusted, since those may lose anything.

**Left: the control nodes are down too, or one has restarted during the outage.** In both seeds the host is the only machine that runs. The two promises cannot both hold there:

1. In one run, a fleet of one host loses power, and only the host comes back. B7 says that it answers a read, in some time T.
2. In another, that disk and fleet file are copied at the same moment. The fleet grows to three hosts and acknowledges a write. All stop, and only the first comes back, on the copy. That is one old disk (F3), so B9 says that it does not answer from it.
3. Until T the host has the same disk, the same file and the same requests in both, and no message. Its wall clock may be the same too: the growth takes under a minute, and so can the power cut. So it does the same in both.

We keep B9, since a fault may cost time and never a right answer. The judge has no excuse for it, so such seeds fail. The only way out is to bring the centre back. We once advised the override too, which was wrong: it answered 200, and the shard still waited for a sequencer. It now gets 503 (`LoneHostTest.withNoCentreAnOverrideIsRefusedAndChangesNothing`).
A control node that has restarted is in the host's position: with no store it cannot tell its own disk from an old one.

Opening level 5 gave each new fleet one more entry, which changed every seed's run. Seed 80, one of the fixed seeds, then met this case: the only host reboots, and the centre is lost 82 ms later.
It ran under the same judge, marked as expected to fail. An independent tester judged that weaker than before, so seed 109 joined those that must pass.
Later fixes changed its run again, and it must pass once more. That mends nothing: other seeds still meet the case, such as 710042 at a343184e.

| Other ways, on paper | Why not |
|---|---|
| The disk records a promise not to grow before some time | Wall clocks may be a day off, so each growth would wait for days, and a longer outage would still stop the host. |
| Tell a copy from the original by its inodes | An image of the disk keeps them, so the loss would be back. |
| Grow only once the host has a new fleet file | The old file comes back with the old disk. |
| Other routing replicas vouch | A fleet of one host seldom has any, and with under three of them an entry may be on the host's alone. |
| Ask or tell sooner | The host already asks five times a second. In seeds 2266 and 3261, no sequencer answered it and a control node would not vouch, until the centre was lost. |
