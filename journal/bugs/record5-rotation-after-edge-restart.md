# A script outlived its group's rotation if its edge had restarted

- **Promise:** S8
- **State:** fixed
- **Test:** `LateCommitsTest.aScriptOutlivesItsClientOnlyWhileItsEdgeVouchesForItsToken`, `DeliveryTest.anAttemptThatIsBeingSettledIsVouchedForButNotAwaited`
- **Cost:** a script that has stored some of its commits is stopped once its edge has been gone or silent for 8 s

Found by an independent check of clients' records: the old token's writes landed for 25 s after the rotation.

**Cause.** Only the edge knows of a group's rotation, and only for an attempt that it has. The host could not tell an edge that had forgotten the attempt from one whose client had hung up, and let a half-done script run on in both cases.

**Fix.** The edge vouches for the tokens of the attempts that it has, also while it settles them. Without that for 8 s, the host takes the token for dead. At once would tear a script at every short pause of its edge.
