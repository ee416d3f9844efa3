# The simulator's judge took a lost candidacy for a vote

- **Promise:** None. The judge was wrong.
- **State:** fixed
- **Test:** `ConfirmedAnswersTest`
- **Cost:** None

Seed 165288 failed `ANSWERS_ARE_CONFIRMED` at 6cb193c8, and two independent readers put that down to the judge. A follower stood for term 3, nobody heard it, and its disk was emptied.
It recovered into term 2, and truly testified for that term's leader. The judge had kept its request for votes as a vote in term 3, for ever.

The judge of double votes already knew that such a candidacy dies. Both now ask `CastVote.hasLapsed`. A vote for another node binds for ever, and so does a candidacy that was won.
A seed means the same run only on one commit, so the test gives the judge those three cases directly.
