# One reader for a shard's backup places

**Problem.** Five readers each chose a shard's archive for themselves, and most took only the latest place. Independent tests found a [lost database](bugs/restore-region-loses-moved.md),
an [older state given as the last](bugs/restore-older-place-passes-for-last.md) and a [shard founded empty](bugs/restore-override-passes-region-place.md).

| Option | Verdict |
|---|---|
| Mend each reader | Set aside. The export already looked in several places, and was the one that gave the wrong answer. |
| List all places, and merge their snapshots | Set aside. Every restore would need the place of a region that was lost long ago. |
| **Walk the notes backwards, and list a place only in its turn** | Chosen. A reader that is content with a late snapshot never touches an earlier place. |

Each snapshot carries the notes' points, so its chain knows that the log went on elsewhere. No stored byte changed.

The first plan had `verify` stop at any place that does not answer. An existing test showed that it must pass without a lost region's place, so it names that stretch as a gap.
