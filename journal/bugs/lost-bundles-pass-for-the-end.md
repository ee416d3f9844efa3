# A restore exits with 0 though a host's bundles are gone

- **Promise:** A restore gives all that was confirmed before `backed_up_as_of`, or refuses and says what is missing
- **State:** open
- **Test:** `e2e/known/long/lost-bundles-pass-for-the-end.mjs`, expected to fail
- **Cost:** none

A tester of restores found it. The bucket lost all five bundles of one host, and then the fleet was lost. The restore named no lack, and 48 writes from before `backed_up_as_of` were missing, back to 16.5 s before the loss.
The project's script lost 103 writes with six bundles. In the tester's run, `backup verify` exited with 3, since some logs ended over 20 s before the catalog's.

**Cause.** A bundled shard's last entries and its mark are both in its leader's bundles. `BundledLog.find` takes a pointer whose writer has no bundle for "nothing there".

**Tried.** The end was put in doubt if a pointer's writer had no bundle, and no settled mark was later than the pointer. That refuses a sound backup.
A leader leaves its pointer before its first bundle, so a host that dies between the two leaves the very objects that a loss of its bundles leaves. `BundledLogTest.aLeaderMayDieBeforeItsFirstBundle` fails with that rule.

**Not built.** Comparing a shard's end with the catalog's, as `backup verify` does, would refuse a shard that was only down, and miss the shards that had lost less than 20 s.
A reader needs evidence outside the bundles. A writer could store an empty bundle before its first pointer, and keep it until the sweep has settled its last mark. Its pointers would have to say so, since those of 0.6.0 have no such bundle, and that needs level 7.
