# A node trusted a disk that it had left

- **Promise:** B8, B9, F3, F16
- **State:** fixed, or refused loudly
- **Test:** `RestartRuleTest.aDiskThatItsNodeHasLeftElectsNobodyThoughItsMachineVouchesForIt`, `RandomFaultsTest.staysSafeAndHealsWhenNodesReturnToMachinesThatTheyLeft`; for what is left, which the [witness](../witness.md) now halts, `sim.fleet.WitnessTest.aMachineThatIsRestoredWithItsMemoryHaltsTheShard`
- **Cost:** Up to 7 bytes in each Raft message once a replica has recovered, and one sync on each peer for a recovery. Not timed.

The manual admitted it (known bug 1.6), and an independent test of disks showed it. A node ran on a second machine for a while, and came back to the first, whose
mark in shared memory still vouched for the old disk. It voted at once, with a lagging peer, and an acknowledged write was lost for good.

**Cause.** Only the machine was asked whether the disk was current, and it could not know of the run elsewhere.

**Fix.** The peers can know. The run elsewhere had no mark, so it recovered, and a recovery asks every other voter. Each recovery now begins a numbered *life*, which
those voters store before they answer. They ignore a member that speaks from an earlier one and tell it so, and it then recovers as after a reboot (`raft/log/Lives`).

| Try | Result |
|---|---|
| Have peers remember the last incarnation, and refuse any other (on paper) | Incarnations have no order. A member that was away during a reboot would take the new one for old, at the very election that needs both. |
| Have them list superseded incarnations (on paper) | Two followers may never have heard each other's first one. |
| A plain count (on paper) | Two copies of one disk reach the same count. The low half is now random. |
| Heed the warning only from members of the replica's own log | One of 500 random runs never healed: the old disk knew none of the present members. A newer committed membership now counts too. |

With the check taken out, 8 of the 40 new random runs fail. With it, 1,200 passed. The script failed on 923f892 and holds now.

[A member that was away](core4-old-mark-unknown-life.md) stored no life at first. It now gets them with its promotion. [A lone voter](lone-host-trusts-left-mark.md) has no peer that stores one.

**Left: a virtual machine's snapshot that includes its memory.** No fix is possible. The restored process has exactly the state of one that was paused at that moment,
and its lagging peer has heard nothing from it since in either case. If the third member is down, the paused one must vote (F11), so the restored one votes too.
