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
edges. Where the rest goes has not been measured.
