# A copy before a fleet's loss

## The problem

A delete is confirmed only once the backup has it, and a write is not. So an app can copy a database, delete the source, and lose the fleet. The restore then keeps the delete and lacks the copy, which loses data of any age.

Three rounds each guarded one more way to copy: [branches](bugs/restore-loses-renamed.md), [imports and restores in place](bugs/delete-outruns-restored-copy.md), and [branches during the delete](bugs/branches-starve-delete.md).
The guards still leaked. A failed upload became a 200, a branch was forgotten after 30 s, and an app's own copy was never covered. They also refused deletes.

## The rule

A restore brings back every database that was deleted after the earliest end of a restored shard's backup. The guards are gone.

| Question | Options | Choice |
|---|---|---|
| Who makes the copy? | The host, as a branch while it loads the shard. The command, by an import. | The command. A host would need a new catalog entry, and rules for moves, ledgers, pins and snapshots from after the delete. An import has all those already, and changes no format, so it works on every earlier backup. The cost is that a restore through the API alone lacks the step. |
| Whose is it? | Always the owner's. Always the operator's. | The owner's if the same organization and group are still there, and have room. A copy that took an organization over its limit would block its live databases, and a namesake must get nothing. All else goes to a new organization of the operator's. |
| And when only shards are lost? | Nothing, as the study had it. The same rule. | The same rule, since the guards had covered that case too. But the fleet goes on deleting while the shard is down, so only one minute counts, which is more than the guards' 30 s. The copies go to the operator, so that no tenant is billed for another's shard. |
| When was a delete made? | A new field. The feed's clock. The store's clock. The date of its object. | The object's date, less 2 s. Old backups lack a field, the feed's clock stands still without a sequencer, and copying a backup resets the store's dates. A backlog's objects and those of a host only repeat an earlier date, so they do not count. |
| How is a repeat made safe? | Work the span out again from the store. Keep a plan. | A plan in the fleet's folder, written before the restore. Once a shard has a leader again its backup has no end to find, and a later restore must not bring back what has since expired. |

An import cannot fill a blocked database, so the copy is blocked just after its upload. In that moment the tokens of its own group can read it, as they could read the original.

## What is left

The copy itself is lost, like any write of the last seconds. Its source comes back as the backup last had it.
