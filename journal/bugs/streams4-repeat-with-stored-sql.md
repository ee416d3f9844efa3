# A keyed repeat with stored SQL loses its stream

- **Promise:** D16, D24
- **State:** open
- **Test:** `e2e/known/streams4-repeat-with-stored-sql.mjs`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is what is left of [the repeat that took another's stream](clients3-repeat-takes-other-stream.md).

The repeat gets the right results, but a dead baton, or the first's if neither came with one. The next request of one of the two gets `STREAM_EXPIRED`.

**Cause.** A baton does not hold stored SQL, so the receipt has nothing to make a second stream from.
