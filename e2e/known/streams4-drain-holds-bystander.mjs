// D9, F21, S15: a drain fails no query, and one tenant's work must not cost another its service. Trigger: a host is drained while
// account A's two clients run SELECTs of 13 and 19 s on open streams, one after another. Account B shares the shard, writes small batches,
// and runs a read of a second every 9 s. The control leaves B's reads out. Only B is judged, by the bound of record3-handover-stalls-shard.
import { CONTROL, repro, sleep, until, up } from "./lib/cluster.mjs";
import { tally } from "./lib/record-streams.mjs";
import { stream } from "./lib/streams-hrana.mjs";
import { readFileSync } from "node:fs";
await repro(async () => {
  const c = up(["--sites", 4]);
  await c.clean();
  const a = await c.account("a"),
    b = await c.account("b");
  await a.create("reports");
  await b.create("shop");
  await a.sql("reports", "CREATE TABLE t (x)");
  await b.sql("shop", "CREATE TABLE t (x)");
  const { shard, leader } = await a.place("reports");
  await c.admin("POST", "/organizations/b/databases/shop/move", { shard });
  if (!(await until(30, async () => (await b.place("shop")).shard === shard)))
    throw new Error("the databases do not share a shard");
  const host = c.node(leader),
    edge = c.edges.find((e) => e.site !== host.site);
  const {
    site,
    region,
    roles,
    host: address,
    port,
  } = JSON.parse(readFileSync(host.command[host.command.indexOf("--fleet") + 1])).nodes.find(
    (n) => n.name === host.name,
  );
  const count = (n) =>
    `WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < ${Math.round(n)}) SELECT count(*) FROM s`;
  // What @libsql/client sends for batch([sql]).
  const batch = async (org, db, begin, sql) => {
    const steps = [begin, sql, "COMMIT"].map((text, i) => ({
      stmt: { sql: text },
      ...(i && { condition: { type: "ok", step: i - 1 } }),
    }));
    const res = await org.pipeline(
      db,
      { requests: [{ type: "batch", batch: { steps } }, { type: "close" }] },
      edge,
    );
    return res.ok
      ? (res.json.results[0].response?.result.step_errors.find(Boolean)?.code ?? "served")
      : `${res.status} ${res.json?.error}`;
  };
  // A WebSocket's queries and those of @tursodatabase/serverless leave their stream open.
  const read = async (org, db, sql) => {
    const [got] = await stream(org, db, edge).run(sql);
    return got.code ? `${got.status} ${got.code}` : "served";
  };
  await a.sql("reports", count(5e6), edge);
  let began = Date.now();
  await a.sql("reports", count(1e7), edge);
  const perSecond = 1e10 / (Date.now() - began);
  let stop = false;
  const reports = [],
    calls = [],
    waits = [];
  const load = [13, 19].map(async (seconds) => {
    while (!stop) reports.push(await read(a, "reports", count(perSecond * seconds)));
  });
  load.push(
    (async () => {
      for (; !stop; await sleep(50)) {
        const sent = Date.now();
        calls.push(
          batch(b, "shop", "BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)").finally(() =>
            waits.push(Date.now() - sent),
          ),
        );
      }
    })(),
  );
  await sleep(6000);
  began = Date.now();
  if (
    !(
      await c.admin(
        "PUT",
        `/nodes/${host.name}`,
        { site, region, roles, host: address, port, drain: true },
        edge,
      )
    ).ok
  )
    throw new Error("the drain was refused");
  if (!CONTROL)
    load.push(
      (async () => {
        for (; !stop; await sleep(8000)) calls.push(await read(b, "shop", count(perSecond)));
      })(),
    );
  await until(120, async () => {
    const now = (await b.place("shop"))?.leader;
    return now && now !== leader;
  });
  const took = Date.now() - began;
  stop = true;
  await Promise.all(load);
  const outcomes = await Promise.all(calls);
  return [
    outcomes.every((x) => x === "served") && Math.max(...waits) < 4000,
    `the leader changed after ${took} ms; the bystander: ${tally(outcomes)}, ${waits.filter((ms) => ms > 2000).length} over 2 s, slowest ${Math.max(...waits)} ms; the reports: ${tally(reports)}`,
  ];
});
