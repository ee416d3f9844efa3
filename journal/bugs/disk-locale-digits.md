# In a locale with digits of its own, a restart set every store aside

- **Promise:** B8, D2, F1, O22
- **State:** fixed
- **Test:** `RecoveryTest.localeWithDigitsOfItsOwnChangesNothing`, `logThatWasNamedInOtherDigitsOpens`
- **Cost:** One more listing and three folder syncs at each start; not measured

An independent test of disks found it: under `LANG=ar_EG.UTF-8`, `down` and `up` left every node empty.

`DirectFiles` named segments with `%012d` in the default locale, and listed only ASCII digits. It now names them with `Locale.ROOT`, and
renames those that it finds in other digits. `Main` sets the root locale for everything else, and Error Prone's `DefaultLocale` now fails the build on any format that rests on it. The launcher always runs in `C.UTF-8`, since
`Faults` and `StoreFolder` know a full disk and a missing file by the C library's English text. A start also syncs the store's folders,
as a kill between a rename and its sync left a name that a power cut could undo (read from the code in a review; no test shows it).

Both tests failed before the fix. The runbook says how to bring back a store that was set aside.
