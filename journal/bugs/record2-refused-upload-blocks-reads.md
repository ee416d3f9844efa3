# After an upload was refused halfway, its database refused reads for 10 s

- **Promise:** B17, D9
- **State:** fixed
- **Test:** `CopiesTest.anUploadThatIsRefusedHalfwayLetsQueriesInAtOnce`
- **Cost:** none

An independent check of clients' records found it, with an account that passed its limit during the upload. The refusal left the upload in the object's place until it timed out. It now drops it.
