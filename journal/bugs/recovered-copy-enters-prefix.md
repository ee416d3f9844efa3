# A fleet's restore put a deleted database within a narrow token's prefix

- **Promise:** a narrow token can neither see nor reach anything else
- **State:** fixed
- **Test:** "puts no copy within the prefix of an API token that did not reach its source" in `e2e/src/backup-recovery.test.ts`
- **Cost:** One more call for each database that a fleet's restore brings back. Such a copy goes to the operator, and not to its owner.

A tester found it before any release had narrow tokens. The database `acme` was deleted just before the fleet was lost, and came back as `acme-recovered-` with its id. An API token for the prefix `acme-` could then unblock it and read it.

**Cause.** The restore checked that the copy's organization and group were the old ones, since those decide which tokens open it. Prefixes came later, and make the name decide too.

**Fix.** A copy returns to its organization only if each API token whose prefix covers the new name covered the old one.

Another pattern for the name would not do, since any new name starts with some prefix that the old one lacks.
