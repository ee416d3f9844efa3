# Who decides an override

## The problem

In 0.3.0 an edge sent the override to each member. Each one then picked an era and an heir for itself, and stored a new life before anything was decided.
Six bugs had been patched one by one, and five were open:

| Bug | Why |
|---|---|
| [Two overrides, and the earlier history won](bugs/core10-two-overrides-one-era.md) | Eras came from the hosts' clocks. |
| [A called-off override left sound members waiting](bugs/core11-called-off-override.md) | Taking the order changed durable state. |
| [The same, with a restart, lost a write](bugs/override-called-off-then-restart.md) | The same. |
| [409 for good after two members were replaced](bugs/core11-override-two-moves.md) | The voters came from the heir's log. |
| [An old era came back](bugs/override-old-era-returns.md) | Only the members knew the era. |

## Options

| Option | Verdict |
|---|---|
| Go on patching the members' protocol | The one patch that was tried for the wait lost a write in the simulator. |
| Let the edge coordinate | On paper: two edges can act at once, and neither can make an era durable. |
| Let the sequencer decide, and publish the era first | Chosen. It needs a sequencer, but an overridden data shard already served nothing without one. |

[The manual](../docs/internals/recovery.md#overrides-and-eras) has the steps. They follow CockroachDB's recovery from a lost quorum.

## Where we left the first sketch

A prototype had run the fence and the appointment as one atomic step. Thinking through a crash between the steps changed four things.

**The fence must not make a disk trusted.** In the sketch it stored a new life and a floor. If the sequencer then crashed, an old disk would count with nothing decided, which is the bug that we set out to fix.
Now the fence only enters the era's first term, and one rule does the rest: a log with no entry of the present era wins no vote. So hearing of an era from the catalog, from an edge or from any Raft message is the same as being fenced, and a late fence needs no guard.

**A published era must be finished.** Once hosts refuse the old era, a crash of the sequencer would leave the shard stopped until someone noticed. So the placement holds the open override, and any sequencer starts it over in a later era.

**Starting over must not lose more.** If the best copy's node dies after the survey, a plain retry would go on from a stale copy, which the operator never accepted.
We first meant to store the names of the copies. But a named node can return on an old disk, and an equal copy elsewhere would do as well. The placement stores the end of the best log instead.

**A restore must compare with the last era that had a leader,** and not the last that was published. Otherwise a restore that is cut short would refuse its own backup the second time.
A data shard's new leader already asks the sequencer what it has missed, so the sequencer closes the override before it answers. The catalog therefore knows every era that has acknowledged a write.

Two smaller changes: a moving shard needs a majority of both its members and its wanted members, since either may be the voters. And the edge names the members that it can reach,
because the operator has judged by its status. A link that is cut only between the sequencer and the best copy then calls the override off.

## What the simulator found

A fifth of the fleet simulator's seeds now override shards at random, with another fault in ambush at one of the steps. The first 900 seeds showed three things.

| Failure | Cause | What we did |
|---|---|---|
| An heir that restarted applied an entry that only it had | A log with two memberships was taken to prove the first committed. An heir does not wait for that. | The membership that begins an era proves nothing. |
| An overridden shard served nothing for a minute | Its call to the sequencer never ended if the epoch did. This was in 0.3.0 too. | The sequencer gives up after 3 s. |
| A database was marked as lost, though nothing was | A new sequencer cannot tell an undelivered create from one that was acknowledged and then lost. | That is the safe answer after an operator's override, and it stays. Such storms now stop creating. Healing has to do better; see below. |

Two planted bugs were caught: choosing the worst copy at seed 56, and forgetting an open override at seed 122. A third let any copy begin an era, and escaped 500 seeds.
The simulator's overrides lose nothing, so an ordinary election there probably picks a good copy too. It is not in the list; `OverrideStepsTest` tests that rule.

## Healing a second fault

[Taking a silent voter's vote](silent-voters.md) has a price: if one of the other two then fails, the returning member is of no use. That entry proves that no rule inside the shard avoids this.
With the catalog as a witness there is one. Each of two voters has every committed entry, so an override from either loses nothing, and the sequencer can make it unasked.

Three first guesses were wrong, all found on paper.

**"A voter that trusts its disk has everything."** Not if its node has returned to a machine that it had left, mark and all. Only the other voter knows of its later life, and that one is absent.
So the voter's process must have recovered, been elected, or had a heartbeat that lists no later life. A voter that restarts while the other is down therefore waits, as it did before.

**"The voters are those of its last membership."** The absent voter may have promoted the nominee and committed with it, or may never have had that membership.
The proof allows just one node in doubt among the voters and nominees of both the committed and the last membership.

**"Every recovery among two voters asks the catalog."** It must ask if the shard may have been healed, or the absent voter and an old disk would take up the old era.
But in a fleet of three nodes that has lost a site and the centre, the routing replicas have no quorum after a reboot. Shards that recover today would stop, in a fleet that could hardly ever be healed.
So the leader notes in the membership whether the fleet has a routing replica outside the shard, and both healing and the question depend on that note.

`RandomFaultsTest` ran 1,500 seeds with a sequencer that heals whenever it may, which made 2,013 appointments and lost no write. One seed stalled, with no healing involved:
a damaged leader took an absent member's vote while the other voter waited for a snapshot. A leader now takes no vote then.
On five sites of real processes, the shard took a write again 3.4 s after the second fault, in one run on a busy machine.

A fourth wrong guess was left for an independent test to find: **"a later era means that an operator has accepted a loss."** The witness and the backup relied on that, so
[a healing hid a set-back](bugs/healing-hides-set-back.md) from both. The heir's membership now names the era since which nothing was given up. That also replaced a field of the placement, which had told only the sequencer.

What healing costs:

- In a larger fleet, a reboot among two voters waits while both the third member and a quorum of routing replicas are out of reach.
- If the centre is lost between publishing a healing and closing it, the shard waits for the centre, even if the absent voter returns.
