# A refused PRAGMA left its stream alive, and the next statement deleted the children

- **Promise:** P1
- **State:** fixed before any release
- **Test:** `ForeignKeysOffTest.afterThatRefusalNoWriteCascadesUntilTheStreamAsksForThemAgain`, and "queued behind the PRAGMA" in `e2e/src/orms/foreign-keys.ts`
- **Cost:** such a stream keeps a connection until it turns the keys on, or ends

**Found by** the tester of [the rule for HTTP](../foreign-keys-off.md#one-rule-for-http). `@libsql/sqlite3` queues its statements on one stream, and drops an error that has no callback. Its `REPLACE` ran with the keys on, where 0.6.0 had kept the children.

**Cause.** The rule refused only the `PRAGMA`'s own request.

**Fix.** `IgnoredKeysPragma` remembers the refusal, and refuses that stream's writes that could cascade. Ending the stream was the other option, but the serverless driver goes on in a new one after a single error.
