# One gate for each database, and a leader made of features

## The problem

A design review of 0.5.0 named `Leadership` as the class that a newcomer would fear most: 687 lines, 18 public collaborators, and 44 commits since 0.3.0.
A new feature had to change `Host.serve`, `Leadership.tick`, `Leadership.end`, `DataShard` and often the 36 methods of `ShardLeader`.

Moves, restores and hand-overs each had a `CutOverGate`, and their own copy of the rule that an open transaction passes. They had been parted on purpose, after
[a move opened a restore's gate](bugs/record5-move-opens-restore-gate.md). Evicting databases to object storage would have added a fourth.

## What was built

- **Holds.** The old bug came from a gate that was a flag. `DatabaseGate.hold` gives each holder an object of its own, and a query passes when none is left.
  The reason decides who waits, for how long and within what share. `Hold.drain` is the one wait for a quiet database.
- **Stand-ins.** `ObjectDirectory` knows that an upload or a restore is a database's writer. Before, the leader asked `Uploads`, which therefore had to contain `Restores`.
- **Features.** `ShardLeader` is a class, with the term and its log. What only one or two features needed of it, they now get from each other,
  which gave the packages of `host` a real order: moves, live updates and syncs stand above billing.

| Class | Lines before | After |
|---|---|---|
| `Leadership` | 687 | 298 |
| `Host` | 606 | 481 |
| `DataShard` | 405 | 361 |
| All of `host` | 19,815 | 20,263 |
| The same, without imports, comments, annotations and blank lines | 13,156 | 13,340 |

**The guess that this would delete 400 lines was wrong.** The three gates were one class already, so only about 60 lines were copies. Each of seven new classes has
its fields, constructor and imports, and each feature has a `serve`.

## How it was checked

The simulator hashes every event of a run. Seeds 1 to 80, with read regions in ten of them, gave the same 80 hashes before and after. That check takes a minute, and suits any
change that should alter nothing. The order of `Leadership.features` was chosen to keep the old orders of ticks, listeners and stops.

One difference is known, and those seeds did not meet it: a restore's drain looks every millisecond, as a move's does, where it looked every two.

## What failed, or was set aside

- **Telling every feature of every commit.** The first version had one interface. A loop over 22 classes, of which 6 did anything, took 200 to 240 ns a commit in a small
  benchmark on a busy machine. So a feature that wants commits is a `CommitObserver`, and only those are called.
- **One drain for hand-overs too.** A hand-over does not wait for quiet. It waits until no request is half done, and sends others back, so it keeps its own steps.
- **`hold(reason, patience)`, as the review had it.** A restore's waiters each have their own patience, and a hand-over's have none. So it belongs to the reason.
- **Finding features by their class,** in a registry. That would spare `Leadership` its fields, but a missing feature would show only at run time.

## Packages of over 30 files

They were split by pure moves. A script asked javac which members were used across each cut, and made only those public.

`sqlite` was split too, into four more packages, and that was thrown away. It made 164 members public, among them raw memory, every C function and a connection's handle.
Today the compiler keeps all other code away from those, which is worth more than a short listing.

`cli` still has over 60 files. Its split needs `RunningNodes` and `Shell` to stop naming `Main`, and then falls into the commands, text, files, remote calls and local clusters.

A job's *lot* became a *chunk*, and not a *batch* as the review proposed: the same files already use that word for a store's write and for a Hrana request.
