# A new fleet can stay at its release's oldest level

- **Promise:** A new fleet reaches its newest level with no operator.
- **State:** partly fixed
- **Test:** None
- **Cost:** The audit list of a new local cluster may show one finalize.

The lead found it in two runs of CI. In one, reduces passed their quota for 90 s, and about 30 repeats did not show it. We first suspected a lost bill.
In the next, four tests of `sync.test.ts` failed, and three repeats passed. All five need a fix that begins at level 5.

**Cause,** from the code alone, since the nodes' logs were not kept. `Finalizer` takes a fleet for new only while the catalog names no voters, and the first sequencer logs those at once.
If its epoch ends before every node has answered, no later one raises the level.

**Fix.** `flotilla up` finalizes a cluster that it has just made, if that is still needed.

**Left.** Other fleets need the catalog itself to say that they are new. That was not tried.
