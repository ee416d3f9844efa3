# An outer join on an indexed pattern lost its unmatched rows

- **State:** fixed
- **Test:** `PatternsTest.anOuterJoinOnAPatternKeepsItsUnmatchedRows`, and the outer joins of `PatternDifferentialTest`
- **Cost:** such a join tests its pattern on each row that its other conditions find

An independent test of SQL ran `users LEFT JOIN files ON user = id AND name LIKE 'ab%'`, with an index on `(user, name COLLATE NOCASE)`.
Three users gave one row, with no blob anywhere. Release 0.3.0 does the same, and so does Debian's SQLite.

**Cause.** This is a third effect of [`LIKE_DOESNT_MATCH_BLOBS`](../patterns-on-blobs.md), which the comparison of compile options had missed. When an index's
range stands for the whole pattern, such a build puts the pattern's test after the join has added its unmatched rows, as if it were in `WHERE`.
The differential test had patterns only in `WHERE`.

**Fix.** A plan is given up if an outer join may set the cursor of a pattern's search to nulls. The differential test now joins up to three tables in every
way. Eight of its 60 seeds failed before the fix, and 400 pass with it.

**That fix missed Arm.** In `u RIGHT JOIN t`, SQLite 3.54 sets the cursor of `t`'s index to nulls, but 3.51.2, which we bring for Arm, does not. There the join
still lost its unmatched rows. Now any right or full join gives the plan up. The differential test also joins subqueries, views and common tables,
which showed no further fault: 700 seeds pass on 3.54.1, and 300 on 3.51.2. On 3.49.1, SQLite itself refuses some of those joins with an error.

**Set aside, on paper.** Showing the planner other wildcards would make it think that no range stands for a whole pattern. But `GLOB` uses all three places
for wildcards, so the pattern `ab[` would then have matched like `ab*`. Giving up every plan that has an outer join would have made ordinary ORM queries scan.

**Two regressions that the same test found** in that day's fixes:

- Any range that ended at a constant text was taken for a pattern's, so `day < '2030-01-01'` on one table cost another its index: 200,011 rows were read for 23.
  A range now counts only if its two ends could have come from one pattern.
- The new check of imports refused a database from a backup of 0.2.0 whose default named an unknown function. That release left no mark of its own in a file,
  so a file that plain SQLite 3.54.1 wrote last is now spared the check too.
