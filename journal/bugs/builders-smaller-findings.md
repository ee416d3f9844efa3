# The smaller findings of the builders' test

- **Promise:** Several
- **State:** fixed
- **Test:** "is copied once by such a branch" and "gets the command line's numbers" in `e2e/src/end-users/calls.ts`
- **Cost:** none

The outside test of the builders' features noted these without scripts.

| Finding | Cause | Verdict |
|---|---|---|
| A schema-only branch doubled its operations beside a trigger of the table's name | It went by the name of any definition. | Fixed. It goes by the kind too. |
| It dropped them if `libsql_operations` was a view | A view's rows are other tables'. | Refused, with the reason. |
| `flotilla app call` sent `1e999` as text | The command read it as a double, and JSON has no infinity. | Fixed. Numbers keep their digits. |
| A token with only a prefix lifts its databases' quotas | It has `db:configure`, as the table of scopes says. | It has that right. The guide now says how to contain an agent. This was read from the code, and not run. |
| A job outlives its token's revocation | A job is authorized when it is made, like a minted token. | It had that right. "After a leak" now says to cancel jobs. This too was only read. |
