# An only copy lost its last frame silently

- **Promise:** B8, F3
- **State:** fixed
- **Test:** `RecoveryTest.onlyCopyTakesNoSyncedFrameForATornTailAfterAReboot`
- **Cost:** A second synchronous write of 4 KiB for each sync, on a node whose shards have no peers to refill them. Fleets of three hosts pay nothing. Not timed.

The manual admitted it (known bug 1.7). After a reboot there is no mark, so one flipped bit in the log's last frame passed for a torn write, and acknowledged commits were cut off with no word.

**Fix.** An only copy follows each frame with an empty one before anyone is told. Damage to a frame with promises then has a whole frame after it, and is reported as corruption.
The data is still damaged, but the operator knows to restore it.

Writing both in one call would be cheaper, and wrong: a power cut may keep the second block and not the first, and a torn tail would stop the node.
`RecoveryTest.tornTailIsCutOff` now also blanks the empty frame, which a real tear never has after it.
