// Promise: with nothing broken, every call is served. Trigger: 12 interactive transactions a second on one database, from clients
// whose round trip takes 80 ms, so writers wait 30 s and get SQLITE_BUSY. The control's round trips take no time.
import { CONTROL, repro, sleep, up } from "./lib/cluster.mjs";
import { step, tally } from "./lib/record-streams.mjs";
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  await org.create("app");
  await org.sql("app", "CREATE TABLE t AS SELECT 0 AS n");
  let longest = 0;
  let failed = false;
  const transaction = async () => {
    const start = Date.now();
    let last = await step(org, "app", undefined, undefined, ["BEGIN IMMEDIATE", "SELECT n FROM t"]);
    longest = Math.max(longest, Date.now() - start);
    for (const sql of ["UPDATE t SET n = n + 1", "COMMIT"]) {
      if (last.code) break;
      await sleep(CONTROL ? 0 : 80);
      last = await step(org, "app", undefined, last.baton, [sql], { close: sql === "COMMIT" });
    }
    failed ||= !!last.code;
    return last.code ?? "committed";
  };
  const all = [];
  for (const end = Date.now() + 60000; Date.now() < end && !failed; await sleep(1000 / 12))
    all.push(transaction());
  const outcomes = await Promise.all(all);
  const n = (await org.sql("app", "SELECT n FROM t")).rows[0][0];
  return [!failed, `${tally(outcomes)}, the counter is ${n}, the longest wait was ${longest} ms`];
});
