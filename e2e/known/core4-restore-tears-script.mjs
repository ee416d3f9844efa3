// C22, D9: queries wait for a short restore in place, and it tears none. Trigger: a database is restored when a script that needs
// about 70% of request_millis has run for half of it. The script is sent back, and runs again with what is left of its time.
import { CONTROL, repro, sleep, up } from "./lib/cluster.mjs";
const LIMIT = Number(process.env.LIMIT ?? 30000);
await repro(async () => {
  const c = up(LIMIT === 30000 ? [] : ["--limit", `request_millis=${LIMIT}`]);
  const org = await c.account("acme");
  await org.create("app");
  await org.sql("app", "CREATE TABLE steps (n, x)");
  const count = (rows) =>
    `(WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < ${rows}) SELECT count(*) FROM s)`;
  let msFor3M = Infinity;
  for (let i = 0; i < 4; i++) {
    const start = Date.now();
    await org.sql("app", `SELECT ${count(3e6)}`);
    msFor3M = Math.min(msFor3M, Date.now() - start);
  }
  const timestamp = new Date().toISOString();
  await sleep(100);
  await org.sql("app", "CREATE TABLE mistake (x)");
  const sql = Array.from(
    { length: 10 },
    (_, n) =>
      `INSERT INTO steps VALUES (${n}, ${count(Math.round((3e6 * LIMIT * 0.07) / msFor3M))});`,
  ).join("\n");
  const start = Date.now();
  const running = org
    .pipeline("app", { requests: [{ type: "sequence", sql }, { type: "close" }] })
    .then(
      (res) =>
        `${res.status} ${JSON.stringify(res.json.results?.[0].error ?? res.json.error ?? "ok")} after ${Date.now() - start} ms`,
    );
  await sleep(LIMIT * 0.5);
  if (!CONTROL && !(await org.manage("POST", "/databases/app/restore", { timestamp })).ok)
    throw new Error("the restore failed");
  const outcome = await running;
  const [[applied]] = (await org.sql("app", "SELECT count(*) FROM steps")).rows;
  return [
    ["0", "10"].includes(applied),
    `the script got ${outcome}; ${applied} of its 10 statements are applied`,
  ];
});
