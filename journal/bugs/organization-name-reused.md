# An organization that took a deleted one's name got 404

- **Promise:** 404 is never a guess
- **State:** fixed
- **Test:** `ReusedSlugTest`
- **Cost:** A call that names an organization with the admin token now waits for a catch-up round, and gets 503 at an edge that is cut off.

The last independent test of 0.4.0 found two wrong answers, before any release. Both rested on an assumption that was true until organizations could be deleted: that a slug and an id belong together for good.

**The scrub.** An organization was deleted, and another made under its name. A minute later, with no fault, the new one got 404 from the operator's calls on every edge, while its queries went on.
An account's entry has two subjects, its id and its slug. The scrub took an entry for current if it was the last about its *first* subject, which a deleted account's entry is for ever.
Each routing replica then "mended" the slug back to the deleted account. An entry is now current only if it is the last about all of its subjects.

**An edge that is behind.** Calls with the admin token turned the slug into an id from the nearest replica's own copy, because that pair never changed. A replica that was cut off named the deleted account.
The look-up now waits for a round, as a 404 does. We considered asking for the round only when the replica is over 3 s old, and holding a deleted name for longer than that. It would be quicker, but a clock would decide the answer.
Tokens of organizations and databases carry the id, so they never had this bug, and they pay nothing.
