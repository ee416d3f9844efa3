# The age of history

## The problem

A commit carries only its date. If slow clocks gave that date and are then put right, the commit seems older than it is, and its history expires early.
Release 0.3.0 had each host remember its own clock's jumps, and the leader asked the members every 10 s and logged what most had seen. For about 3 s the jump was only in memory,
so [two lost disks lost it](bugs/move-before-leap-is-logged.md). Restarts, moves and changes of members each had a rule of their own.

## The design

Each shard has a steady clock: the time that its leaders have counted on their monotonic clocks. A new leader goes on from the last logged value, plus the time since it applied that entry.
A mark in the log pairs a steady time with a date. A commit whose date is earlier than the last mark allows gets a mark of its own first.
So the log alone gives a lower bound on every commit's age, and no host has to see a jump. History expires when both that bound and the wall clocks say so.

This replaced `SlowSpellWatch`, the hosts' proven time and its key in the store, and the questions that a leader asked every 10 s and before each expiry.

## Options

These were reasoned out, and only the last was built.

| Option | Verdict |
|---|---|
| Log a mark every 10 s while there is history, on taking office, and before each move or expiry | An idle shard would log 8,640 entries in the day after its last write, each an object in the backup. None is needed for safety: a late mark only keeps history for longer. |
| Record each gap as a `SlowSpell`, in wall time | Each later jump changes what the earlier spells mean, and those in volumes cannot be rewritten. Ignoring a spell that ends in the future is unsafe if the clocks then go back a little. |
| Marks in steady time, 64 to a period | Chosen. With the default period, that is one entry in 22 minutes, and none once the history has expired. |

## Wrong guesses

- The old list merged its two oldest notes when it was full. With exact offsets, a clock that keeps gaining would then move the oldest mark along for ever, and nothing would expire.
  The first mark now stays, and the one that matters least goes. `DateMarksTest` runs 30 days with a monotonic clock that is 4% slow.
- A shard with no history logs nothing, so after a restart it has a gap of days. That would have held back every database that moved there. Clearing the marks of a shard with no history
  looked right, but a frozen database's history is no longer counted. A volume instead ignores the marks from before its arrival.

## What it costs

History stays longer by the time that its whole shard was down, and by up to a 64th of the period when a leader has restarted. It expires one period after the shard is back at the latest.
Release 0.3.0 logged no marks, so the history that exists at the upgrade lasts one whole period from then. That also makes its `SlowSpell`s needless, and nothing reads them.
Each commit costs one more reading of the monotonic clock, which was not timed.
