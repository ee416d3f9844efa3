# A standby with a fast clock took over, and its first creates were dated ahead

- **Promise:** C17, U25
- **State:** fixed
- **Test:** `BirthTimeTest.andSoDoesAFastOneThatHasJustTakenOver`
- **Cost:** a new sequencer's first creates wait for a round trip to the hosts, or 1 s if too few answer

An independent test of [the fix for a short jump ahead](record10-fast-clock-ends-restores.md) put the standby's clock 11 h ahead, and stopped the sequencer under creates.
In 3 of 4 takeovers, databases were born 11 h ahead, and refused restores to a time until then.

**Cause.** Each sequencer starts with an unchecked clock, and creates that had waited for the handover arrived within its first comparison.

**Fix.** Creates wait for that comparison. If most of the hosts that it asks are silent, it still has only its own clock.
