# A region's backup, usage and restore

**Problem.** A pinned group's data left its region through the one backup place. A lost region could come back only on empty nodes under the dead names,
`shard restore` then said nothing for a minute, and `backed_up_as_of` turned null just when an operator needed it.

## Which place has a shard

| Option | Verdict |
|---|---|
| Work it out from the shard's placement | Set aside. A restore changes the placement before it reads the backup, and a newly named place has nothing yet. |
| Look in every place, and take the latest | Set aside. Every restore would then need the place of a region that was lost long ago, or else take an error for absence. |
| **The leader uploads to its own region's place, and notes that in the main place** | Chosen. The note is written only once the new archive has caught up, and sorts by term, so a deposed leader's late note loses. |

The first draft erased every place that a shard had left. Two regions may name one bucket, and it would then have erased the live archive. Now an archive is erased only if it ends before the note.

## Restoring

One catalog entry gives a shard its new members and opens an override. The rest is the existing restore, so a command that is cut short needs no state of its own.

Nothing can stop a region that is only cut off from serving its own clients, since queries must work with one routing replica and no centre. The manual states that limit.

## How far a lost region is backed up

Only leaders knew. The status now has one node read the ends of the leaderless logs from the store. The first version cached those for a minute, and the test then saw the time of an earlier outage.
Now each status reads afresh, and uses the earlier reading only if the store takes over 0.7 s.

## Usage

The aim was that an account whose groups are all pinned to a region needs no other region for its usage. **That holds only if the operator names the region when creating the account.** Three automatic ways were set aside on paper:

| Option | Why not |
|---|---|
| Add up the data shards' totals when the ledger is away | Only the ledger knows all shards that have ever had the account's databases. A routing replica that was copied after a trim does not, so the sum could be too low. Limits and periods would still stop. |
| Change the ledger shard at the first pinned group | The catalog cannot tell that an account has never had a database, and API tokens name the ledger shard. |
| Move an account between ledger shards | This is the whole answer, but its hours and jobs need a hand-over like a database's. It was not built. |
