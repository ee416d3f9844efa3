# The first host of a fleet that had grown refused to refill a corrupt store

- **Promise:** O22, O6
- **State:** fixed
- **Test:** `RecoveryTest.whatTheShardsShowedOverrulesTheFleetFile`
- **Cost:** One more small file in the data folder

Independent tests of disks and of the fleet both found it. Whether a store was an only copy was read from the node's fleet file, which may be old. The reverse held too:
with a new file, an only copy was set aside before the other hosts had theirs.

A host now notes in the file `only-copy` whether each of its shards has peers that could refill it, and that note overrules the fleet file. The test covers both directions, and
failed without the fix. Both scripts hold.
