# A routing replica whose disk hangs keeps its vote while the catalog is quiet

- **Promise:** F3, F9, B2
- **State:** fixed
- **Test:** `HungDiskTest.theOthersHaveASequencerAfterAPowerCutThoughTheCatalogWasQuiet`
- **Cost:** One flag in the answer to a heartbeat.

An independent test of this round's fixes found it, on three nodes with every data role. One's disk hangs for 50 s, with queries but no create or delete.
It loses its votes in the shards, but not its routing vote. The other two then lose power and return. Queries are served, but there is no sequencer,
and creates and lists still get 503 after 45 s. A reboot of one of the two is enough to stop creates (seen once). With creates during the hang, all is well.
By the code it lasts until the disk returns, or the node is started on another; a drain needs a sequencer.

The unit test passes if the node is dead instead.

**Cause.** `Voter.append` answers the sequencer's heartbeats without the disk, with the last durable status, which says that it counts.
So `FeedStream.answering` stays true, and `VoterChanges.noteSilence` never starts the 15 s. The fence that a rebooted peer needs does wait for the disk (`Voter.inquire`).
The fix of [the shards' votes](core5-hung-follower-keeps-vote.md) left the catalog's as they were.

**Fix.** The answer says whether the `DiskProbe` finds the disk hung, which takes 8 s. `VoterChanges` treats such a replica as silent, so it loses its vote 15 s later, and is not nominated or promoted meanwhile.
The test and the script failed before the fix, and pass now.

**Not chosen.** Letting `append` wait for the sync. When every disk stalls, the sequencer would resign after 2 s, and replicas' answers would no longer be vouched for.
Nothing else reads the flag, and with too many replicas away the voters stay as they are.
