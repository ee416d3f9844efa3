# A drain had a long script run again with too little time

- **Promise:** D7, D9, F21
- **State:** fixed
- **Test:** `StreamHandoffTest.aScriptThatHasRunForLongIsNotSentBackToStartAgain`
- **Cost:** a hand-over waits for such a script

Found by an independent test of clients. A script of 22 s met a drain after 12 s, started again on the new leader, and ran out of time with 5 to 9 of its ten statements committed.

**Cause.** A turn's commits are private until it ends, so the script seemed to have done nothing, and was sent back under its first deadline.

**Fix.** A request that may commit several times and has worked for half a second counts as half done, and [is waited for](record3-handover-stalls-shard.md).

A single long statement has [its own entry](record5-long-statement-rerun-at-drain.md).

**Runs with the fix.** The script sizes its work to 23 s of the 30, and so needs a steady core. On shared cores, at a load of about 67, it failed twice: it ran out of time after 30.03 s, which is its own limit, where a request that was resent ends after 32.
It then held twice, after 24 s in a copy that noted each step's time, and after 28 s at a load of about 22. The control took 20 s. Why it ran slower beside the drain was not established.
