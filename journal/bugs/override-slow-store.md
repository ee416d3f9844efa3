# With a slow backup store, every override was refused as too late

- **Promise:** O25
- **State:** fixed
- **Test:** None in the project. The finder's script, with a slow store, was run again.
- **Cost:** none

An independent test of [the comparison with the backup](override-passes-over-later-backup.md) found it.

**Cause.** The time spent reading the store counted against the call's 2.1 s.

**Fix.** The order gets its own time after the check, as it does after a load.
