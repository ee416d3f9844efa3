// P22, P24; journal/bugs/ops3-dump-virtual-column.md: "ADD COLUMN cannot lead to" a dump that cannot be imported.
// Trigger: the table has a stored column, and the added virtual column, which fails for one row, is named like a word in an earlier generated column. With --control it has another name.
import { CONTROL, repro, until, up } from "./lib/cluster.mjs";
await repro(async () => {
  const org = await up().account("acme");
  for (const name of ["app", "copy"]) await until(20, async () => (await org.create(name)).ok);
  for (const sql of [
    "CREATE TABLE t(doc, folded TEXT AS (lower(doc)) STORED)",
    `INSERT INTO t VALUES ('{"text":1}'), ('')`,
    `ALTER TABLE t ADD COLUMN ${CONTROL ? "body" : "text"} AS (doc ->> 'text')`,
  ]) {
    if (!(await org.sql("app", sql)).rows) throw new Error(`${sql} failed`);
  }
  const headers = { authorization: `Bearer ${org.jwt}` };
  const dump = await fetch(`${org.url("app")}dump`, { headers });
  const upload = await fetch(`${org.url("copy")}v1/upload`, {
    method: "POST",
    headers,
    body: await dump.arrayBuffer(),
  });
  return [
    upload.ok,
    `the dump gets ${dump.status}, and its upload ${upload.status} ${await upload.text()}`,
  ];
});
