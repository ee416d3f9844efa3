# With the first site down, a jump of the sequencer's clock dates births ahead

- **Promise:** C17, U25, F2
- **State:** fixed
- **Test:** `BirthTimeTest.aJumpIsComparedWhileTheFirstSiteIsDown`; `andWhileTheLastIs` is its control
- **Cost:** none

An independent test of [the fix for a short jump](record10-fast-clock-ends-restores.md) killed the first of four sites of two hosts, and put the sequencer's clock 11 h ahead for 3 s. Six databases made then refused restores to a time for 11 h.

**Cause.** `BirthClock` always asks the fleet's first three hosts, and two of them shared that site.

**Fix.** It prefers the hosts that answered the last host poll, and among those, hosts of different sites. A new sequencer has had no poll yet, so it needs both rules.
