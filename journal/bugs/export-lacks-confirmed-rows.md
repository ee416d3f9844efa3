# `backup export` and `db export` exited with 0 and lacked confirmed rows

- **State:** fixed
- **Test:** `RestoreTest.uploadsThatBeganEarlierAndLandLateDoNotPassForThePresent` and the two after it, `ConfirmedEndsTest`, `ExportCommandTest`, `ConversionTest.noPartOfAnOwnDumpPassesForTheWhole`
- **Cost:** A dump's bytes pass through one more loop in the command. An export of an idle database no longer waits for two uploads.

Two outside testers found one case each. Both readers took a sign for a proof.

| Reader | What it trusted | What it demands now |
|---|---|---|
| `backup export`, `backup restore` | The second new date in a log. That was the present only while uploads went in turn, and hurried ones overlap. | A chain with no gap up to the position that the fleet's status gives |
| A shard's restore that repeats a move | Any object of the source with a late enough date, even beyond a gap | The date of the chain itself |
| `db export` of a dump | The end of the HTTP body, which a proxy can fake | `COMMIT;` as the last line, outside quotes and comments |
| `db export` of a file | The same, if the proxy had dropped `Content-Length` | The length in `Flotilla-File-Bytes` |
| An import of our own dump | An open transaction at the end. A dump that was cut in its first line, before `BEGIN`, made an empty database. | More than the opening lines |

The last row came from a test that cuts a dump at every byte. The shell has no `.dump`, and it already fails a script that ends inside a transaction.

| Other ways, on paper | Why not |
|---|---|
| Count more dates | Any number fails with enough uploads in flight. |
| A new call that confirms the leader and gives its position | It needs level 6, so the old wait would have had to stay for a fleet in mid-upgrade. The status already has the terms of all members, which is the same evidence. |
| A random mark at the dump's end, named in a header | An edge of 0.5.0 sends none, and two dumps of one state would differ. |

**What cannot be proved.** A fleet that does not answer cannot say what it has confirmed. An export must work then, so it says that it goes only as far as the backup.
