# The restart rule, and what the fault test did to it

## The problem

Raft assumes that a disk remembers. Ours may come back old or empty. Then a replica and a lagging
peer can elect a leader that lacks an acknowledged write: with the rule switched off, eight
scenarios of `RestartRuleTest` fail.

## Options

All but the last were only reasoned about.

| Option | Verdict |
|---|---|
| Rejoin as a new member, through a membership change | It needs a leader, so three machines that lost power never recover. |
| Stay silent until a leader has caught the replica up | The same. |
| Ask a majority of the group | The one member that holds the forgotten write may be the one not asked. |
| Ask every other voter; take their highest term as voted in, and their best log as a floor for votes | Chosen. Each promise was made to one of them. |

Three details follow from it.

- A probe is answered after a sync. A leader sends entries before it has synced them, and a floor
  at an entry that a crash then loses could never be reached.
- A heartbeat names the commit by term and index. The usual `min(commit, match)` trusts what the
  follower once acknowledged, and an old disk may have another entry at that index.
- A new learner cannot ask a member that is lost, which is when it is needed. The word of a leader
  under a lease, that the learner has no vote, is enough for it.

## Wrong guesses

`RandomFaultsTest` found each of these. The worst, which comes first, showed once in 2,000 seeds.

**"The other voters know of every promise."** Not in a group of two. From {a, b}, b can promote c
and commit that with c alone, and then remove a. When b's disk was emptied it heard from a, asked
only a, and the two revived the old group, without the writes since. Every replacement of a dead
member passes through a group of two.

- The first fix also asked all learners. It was safe, but 4 seeds in 2,000 then waited for ever: the
  emptied voter and a learner that had not joined yet each waited for the other.
- A joint quorum for the promotion would work too (only reasoned about), but elections would then
  need the votes of members that are already removed.
- Now a learner that has caught up is first *nominated*, in an entry that both voters must hold, and
  one of two voters also asks the nominee. A group may not shrink to one voter, who has no witness.

**"A damaged replica must never stand."** It goes on acknowledging entries, so it may have the only
log that the others would vote for. In 3 of the first 40 seeds the shard never had a leader again.
It now stands after 3 s without a leader, serves nothing, spreads its log and hands over.

**"The best log that anyone reports is the floor."** A learner can hold entries that the leader
lost before its sync, and no candidate ever reaches those. Only voters' logs count.

**"Probe whoever speaks to you."** Two removed members woke each other for ever.

**"One lost disk never needs an operator."** This was the test's mistake. If a reboots and takes its
floor from an entry that only b has, and b's disk is then lost, nobody can tell that from two lost
disks. The test keeps those schedules, allows the override after them alone, and checks that it
loses no acknowledged write.

## Members that have left

The rule waits for the voters of the newest membership that is *known* to be committed. Drains made
that matter, since a removed member is then switched off for good. The fleet simulator found three
stalls, and reading found a fourth. None was unsafe.

| Stall | Fix |
|---|---|
| The one member that knew of the removal only asked for votes, and a recovering replica ignored that. | It asks a candidate back. |
| The removed member knew, but was itself recovering with no record, so it answered nobody. | Every probe carries the committed membership. |
| Only the leader knew that the removal was committed when the drain ended, and then it lost its disk. | A change ends with an entry that changes nothing. A leader appends a membership only after the last is committed, so a log that holds two proves the first. |
| A member was removed while it was cut off, and all its peers were then drained. It stood for election for ever. | It asks the members that the catalog names. Their answer decides, not the catalog, which may be behind. |

Two options were only reasoned about. Not waiting for nodes that the catalog calls drained would rest
the rule's safety on the catalog. Ending a change once followers *say* that they know of the commit
would need the commit index synced, which it never is.

## A disk and a fleet file from a fleet of one host

Such a host knew nobody to ask, led at once, and refused the later nodes' connections as strangers'. Three options were only reasoned about.

| Option | Why not |
|---|---|
| Wait for a control node | A query would wait on the centre, and a node with every role has nobody to wait for. |
| Recognise a copied folder by its inodes | An image of the disk keeps them, and an honest restore of a fleet of one would need an operator. |
| Wait for an operator after each reboot | A power cut would stop every small fleet. |

So a node introduces itself with its published record, and a lone voter listens for 3 s. What remains cannot be closed: a host that
nobody reaches has exactly the inputs of a true fleet of one, which must serve. If a member reaches it later, it gives its copy up.

## The override

It moves the term up by 2^32. That puts the new history above any term that an absent member can
have reached, and lets that member tell, when it returns, why a leader contradicts an entry that it
has committed. Within one such era, a contradiction is a bug and stops the node.
The members once chose the era and the copy themselves. Now [the sequencer does](overrides.md).

## How strong the tests are

Twelve bugs were planted one at a time, among them an acknowledgement before the sync, no floor, no
vote hold after a start, an unchecked lease, and a commit of an earlier term's entry. Eleven were
caught. The twelfth, a probe answered before the sync, now has a test. At that time the 40 default seeds alone caught only five of the twelve, so the named scenarios are not redundant.
