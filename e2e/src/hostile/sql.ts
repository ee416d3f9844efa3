import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { eventually, isWaiting, times } from "../support/wait.js";
import { besideNeighbour, cluster, node, REQUEST_MS } from "./cluster.js";

const ENDLESS = "WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n)";
const OUT_OF_TIME = new RegExp(`limit on a request's running time is ${REQUEST_MS} ms`);
const ANY_LIMIT = /limit/;

const RUNAWAYS: [string, string, RegExp][] = [
  ["loops", `${ENDLESS} SELECT count(*) FROM n`, OUT_OF_TIME],
  ["returns rows", `${ENDLESS} SELECT zeroblob(100000) FROM n`, /32 MiB/],
  ["grows one value", `${ENDLESS} SELECT group_concat(hex(zeroblob(10000))) FROM n`, ANY_LIMIT],
  ["sorts", `${ENDLESS} SELECT i, zeroblob(100000) FROM n ORDER BY -i`, ANY_LIMIT],
  ["writes", `CREATE TABLE t AS ${ENDLESS} SELECT zeroblob(1000000) FROM n`, ANY_LIMIT],
  [
    "fills a temporary table",
    `CREATE TEMP TABLE t AS ${ENDLESS} SELECT zeroblob(1000000) FROM n`,
    ANY_LIMIT,
  ],
  [
    "allocates",
    `SELECT ${Array.from({ length: 200 }, (_, i) => `hex(zeroblob(${4_000_000 + i}))`).join()}`,
    /512 MiB on a stream's memory|running time/,
  ],
];

describe("a tenant's SQL is stopped by a limit that the error names, if without end it", () => {
  for (const [name, sql, message] of RUNAWAYS) {
    it(name, async () => {
      const database = await cluster.newDatabase();
      assert.match((await besideNeighbour(() => database.stream().failure(sql))).message, message);
      assert.deepEqual(await database.column("SELECT count(*) FROM sqlite_schema"), [0]);
    });
  }

  it("calls a slow function, where SQLite looks at no clock", async () => {
    const database = await cluster.newDatabase(
      "CREATE TABLE t AS SELECT printf('%.*c', 500000, 'a') AS text, '%' || printf('%.*c', 900, 'a') || 'b' AS pattern",
    );
    // Each call takes most of a second, and none reads a page or allocates.
    const sql = `UPDATE t SET text = ${Array<string>(900).fill("(text LIKE pattern)").join(" + ")}`;
    const { code, message } = await besideNeighbour(() => database.stream().failure(sql));
    assert.equal(code, "SQLITE_INTERRUPT");
    assert.match(message, OUT_OF_TIME);
    await database.column("UPDATE t SET pattern = 'a%'");
    assert.deepEqual(await database.column("SELECT text LIKE pattern FROM t"), [1]);
    await eventually(async () => {
      assert.equal(await node.metric("flotilla_sql_workers_busy"), 0);
    });
  });
});

describe("an account with more endless queries than there are workers", () => {
  it("holds up no other account", async () => {
    const account = await cluster.newAccount();
    const databases = await times(150, (index) => account.create(`app-${index}`));
    const neighbour = await cluster.newDatabase("CREATE TABLE t (x)");
    const endless = databases.map((each) =>
      each.stream().failure(`${ENDLESS} SELECT max(i) FROM n`),
    );
    assert.ok(await isWaiting(Promise.race(endless)));
    await eventually(async () => {
      assert.ok((await node.metric("flotilla_sql_workers_waiting")) >= 16, "they take turns");
    }, REQUEST_MS);
    const answered = neighbour.column("INSERT INTO t VALUES (1) RETURNING 'neighbour'");
    assert.deepEqual(await Promise.race([answered, ...endless]), ["neighbour"]);
    for (const { message } of await Promise.all(endless)) {
      assert.match(message, OUT_OF_TIME);
    }
  });
});

describe("an account that leaves streams open", () => {
  it("loses its own oldest, and no other account's", async () => {
    const patient = (await cluster.newDatabase()).stream();
    await patient.run("CREATE TEMP TABLE t AS SELECT 1");
    const database = await cluster.newDatabase();
    const streams = Array.from({ length: 60 }, () => database.stream());
    for (const stream of streams) {
      await stream.result({ type: "store_sql", sql_id: 1, sql: " ".repeat(8_000_000) });
    }
    assert.equal((await streams[0]?.failure("SELECT 1"))?.code, "STREAM_EXPIRED");
    assert.deepEqual(await patient.run("SELECT * FROM t"), ["1"]);
    await database.account.tryDelete(database.name);
  });
});
