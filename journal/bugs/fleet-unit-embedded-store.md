# The systemd unit did not let a control node write the embedded store

- **Promise:** none listed; the default of `catalog_url`
- **State:** fixed
- **Test:** none: it takes a machine that runs systemd
- **Cost:** a node may write its own folder in `/etc/flotilla`

Found by an independent test of fleets, by reading. The unit had `ProtectSystem=strict`, and with no `catalog_url` the store is `catalog.db` beside the fleet file, in `/etc`.
The unit now has `ReadWritePaths` for that folder. Moving the store to the data folder would have stranded existing ones. Neither the fault nor the fix was run under systemd.
