# `token key retire` that was cut short left the key in nodes' folders, and could not be repeated

- **Promise:** deployment.md, "Rotating the signing key"
- **State:** fixed
- **Test:** `KeyCommandTest`
- **Cost:** None.

It was a tester's lead, which a unit test confirmed. After a failed write of a node's copy, the repeat said that there was no such key, and `token key list` did not show it. An edge that was given its copy would still have accepted the key's tokens.

**Cause.** The operator's fleet file was written before the nodes' copies.

**Fix.** It is written last, so the key is listed, and can be retired, until no copy has it.
