// Promise: "accounts take equal turns" of a node's CPU, and "other databases are protected" (reference/limits.md).
// Trigger: 8,800 clients listen to a database, and read all that comes. 200 others commit to it, each time to 30 tables.
// Another organization writes single rows at the same node. --control has the listeners listen to a quiet database.
// It needs a limit of 20,000 open files.
import { readFileSync } from "node:fs";
import { CONTROL, repro, sleep, up } from "../lib/cluster.mjs";
import { get, outcome } from "./lib/listeners.mjs";
import { neighbour } from "./lib/neighbour.mjs";

const LISTENERS = Number(process.env.LISTENERS ?? 8800);
const tables = Array.from({ length: 30 }, (_, i) => `table_${i}`);

await repro(async () => {
  const c = up();
  const [app, other] = [await c.account("app"), await c.account("other")];
  for (const name of ["busy", "quiet"]) await app.create(name);
  const names = ["a", "b", "c", "d", "e", "f"];
  for (const name of names) {
    await other.create(name);
    await other.sql(name, "CREATE TABLE t (x)");
  }
  const commit = (sql) =>
    app.pipeline("busy", {
      requests: [
        ...["BEGIN", ...sql, "COMMIT"].map((it) => ({ type: "execute", stmt: { sql: it } })),
        { type: "close" },
      ],
    });
  await commit(tables.map((name) => `CREATE TABLE ${name} (id INTEGER PRIMARY KEY, x)`));
  for (let open = 0; open < LISTENERS; open += 100) {
    await Promise.all(
      Array.from({ length: 100 }, async () =>
        (await get(`${app.url(CONTROL ? "quiet" : "busy")}changes`, app.jwt)).socket.resume(),
      ),
    );
  }
  let commits = 0;
  for (let i = 0; i < 200; i++)
    neighbour(async () => {
      if ((await commit(tables.map((name) => `REPLACE INTO ${name} VALUES (1, random())`))).ok)
        commits++;
    }, 0);
  const writes = names.map((name, i) =>
    neighbour(async () =>
      outcome(await other.sql(name, "INSERT INTO t VALUES (1)", c.edges[i % 2])),
    ),
  );
  await sleep(30000);
  const ends = await Promise.all(writes.map((stop) => stop()));
  const seen = [...new Set(ends.flatMap((it) => Object.keys(it.seen)))],
    slowestMs = Math.max(...ends.map((it) => it.slowestMs));
  const stalls = [
    ...readFileSync(`${c.dir}/logs/${c.nodes[0].name}.log`, "utf8").matchAll(
      /stood still for (\d+) ms/g,
    ),
  ].map((it) => it[1]);
  return [
    seen.join() === "ok" && slowestMs < 1000,
    `beside ${commits} commits, the other organization's writes got ${JSON.stringify(seen)}, and the slowest took ${slowestMs} ms; the node's loop stood still for [${stalls}] ms`,
  ];
});
