# Accepting pushes

## The problem

After three rounds, pushes of `@tursodatabase/sync` still had five rows among the known issues. Each round had added rules in the server, and the last one [guards in the replica](guards-in-replicas.md). Testers broke each.

A study then ran 25 hard cases. A rename, a `user_version` and a delete that a pull has lost all arrive as the same empty push. Five of the failing cases use only a table with a text key, no trigger and no foreign key. So no rule can tell a right push from a wrong one.

## Options

The figures are the study's, on 0.5.0 and on its trial patch.

| Server | Right | Refused | Differs in silence |
|---|---|---|---|
| Turso's own | 9 | 0 | 16 |
| 0.5.0, with guards | 7 | 10 | 8 |
| Refuse by default | 0 | 25 | 0 |
| The same, with `accept_pushes` | 9 | 1 | 15, as with Turso's |

We chose the setting. The default can no longer give a wrong answer, and an owner who turns it on gets six rules that always hold. The price is that seven cases now differ which the guards caught. The likeliest is two replicas that insert one integer id.

The organization's setting travels to the hosts with its limits, since that path already survives outages. The cost is that it takes up to 5 s, where a database's holds at once. A branch does not inherit the setting, as it inherits no other.

## Replicas of 0.5.0

The study took the guards for unreleased, and its patch simply dropped them. That breaks a replica with an unsent upsert in two ways. Its push inserts a note into a table that the server lacks. Its pull applies that note again to pages that lack the table, and fails with a syntax error. So `Push` skips notes, and such a replica's patch keeps their table.

The server never learns when a replica's last note has gone, so the table stays for good. It remained to tell which replicas need it:

| Option | Result |
|---|---|
| Give every replica the table | Only reasoned. Each small pull would have another page, and each new app a table that it must not touch. |
| A new field in the revision | Only reasoned. An edge of 0.5.0 drops unknown fields, so a rolling upgrade would lose it. |
| Keep the database's tag, which 0.5.0 put in the revision | Built first, and it passed the tests. But a host of 0.5.0 takes that tag to mean that the replica has counted what it let go of. By its code, it could then skip a new change that equals an old one. |
| Keep one of the hashes of patched pages | Chosen. Both releases pass it on, and it matches no page. |

`stored-replicas.test.ts` opens replicas that 0.5.0 really made. One run also rolled three sites from 0.4.0 to 0.5.0 and on, a node at a time. Between the restarts, 24 replicas of clients 0.6.0, 0.7.1 and 0.7.2 wrote, pulled and pushed at random. Each change arrived once.

Client 0.4.4 pulled, was refused, and pushed in one run. It is not among the tests: `npm ci` refused the lock, which lacked that version's packages for other platforms. That broke main for a quarter of an hour.

## What it gains and costs

Each cell has three alternating runs of client 0.7.1, on four cores of a busy machine. The sizes were the same in each run.

| | 0.5.0 | Now |
|---|---|---|
| CPU for an upsert of 1,000 rows in a replica | 434, 423, 456 ms | 7, 5, 8 ms |
| First pull, one table | 100 kB | 24 kB |
| First pull, 101 tables | 1,378 kB | 440 kB |
| Pull of one changed row, before any push | 12 kB | **16 kB** |
| The same, with a virtual table and 100 later triggers | 20 kB | **32 kB** |

The last two are worse because each pull now sends its whole patch again. Avoiding that took hashes and a run of free pages, about 130 lines, which only the guards had made worthwhile.
