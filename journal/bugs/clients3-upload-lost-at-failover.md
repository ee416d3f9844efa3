# A small upload did not outlast a failover

- **Promise:** P23, D7
- **State:** fixed
- **Test:** `LostUploadTest`
- **Cost:** after a lost last part, the edge may read the database back once

Found by an independent test of clients. The leader stopped just before an upload's end. The answer was 504, and the database stayed empty.

**Cause.** The edge sent an upload again if any part but the last was lost. A small file's only part is its last.

**Fix.** It is sent again then too, which is safe because only an empty database takes it. If that is refused, the edge compares the database with the file, and answers 200 if they are equal.
Otherwise the answer stays 504, since the first try may have committed and been written over. An id in the commit would settle that case too, but needs a new stored field.

The script failed before the fix, and holds with it.
