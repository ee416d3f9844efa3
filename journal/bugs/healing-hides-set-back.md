# A healing hid a set-back from the witness and from the backup

- **Promise:** B8, B9
- **State:** fixed
- **Test:** `HealingTest.itDoesNotHideThatBothVotersHaveGoneBack`
- **Cost:** none

An independent test found it before any release had it. Both voters of a shard were set back by 8 s while the centre was down, and elected a leader. One of them died, and the centre and the third member returned.
The sequencer healed the shard. 350 confirmed writes were gone under a clean status, and the backup that had them was replaced.

**Cause.** The witness and the uploader took every later era for an operator's consent.

**Fix.** The membership that begins a healed era names the era of the last override or restore, and both now judge by that. The sequencer also heals no shard that has a halted member, or that lacks its own sighting.

**The same mistake, twice more.** A second independent test found two more places that took a healed era for an override. Both failed loudly.
The healed leader went through the catch-up after a loss, which marked a database that was waiting to move as unavailable. It now skips that.
And a restore refused a backup that ended before a healing. The placement now names the era of the last override, as the membership does.
