# Routing replicas that lose their disks wait for forgotten nodes

- **Promise:** N17, O9
- **State:** fixed
- **Test:** `ShrunkFleetTest.theyAreRefilledThoughTheirFileNamesTheForgotten`
- **Cost:** none

An independent test of the core forgot two of five routing replicas, and started the other three empty, with their old fleet file. No sequencer started, though the control nodes and the store were whole.
Empty disks and a file that lacks the two cure it (`theyAreRefilledWithANewFile`). A new file does not help a disk from before the shrinking, which overrules it.

**Cause**, by reading. `Recovery.isEnough` counts absentees in the quorums of the replica's own map or file, and two of five are too many.
A control node knows the later members, but feeds them only as the sequencer, which needs ready replicas.

**Fix.** After 10 s of waiting, a replica with an empty log asks each control node for the published records that it has, and corrects its file by them. They need not be the latest: the file is no better, and the best log that the replica finds still rules. It needs level 5.
