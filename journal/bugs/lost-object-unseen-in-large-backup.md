# A large backup noticed a lost object only after an hour

- **State:** fixed for a log's newest objects
- **Test:** `DamagedBackupTest.lossOfANewestObjectIsMadeGoodWithinTwentySecondsAtAnySize`

It was a known cost of the patrol, which lists one page every 10 s. A host with 180 GB needs an hour for a pass.

When a pass needs more than one page, the host now also asks for each log's manifest, last segment and pointer every 15 s, and lists its own bundles. An older segment or a part still waits for the pass, and the status does not show that pass's age.
