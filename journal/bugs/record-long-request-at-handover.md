# A drain refused writes that had run for over 40 ms

- **Promise:** D9, F21
- **State:** fixed
- **Test:** `DeliveryTest.aHeavyRequestIsSentAgainIfItsLeaderOutlivedIt`, `StreamHandoffTest.aLeaderThatStepsDownWithAWriteInDoubtSaysThatItLives`
- **Cost:** none

Known bug 5.6, reproduced by an independent check of clients' records. During a drain, 5 of 1,800 writes got 503.

**Cause.** An edge never resent a heavy request whose outcome it had to settle, in case it had killed the leader. A leader that hands over gives that same unknown outcome to a commit that it held back.

**Fix.** A leader that steps down says so in its failure (`LEADER_LIVES`), which shows that the request did not kill it. The edge settles the attempt as before, and then resends it. All 1,566 writes of the script were served.

Counting CPU time in place of the clock, as an earlier note proposed, would not have helped: these writes really are heavy.
