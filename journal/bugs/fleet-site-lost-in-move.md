# One site's loss stopped a shard for good, if a replica was moving between two of its hosts

- **Promise:** F8, F9, B7
- **State:** fixed
- **Test:** `HealingTest.aLeaverAndItsReplacementMayFailTogether`, `MembershipsTest`, the simulator's `OUTLASTS_A_SITE`
- **Cost:** A new field in a shard's membership, which older releases would misread: one reason for protocol 3 and store format 3

A soak first met it (known bug 4.2), and independent tests of the fleet and of histories found its cause. A move went through four voters, two of them in one site,
with a quorum of three.

The step with four voters now names the two that stay, A and B, and they are a quorum too. With L leaving and N coming, the quorums are {A, B}, {A, L, N},
{B, L, N} and their supersets. Those are exactly the sets with a majority of both {A, B, L} and {A, B, N}, so this *is* joint consensus, in one field. Each quorum contains
one of the old three and one of the new, and losing L and N together leaves one.

The trap is the step after it. {A, B} misses a quorum of {B, L, N}, or of five voters. So from that step only L or N may go, and anything else,
such as a new target or a stayer that falls silent, first takes a step that only ends the stayers' quorum. Where several voters are to leave, L is the one in N's site, and each
replacement ends before the next begins. The restart rule needs no change: every quorum that has an old voter has a second one.

`MembershipsTest` walks 20,000 random steps and compares every quorum with every quorum of the next step. `HealingTest`'s two cases failed before the fix.
300 seeds of `RandomFaultsTest` and 600 of the simulator passed after it, and the script holds.
