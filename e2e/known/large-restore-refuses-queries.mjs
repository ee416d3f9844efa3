// Promise: with nothing broken, every call is served.
// Trigger: a restore in place writes 400 MB, which takes over 2 s. The control's writes 20 MB.
import { CONTROL, repro, sleep, up } from "./lib/cluster.mjs";
import { tally } from "./lib/record-streams.mjs";
await repro(async () => {
  const org = await up().account("acme");
  await org.create("app");
  await org.create("large");
  await org.must("large", "CREATE TABLE t (x)");
  const twentyMegabytes = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000)
    INSERT INTO t SELECT randomblob(4000) FROM n`;
  for (let i = 0; i < (CONTROL ? 1 : 20); i++) await org.must("large", twentyMegabytes);

  let restore;
  org.manage("POST", "/databases/app/restore", { source: "large" }).then((res) => (restore = res));
  const statuses = [];
  for (; !restore; await sleep(100)) statuses.push((await org.sql("app", "SELECT 1")).status);
  const held = statuses.every((status) => status === 200);
  if (held && !restore.ok) throw new Error(`the restore got ${restore.status}`);
  return [held, `the queries during the restore got ${tally(statuses)}`];
});
