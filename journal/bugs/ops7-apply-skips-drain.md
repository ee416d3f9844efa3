# `fleet apply` through a cut-off edge left a drain out, and exited with 0

- **Promise:** O4, O5
- **State:** fixed
- **Test:** `elastic.alone.ts`, "does not take a node for forgotten because a cut-off edge has not heard of it"
- **Cost:** none

An independent test of the operator's tools added a node while the first edge was cut off, and then drained it through that edge. The command said that no node had changed.

**Cause.** A draining node that the edge did not list was taken for forgotten already, so no call was made that could fail.

**Fix.** That is believed only if the folder already has the drain.

**A try that fell short.** Believing an edge that names a sequencer. A test of that fix (`ops8-apply-skips-drain-near-centre`) cut an edge off from the routing replicas alone, and its list stayed old.

**Set aside.** Refusing every apply with no sequencer would stop one that only writes the nodes' folders, when the fleet may be down for want of it.

The tester saw the script fail, and it holds now. The test was seen to fail without the fix.
