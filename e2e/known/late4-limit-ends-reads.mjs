// B17, U14, D11, D18, D19: reads are never refused for storage. Trigger: the account goes over its limit while one client's large commit is
// being sent. The host throws that commit away by restarting the database, which ends other clients' read transactions and streams.
// The control has no limit.
import { CONTROL, repro, sleep, up } from "./lib/cluster.mjs";
await repro(async () => {
  const c = up(["--sites", 3]);
  const org = await c.account("acme", CONTROL ? {} : { storage_limit_bytes: 5e6 });
  for (const name of ["db", "other"]) {
    await org.create(name);
    await org.sql(name, "CREATE TABLE t (x)");
  }
  const rows = (n) =>
    `INSERT INTO t SELECT randomblob(100000) FROM (WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < ${n}) SELECT i FROM s)`;
  const run = async (baton, ...requests) =>
    (
      await org.pipeline("db", {
        baton,
        requests: requests.map((it) => (it.type ? it : { type: "execute", stmt: { sql: it } })),
      })
    ).json;
  const verdict = (answer) =>
    answer.results
      ? (answer.results.at(-1).error?.code ?? "ok")
      : (answer.code ?? JSON.stringify(answer));
  const large = await run(null, "BEGIN", rows(4000));
  const streams = {
    "a read transaction": await run(null, "BEGIN TRANSACTION READONLY", "SELECT count(*) FROM t"),
    "a stream with a temporary table": await run(null, "CREATE TEMP TABLE u (x)"),
    "a stream with stored SQL": await run(null, { type: "store_sql", sql_id: 1, sql: "SELECT 1" }),
  };
  let committed,
    long = "ok";
  run(large.baton, "COMMIT", { type: "close" }).then((answer) => {
    committed = verdict(answer);
  });
  await sleep(300);
  await org.sql("other", rows(100));
  const scans = (async () => {
    while (!committed && long === "ok")
      long = verdict(
        await run(
          null,
          "SELECT count(*) FROM (WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 3e6) SELECT i FROM s)",
          { type: "close" },
        ),
      );
  })();
  const failed = {};
  for (let last = false; !last; await sleep(500)) {
    last = committed !== undefined;
    for (const name of Object.keys(streams).filter((it) => !failed[it])) {
      streams[name] = await run(streams[name].baton, "SELECT count(*) FROM t");
      if (verdict(streams[name]) !== "ok") failed[name] = verdict(streams[name]);
    }
  }
  await scans;
  if (long !== "ok") failed["a lone SELECT"] = long;
  return [
    !Object.keys(failed).length,
    `the large COMMIT got ${committed}; reads that failed: ${JSON.stringify(failed)}`,
  ];
});
