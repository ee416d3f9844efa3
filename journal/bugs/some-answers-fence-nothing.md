# Some answers to a repeat do not keep its first try from writing

- **Promise:** D6
- **State:** open
- **Test:** in `EarlierTriesTest`, `soDoesARefusalOfTheRepeatsToken`, `soDoesARefusalForASuspension` and `soDoesAnAnswerOnANearlyFullDisk`, and `e2e/known/long/app-key-refusal-fences-nothing.mjs`, all expected to fail
- **Cost:** none

**Found by** the author of [the fence on earlier tries](refused-repeat-applied-later.md), as what that fix leaves.

A keyed write is held up, and its repeat is refused. The cause of the refusal ends, and the first try then writes, though its client was told that nothing was written.

**Cause.** Only a logged `UnusedKey` fences an earlier try, and these answers log none:

| The repeat's answer | Why nothing is logged |
|---|---|
| A refusal of its token, or of a suspended organization | A caller who has no right to the database could fill its room for keys. |
| The edge's refusal of an app key's call | An app key is public, so anybody could do the same. |
| Any answer while a disk of the shard is in its reserve | That room is kept for deletes. |

**Not tried.** On a full disk, such a repeat could get 503, which says nothing of earlier tries, but that would hide the cause from its client. The other answers need notes whose room is bounded apart from the keys'.
