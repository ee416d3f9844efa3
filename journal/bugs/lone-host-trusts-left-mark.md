# A fleet's first host trusted a mark that it had left on an earlier machine

- **Promise:** B8, B9, F3, F16
- **State:** fixed, or refused loudly
- **Test:** `RestartRuleTest.norDoesItOnAMachineThatItLeftWhichStillHasItsMark`; for what is left, `sim.fleet.LoneHostTest.itHaltsOnTheDiskAndMarkThatItLeftUntilTheLaterMembersReturn`
- **Cost:** A shard of one replica serves 3 s later after each restart of its process, as it did after a reboot. Shards of three are not touched.

A review of [the fix for a disk that was left](disk-known-old-mark.md) found it by reading. There is no script; the unit test failed before the fix.
A fleet's only host moves to another machine, and the fleet grows to three. The node is then started on its first machine again, which has not rebooted.
It led at once from its old state, until a member reached it. Meanwhile it could give old values, and take writes that were then lost.

**Cause.** Lives protect a replica that needs a peer's vote. A lone voter needs none, and its mark spared it [the questions](disk-known-lone-old-disk.md) that it asks after a reboot.

**Fix.** It now asks and listens for 3 s after every start. If any node shows it a newer membership, or calls as a leader or a candidate, it recovers as after a reboot. If none does, it trusts the mark.

**Left: no later member reaches it in those 3 s.** Then B7 and B9 cannot both hold:

1. In one run, the only host's process restarts while the centre is down. B7 says that it answers a read.
2. In another, the disk is copied while the process is down, and the fleet grows elsewhere and acknowledges a write. The first machine's node is started, and reaches nobody. B9 says that it does not answer.
3. Nothing on the first machine has changed in either run, the mark included, and no message comes. So it does the same in both.

After a reboot [we keep B9](lone-host-waits-for-centre.md). Here we keep B7: the first run is one plain restart, and the second breaks F16 and needs a partition too.
A host that stayed the only one and returns to its old disk has lost its only copy, with or without a mark.
Once any control node reaches the host, its [witness](../witness.md) halts the shard. The host gives its copy up when a later member calls, so no override is needed.

| Other ways, on paper | Why not |
|---|---|
| Never trust a lone voter's mark | A node with every role that restarts while its external store is down would serve nothing until the store is back. |
| Wait for each host that the centre names | A plain restart during a growth would stop the fleet while a new host is not up yet. `aLoneVoterWhoseProcessRestartsNeedsNoAnswerFromTheCentreOrFromANewHost` guards both. |
| Let the mark expire, and hold growth back for that long | It only moves the first run to a longer stop. |
