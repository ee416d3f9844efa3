# flotilla shell exited with 0 although its transaction was rolled back

- **Promise:** P30, P28
- **State:** fixed
- **Test:** `e2e/src/api/cli.ts`, "fails a script whose transaction had expired when it ended"
- **Cost:** none

An independent test of the clients let a script's input stall, or killed the leader, before it ended with no `COMMIT`. The shell probed with a `ROLLBACK`,
and took any failure of it to mean that no transaction had been open. It now asks `get_autocommit` with each statement, and goes by the last answer.
Failing whenever the probe fails would have called committed scripts failed. The script failed on 923f892 and holds now.
