# A list of the bucket that breaks off is not asked for again

- **Promise:** O30
- **State:** fixed
- **Test:** `backup.blob.StoresTest.answerThatBreaksOffIsAskedForAgain`
- **Cost:** one more copy in memory of each object that is read

An independent test of the operator's tools left this as a lead. With MinIO behind a proxy that cut each answer once, `backup export` failed with "Could not parse XML response" or "Premature EOF". Every restore lists through the same code.

**Cause.** The SDK asks again when an object's body breaks off, but not when a list's does: its XML parser reads the socket, and a parser's failure counts as final.

**Fix.** Each body is read whole before it is parsed, and a failure of that read is one that the SDK retries.
