# Reads got 503 when every disk stalled during a hand-back

- **Promise:** Reads go on even when every disk stalls
- **State:** open
- **Test:** `e2e/known/long/hand-back-in-stall-stops-reads.mjs`, expected to fail
- **Cost:** none

This round's first tester of the core found it.

**Cause,** as read from the code. A disk counts as hung only after 8 s. Until then an idle leader steps down for the preferred one, and nobody can store a vote.

**Not tried yet.** A hand-over that can wait could first commit an empty entry. That narrows the window from 8 s to one round, and cannot close it.
