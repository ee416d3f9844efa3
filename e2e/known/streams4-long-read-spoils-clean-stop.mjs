// D18, D20, O14, S15: at a clean stop, streams with stored SQL go on, open transactions get a second, and no single request fails.
// Trigger: SIGTERM to the leader while ANOTHER account runs one SELECT of about 10 s in the same shard, on a stream that stays open.
// In the control that account closes its stream in the same request.
import { CONTROL, repro, sleep, until, up } from "./lib/cluster.mjs";
import { tally } from "./lib/record-streams.mjs";
import { stream } from "./lib/streams-hrana.mjs";
await repro(async () => {
  const c = up(["--sites", 3]);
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
  const use = { type: "execute", stmt: { sql_id: 1 } };
  const batons = [];
  for (let i = 0; i < 10; i++)
    batons.push(
      (
        await b.pipeline(
          "shop",
          { requests: [{ type: "store_sql", sql_id: 1, sql: "SELECT count(*) FROM t" }, use] },
          edge,
        )
      ).json.baton,
    );
  let stop = false;
  const transactions = [],
    scripts = [];
  const loop = async (one) => {
    while (!stop) await one();
  };
  const load = [
    loop(async () => {
      // Transactions of 100 ms.
      const s = stream(b, "shop", edge),
        got = await s.run("BEGIN IMMEDIATE", "INSERT INTO t VALUES (0)");
      await sleep(100);
      got.push(...(await s.finish("COMMIT")));
      transactions.push(got.find((it) => it.code)?.code ?? "committed");
    }),
    loop(async () => {
      // Single requests: what executeMultiple() sends.
      const id = scripts.length + 1;
      const res = await b.pipeline(
        "shop",
        {
          requests: [
            { type: "sequence", sql: `INSERT INTO t VALUES (${id});`.repeat(20) },
            { type: "close" },
          ],
        },
        edge,
      );
      scripts.push(res.json?.results?.[0].type === "ok" ? "ok" : `${res.status} ${res.json?.code}`);
    }),
  ];
  await sleep(2000);
  const sql =
    "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 100000000) SELECT count(*) FROM s";
  // A WebSocket's queries and those of @tursodatabase/serverless leave their stream open.
  const report = a.pipeline(
    "reports",
    { requests: [{ type: "execute", stmt: { sql } }, ...(CONTROL ? [{ type: "close" }] : [])] },
    edge,
  );
  await sleep(300);
  const began = Date.now();
  await c.kill(host, "SIGTERM");
  const took = Date.now() - began;
  await sleep(1500);
  stop = true;
  await Promise.all(load);
  const streams = [];
  for (const baton of batons) {
    const res = await b.pipeline("shop", { baton, requests: [use] }, edge);
    streams.push(res.ok ? res.json.results[0].type : res.json.code);
  }
  return [
    streams.every((it) => it === "ok") &&
      transactions.every((it) => it === "committed") &&
      scripts.every((it) => it === "ok"),
    `the stop took ${took} ms; the neighbour's streams: ${tally(streams)}; transactions: ${tally(transactions)}; scripts: ${tally(scripts)}; the read: ${(await report).status}`,
  ];
});
