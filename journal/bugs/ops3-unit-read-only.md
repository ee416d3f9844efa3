# Under the systemd unit, a backup folder was never written

- **Promise:** O2, O27
- **State:** fixed
- **Test:** `ServiceUnitTest`
- **Cost:** outside `/usr`, `/boot`, `/etc` and the home folders, only file permissions keep a node from writing

An independent test of the operator's tools gave nodes the read-only mounts that `ProtectSystem=strict` makes. The embedded store, [fixed apart](fleet-unit-embedded-store.md), did not open, and no backup reached a `folder`.

The unit cannot know where that disk is mounted, and a drop-in for each machine would leave the default broken. It now has `ProtectSystem=full`, and the manual says which places stay closed.

Nothing was run under systemd. The first script passed as soon as the unit had any `ReadWritePaths=`, with the backup still shut out, so it was replaced by one that follows the paths.
