# Creating from a template

**Problem.** A branch is born on its source's shard, so every app made from one template would land on one shard.

**Spreading.** Copying on the first branch would make a one-off preview pay for its source's size, and copying on
the create's own path would break its 3 s. Both were only reasoned about. An edge instead counts the branches of each commit,
has it copied in the background once it is popular, and takes turns among the copies. Each create still asks the source
for its latest commit, or it could miss an acknowledged write.

**A guess that did not show.** Templates ran at about three quarters of the rate of empty creates, and that question to the
source was the suspect. Creates now share one that is sent after they arrive. In alternating runs of `bench branches`
(20,000 creates, load average 35 to 75), the template's share of the empty rate was 94, 77 and 77% before (fa013e5), and 73, 99 and 83%
after: no difference beyond the noise. The sharing stays because it bounds the calls to the source's leader by the number of
edges.

**Where the rest goes.** We next blamed the benchmark's fixed number of clients, since a template's create waits longer. But with
1,500 clients and not 384 the share was 82 and 65%, against 72%. A profile puts a quarter more work on a host's loop for each
create. A third of that is reading the source's record: on three replicas for each branch, and again for each snapshot, because a
leader on the same node answered before anyone could share the question. Snapshots of one source are now 2 ms apart.
The gain has not been measured.
