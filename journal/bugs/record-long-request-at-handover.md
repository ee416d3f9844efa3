# A drain refused writes that had run for over 40 ms

- **Promise:** D9, F21
- **State:** fixed
- **Test:** `DeliveryTest.aHeavyRequestIsSentAgainIfItsLeaderOutlivedIt` and `aLeaderThatWasOnlySilentForAWhileHasOutlivedIt`, "a leader that was only paused" in `e2e/src/crash.test.ts`, `StreamHandoffTest.aLeaderThatStepsDownWithAWriteInDoubtSaysThatItLives`
- **Cost:** under a leader that stays paused, the 503 comes up to 3 s later

Known bug 5.6, reproduced by an independent check of clients' records. During a drain, 5 of 1,800 writes got 503.

**Cause.** An edge never resent a heavy request whose outcome it had to settle, in case it had killed the leader. A leader that hands over gives that same unknown outcome to a commit that it held back.

**Fix.** A leader that steps down says so in its failure (`LEADER_LIVES`), which shows that the request did not kill it. The edge settles the attempt as before, and then resends it. All 1,566 writes of the script were served.

Counting CPU time in place of the clock, as an earlier note proposed, would not have helped: these writes really are heavy.

**It came back** in `upgrade.alone.ts` on a busy machine, at a clean restart. There any request can keep a worker for 40 ms. As read from the code, a cold host was then silent for 0.7 s, which its edge took for a death.

**Second fix.** The edge asks that host for its status, and resends the request if it answers within 3 s without having lost its connections. A dead process loses them at once, so its 503 is no later.
Open connections alone would not do: a request that makes its host hang would then hang the next. The mark of a heavy request also no longer follows it to another member.
