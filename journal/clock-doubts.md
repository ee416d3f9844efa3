# Clock doubts in the shard's log

**The problem.** When other nodes' clocks contradicted all of a shard's, each host noted the span on its own disk, and only once the dispute had ended. A reboot that put the clocks right left no note.
A move left the note behind, and a restore from the backup never saw it. Each gave another moment's state with 200.

**The design.** A leader logs its host's doubts within a second of a dispute's start, as an open span. The command replaces the shard's whole list, so applying it has no logic.
The list is always what earlier terms logged, joined with what this host holds now. So a doubt that the host withdraws, because the other clocks came round, simply drops out.
An open doubt of an earlier term is closed once this host's clocks are borne out, and is never withdrawn.

| Tried or weighed | Outcome |
|---|---|
| An error on a `DateMark`, as the review proposed | Marks are on the steady clock, and merge whenever no jump lies between them, down to one. A doubt would have spread over the whole history. |
| Logging only at the dispute's end | That is the bug: a reboot takes the evidence. |
| Logging at the start, and never withdrawing | Two wrong clocks elsewhere would put a right shard's history out of reach. `butClocksElsewhereThatWereWrongLeaveNoDoubt` forbids it. |
| The backup's reader takes the doubts from the newest snapshot | It is exact, but a restore to last week would then fail for a damaged object of today. |
| It takes them from the state at the time asked for | It misses a doubt that was logged a second after the first misdated commit, and keeps one that was withdrawn. |
| It reads on for 10 s, and for as long as a doubt is open | Chosen (`DoubtSearch`). |

A doubt now starts at the last moment at which the clocks agreed, and not at the first contradiction, since the sequencer may have been away between the two.

**Release 0.5.0's notes** are read at a host's start, and go into the log of each shard that it leads. Below level 6 a host still writes them, so that an upgrade narrows nothing.
A restore from the backup does not see those, because they are logged long after their time.

**The cost.** If a shard changes its leader while two clocks elsewhere are wrong alike, restores into that span get 400 for good.
