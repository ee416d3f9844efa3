# One JSON column left a trigger's copy unprotected, and makes an UPDATE be refused

- **Promise:** D4, O19, P19
- **State:** partly fixed
- **Test:** `StoredColumnsTest.aTriggersCopyIsProtectedBesideWhatMayBeWrittenJson`; `anyUpdateWorksBesideAnInputThatOnlyLooksLikeJson`, expected to fail
- **Cost:** such a table [refuses](last8-stored-column-refusals.md) an `UPDATE` of a stale row if a trigger may read a stored column, as other tables do

**Found by** an independent test of the latest SQL fixes; no release had it. A file of 3.40 had a stored label, a stored `json_object` and the input `'10042'`. After its import, an `UPDATE` of another column changed the label, but not the copy that a trigger had made. With an index on the label, that `UPDATE` was refused.

**Cause.** A text of digits is valid JSON, so the whole table [keeps its values](clients9-import-changes-stored-json.md). The rule for protecting those overlooked triggers.

**Fix.** It now counts whatever may hold a copy. The first test failed before, and passes now; the script's join finds its row.

**Open.** The refusal beside an index, where the values could have been computed again. It changes no data, and the error gives the remedy. A narrower guess was not tried: a wrong one turns stored JSON into a string.
