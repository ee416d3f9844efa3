# Routing replicas on old disks gave false 404s, and revived a revoked API token

- **Promise:** C2, C8, K4, S10
- **State:** fixed, but for a limit
- **Test:** `RoutingTest.soAreThoseWhoseMachinesHaveRebooted` and the two tests beside it
- **Cost:** If most routing replicas reboot during a central outage, lists, unknown names and API tokens get 503 until the centre is back.

The tester of the core found it in its record. During a central outage, a fleet's only routing replica started on an old disk. A live database got 404, and a revoked API token minted a token that wrote. Three old disks of three did the same.

**Cause.** A recovery ends once every voter has been heard, even if none of them counts. That is needed after a power cut everywhere. But it ignored the mark, which had shown the disk to be old.

**Fix.** Such a replica counts in no catch-up round until it has been current once. Keeping it out of every quorum would not do, since no sequencer could then start and refill it.

**Left.** A reboot removes the mark. The replicas then hold the very bytes that they would hold after a power cut at the time of the copy, and in that case they must serve without the centre.
Only the central store has seen a revocation, so nothing in reach tells the two apart. The shards could show a missing create, and asking them all was not tried.

**A second fix.** The tester of the first found that two empty replicas copied the log of an old one, and then vouched for it. A replica that has never counted now takes the note itself if any peer that it recovers from has one.
Its first complete round clears the note, so it costs nothing beside a read quorum of good replicas. The test failed before. Replicas that have only rebooted do not take it, or one old disk would stop two good ones until the centre was back.

**The third fix.** The proof under "Left" was wrong: after a power cut only queries must work without the centre, and not 404s or lists. So [every replica that recovers without a read quorum of sure peers is unsure](../old-disks.md#routing-replicas).
That one rule replaces both fixes above. A group's token that was rotated since can still work again, because queries with it must go on.

That rule first deleted the mark's note, as the study had advised. But placements are exempt from it, so replicas whose marks proved them old then told a recovering host of an old era, which 0.5.0 had refused to do.
The note is back beside the doubt, and only the doubt is exempt. `RoutingTest.theyTellAHostOfPlacementsUnlessTheirMarksShowOldDisks` failed before.
