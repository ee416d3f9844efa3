# With one link between two sites cut, usage was late at a third site

- **Promise:** B12, U1
- **State:** fixed
- **Test:** `RelayClientTest`
- **Cost:** While a site's first relay is down, its nodes use another site's.

An independent test of the core found it. The lag was 6.8 s with three routing replicas in the site, and 11.1 s with five.

**Cause.** A host tried its own site's relays in turn, for 2.2 s each, though they share the cut link. It began again 10 s after the first failure, even in the middle of that walk.

**Fix.** Each site's first relay comes before any site's second, and the walk does not begin again before the next relay has had its turn.

**A try that failed.** Counting the 10 s from the last failure kept a new fleet's nodes at other sites' relays for longer, and `LargeFleetTest` objected to their traffic.

**Set aside.** A relay that refuses at once while its ledger is silent would have every host ask every relay ten times a second during a failover. Skipping the rest of a site would never try its second relay when no other site is in reach.
