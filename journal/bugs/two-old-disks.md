# Two old disks of one shard lose writes unnoticed

- **Promise:** B8, F12
- **State:** refused loudly
- **Test:** `raft.recovery.OldDiskTest`; for rebooted machines, `sim.fleet.WitnessTest.twoOldDisksOfRebootedMachinesHaltTheShard` and `e2e/src/set-back.test.ts`
- **Cost:** two provably old disks stop their shards even if the third member has every write. So does a whole fleet that is set back under its marks, until an override.

The manual admits it (known bug 1.2). A write is acknowledged on two disks. If both are replaced by older copies before the third has it, no copy of it exists.
This file first said that no fix was possible. A review found that the loss need not go *unnoticed*. On real processes a read gave the old value; now it gets no answer, and the status names both disks.

**Cause.** A store that was behind its mark in shared memory was treated like one after a reboot, so two of them vouched for each other. The simulator erased the mark with every old copy, and could not show it.

**Fix.** Such a store notes that it is old, durably, before its new incarnation ends the evidence. The note passes to each replica's record, and stays until that replica has recovered.
Meanwhile the replica answers no probe, like an empty one. Under an override it does answer, so that the best log is found.

Each test of `OldDiskTest` has been seen to fail. With the note taken out, all do but two, which guard against waiting too much:
`oneHealsByItselfAndThenVouchesAgain` fails if the note is never cleared, and `theOnlyHostOfAFleetGoesOnByItself` if it also stops a lone voter.

**Why the mark is proof.** It is written only after its frame is durable, and counts only within one incarnation. A kill or a torn tail leaves the store at the mark or past it.
A corrupt store is replaced by an empty one, which has no incarnation. A lone voter needs nobody's word, so a fleet of one host still starts from a copy of its folder.

**What that left open.** A machine that has rebooted since the copy was made has no mark, or one of another incarnation. The latter proves nothing: a node that has run elsewhere and brings its newer disk back looks the same.
If one of the two is such a machine, it vouches for the other, and nothing that remains records the write. Only acknowledging on all three would help, which would stop a shard whenever one node is down (F8).
The same holds for disks that lie about `fsync` in a power loss everywhere. [Lives](disk-known-old-mark.md) do not help: they show that a disk may be old, which both replicas assume after a reboot anyway.
Routing replicas do not use the note.

**The second fix.** "Nothing that remains records the write" was true only of the shard's own disks. The control nodes now [witness](../witness.md) each shard, and it halts.

**The third fix.** A [second mark](../old-disks.md#the-second-mark) on another disk outlasts the reboot, and two voters that have both rebooted wait longer for a witness.
