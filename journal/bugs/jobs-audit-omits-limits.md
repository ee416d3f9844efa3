# The audit list left out the newer fields of a call

- **Promise:** an entry gives the names and limits in the body
- **State:** fixed
- **Test:** `e2e/src/watch/audit.ts`, "shows rate limits"
- **Cost:** none

**Found by** the tester of jobs. Suspending an organization and lifting its quota looked alike.

**Cause.** The list of fields that are kept had not grown with the API, and nested objects were skipped.

**Fix.** It now has those of limits, restores, overrides and jobs, with a dot for a nested one, and the parameter `force`.
