# A planned change of leader cut a running script in half

- **Promise:** D7, D9, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.aRequestThatHasMadeSomeOfItsCommitsIsWaitedFor`
- **Cost:** batches and scripts that may write are now held during a hand-over too, and a request that is half done can prolong that by 2 s, or longer at later attempts; not measured

Found by an independent check of clients' records. A drain gave scripts of 12,000 inserts 504, with a third or two thirds applied.

**Cause.** A hand-over ignored every request that closes its stream, as the edge can resend it. That is false once it has made a commit.

**Fix.** Only a read or a single statement is ignored. Others are held back, or sent back if they have left no trace, and one that has made some of its commits is waited for. If it takes too long the gate opens
for 3 s, and the next attempt waits twice as long, so that neither the held requests nor the hand-over starve. A leader that must go at once does not wait.

The script failed on 923f892 and passes with the fix. The test fails without it.
