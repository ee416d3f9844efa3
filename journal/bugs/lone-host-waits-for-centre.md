# A fleet's only host does not serve after a reboot in a central outage

- **Promise:** B1, B7
- **State:** open
- **Test:** `sim.fleet.KnownBugsTest.aFleetsOnlyHostServesAfterARebootInACentralOutage`, expected to fail
- **Cost:** none

The simulator's seeds 1234 and 2285 show it. It is the price of [the fix for an old disk from a fleet of one](disk-known-lone-old-disk.md), and stays, since that bug lost writes.

The host cannot tell its disk from an old one without asking somebody, and the centre is all that there is to ask. The simulator's judge was not given an excuse, so such seeds fail.
