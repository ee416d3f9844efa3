# Open transactions took a disk's whole reserve, and stopped one host after another

- **Promise:** O20, F20, S15
- **State:** fixed
- **Test:** `DiskRoomTest.noOpenTransactionSpillsIntoTheLastOfTheDisk`
- **Cost:** In the last quarter of the reserve, a delete that outgrows memory fails if all spills together would hold more than they leave free.

The tester of the core gave three disks 190 MiB of room. Sixteen accounts each inserted 10 to 60 MB and waited before their `COMMIT`. The leader's disk reached 0 bytes and its host stopped, and then the next leader's did.

**Cause.** `Scratch.draw` gave each account 64 MiB however full the disk was, so that it could still delete. Inserts got that too, and nothing bounded the sum.

**Fix.** Those bytes now need the room that `DiskUse` asks for their kind of write, as temporary files already did. The rule that a delete may take as much as it leaves now counts all accounts' spills.
In the tester's script no host stopped, no read or delete failed, and 53 MiB stayed free.

Refusing every spill but a delete's within the reserve would have been stricter. It was not chosen, because a large `UPDATE` works in the reserve's first half.
