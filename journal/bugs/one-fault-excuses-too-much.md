# One node's fault excused nearly every failed call

- **Promise:** B7. The checker was too lax.
- **State:** fixed, but for a limit
- **Test:** `ExcusesTest`
- **Cost:** None

A review of the promises found it. While one node was broken, and for 10 s more, the checker demanded only transactions on databases which that node had never led.

`Reach` now judges every kind of call, and the excuse for a shard ends as soon as a status has shown another leader. Lists, look-ups, the status, and changes of groups and API tokens need no shard, so they get no excuse at another edge.
A soak of 8 minutes with 45 faults, one at a time, passed the stricter judge.

**Left.** The record has the shard only of the databases that transactions use. Any other call is excused while the broken node leads some shard.
