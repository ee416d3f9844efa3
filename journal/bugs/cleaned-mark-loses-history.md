# A second mark that was deleted came back without its history

- **Promise:** A node notices an old copy of its data, after a reboot too
- **State:** fixed
- **Test:** `RecoveryTest.aSecondMarkThatIsDeletedComesBackWhole`, `MarksLifeTest`
- **Cost:** The node reads the file twice a second, from the kernel's cache.

The outside test of the operator's tools found it. The marks' folder was emptied while two hosts ran, as when `/var/tmp` is cleaned. Later both booted on copies from before their last reboot, and a read showed 0 of 20 confirmed rows.

**Cause.** `SecondMark` remembered how much of the history it had saved, and so made the file again with the point alone.

**Fix.** It remembers nothing, and compares the file with the mark at each save. A file that is written whole now has its folder synced too.
