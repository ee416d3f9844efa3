# Guards in replicas

## The problem

`@tursodatabase/sync` lost rows in ways that no look at a push could find. Its pull replays unsent changes, and a replayed insert of a taken id then looks like the app's own `REPLACE`.
It sends no old key and no rename. A push names neither its database nor what it has pulled.
Two rounds of rules in the server either [refused harmless pushes](bugs/sync-harmless-push-refused.md) or guessed, and testers broke each guess.

**The wrong guess** was that the client could not be changed. The server writes its whole file, schema included, and the client runs that schema's triggers, also in a replay.

## Options

| Option | Result |
|---|---|
| Refuse each delete that an insert of the same rowid follows | Only reasoned. An app that deletes its last row and adds one would be stuck. |
| Refuse a push while a pull's answer may be on its way | Only reasoned. With a long poll, most pushes would throw, and a leader's memory is lost in a failover. |
| Count how many changes a replay repeats | Only reasoned. A replay splits some changes and drops others, and too high a count skips a new one. |
| Triggers in the pulled pages, and hashes of applied changes | Chosen. `docs/internals/sync.md` of 9219f978 has the design. |

With one replica that wrote and pushed beside a long poll for 6 s, 0.4.0 made 4,194 rows of 273 inserts. Now 188 inserts gave 188.
Of 60 random histories with pushes during pulls, 44 ended wrong on 0.4.0, and none does now.

## What failed on the way, with 0.7.1

| Try | What happened |
|---|---|
| Keep the triggers' state with `UPDATE` | The client aborts its process at an update of a table whose changes it does not record. |
| Keep it with `REPLACE`, in a trigger of the app's table | The app's upsert turns that into `ABORT`. |
| Note upserts in an update trigger | Each `UPDATE` took 300 µs in place of 7, since the client then collects its rows first. |
| Note `pragma_foreign_keys` too, to serve a `REPLACE` of a parent | The app's statement never committed. |
| Note each row of one statement | The client writes the statement's later changes over the notes. Such a push needs a pull first. |
| Stop renames with a trigger that names a missing table | By the client's source it would stop `DROP COLUMN` too. One that names a missing column stopped only that, in a run. |
| Take a `REPLACE`'s note back if it is the last change but one | A tester found that a cascade's changes come between. The server took it for an upsert, and kept the children. The note's number is now kept. |
| Let a note outlast a pull | A tester overwrote a reused id with the note of an ignored insert. A replayed note now only marks a split upsert. |
| Guard a database with a virtual table | The client stops reading the schema there, and could no longer open the file. Such a database has no guards. |
| Hash a step's bytes | A replay puts a table's name in lower case, so 26 of the 60 histories failed. |

## Costs

- Each pull that brings something runs SQLite on a worker, and a replica's file has about seven more pages. Each push writes one more row, and later deletes it. Neither was timed.
- In a replica, a prepared insert with a rowid as its key took 18 µs in place of 9, and preparing it 240 µs in place of 14. One that meets a row, as an upsert or a `REPLACE` does, took about 600 µs in place of 20. Each is one run on a busy machine.
- The patch lies at the file's end, so growth sends all of it again. A tester measured 296 kB with 100 tables and 3.8 MB with 1,500, against 12 kB.
- The patch rests on the client's private tables. A short run passed with 0.6.0 and 0.7.2 too. **0.4.4 cannot open a file with a trigger,** and its pull is the same as a later one's.

**In 0.6.0** the guards were deleted. [Accepting pushes](accepting-pushes.md) says why.
