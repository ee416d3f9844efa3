# A table that was replaced by ALTER TABLE gave no event

An independent test found this half an hour after live updates landed. No release had it.

A transaction renamed a table away and gave its name to another with the same definition, or dropped a column and added it again. Listeners heard nothing of that table, though its rows had changed.

Changes of the schema were found only by comparing the definitions before and after the commit. Now the table that an `ALTER TABLE` names counts as written, as that of a `DROP` already did.
A name can pass to other rows only by one of those two. `CommitNoticesTest` has both cases.
