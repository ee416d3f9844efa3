# The operator's repeated delete removed a database of a later organization

- **Promise:** C6
- **State:** fixed
- **Test:** `LateOrdersTest.anOperatorsRepeatedDeleteSparesALaterOrganizationOfTheName`
- **Cost:** For a day, the admin token cannot use the same key to delete the same name in the later organization. The fix needs level 5.

An independent tester of the control plane read it from the code, and a unit test confirmed it.

**Cause.** Keys belong to an account's id, and the admin token reaches whichever account has the name now.

**Fix.** An account notes the one whose name it took. Such a delete gets 409 if one of the last 100 of those has used its key. Giving the first answer again would have told a caller who meant the later database that it was gone.
