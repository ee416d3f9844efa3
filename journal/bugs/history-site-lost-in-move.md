# A site's loss during a drain stopped shards until it returned

- **Promise:** F8, F9, B7, F21
- **State:** fixed
- **Test:** See [fleet-site-lost-in-move](fleet-site-lost-in-move.md)
- **Cost:** The same

An independent test of histories found it, by pausing a site again and again during a drain. Cause and fix are those of [fleet-site-lost-in-move](fleet-site-lost-in-move.md).
The script hunts a race, so its pass after the fix proves little by itself.
