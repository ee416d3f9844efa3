# Streams that were not closed got every move called off

- **Promise:** D17, C30
- **State:** fixed
- **Test:** `ManyIdleStreamsTest.plainOnesDoNotHoldAMoveOff`
- **Cost:** none

Found by an independent test of streams. After 17,000 queries that left their streams open, a move was called off, because "one of its streams has temporary tables".

**Cause.** Idle streams were packed up to 1 MiB, and a list that was cut short was taken for a sign of a tied stream.

**Fix.** Streams that fit in their batons are not sent at all, since any leader makes them anew. A tied stream is looked for as such. See also [record-many-idle-streams](record-many-idle-streams.md).
