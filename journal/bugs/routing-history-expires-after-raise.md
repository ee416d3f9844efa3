# A region that was cut off expired history by the old period, after a longer one was acknowledged

- **Promise:** U27, U25, C17
- **State:** fixed
- **Test:** `HistoryTest.aStaleRoutingReplicaExpiresOnlyWhatWasDueWhenItWasCurrent`
- **Cost:** History does not expire by its period while the nearest routing replica is cut off. The bounds in bytes still hold.

An independent test of routing found it. `Retention` believed the nearest routing replica however old its knowledge was.

The answer now carries the replica's age, and each period is taken to be that much longer. So only history goes that was already due when the replica was
last known to be current. The test failed without the fix, and the script holds.
