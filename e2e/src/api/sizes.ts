import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { assertError } from "../support/http.js";
import { cluster } from "./cluster.js";

const MIB = 1 << 20;

/** Each error must name its limit, in one of the ways to write it. */
const names = (mebibytes: number) =>
  new RegExp(`${mebibytes} MiB|${mebibytes * MIB}|${(mebibytes * MIB).toLocaleString("en")}`);

const rows = (count: number) =>
  `WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT ${count})`;

describe("the default limit", () => {
  it("on a statement is 1 MiB", async () => {
    const stream = (await cluster.newDatabase()).stream();
    const sql = (bytes: number) => `SELECT length('${"x".repeat(bytes - 17)}')`;
    assert.deepEqual(await stream.run(sql(MIB)), [String(MIB - 17)]);
    assert.match((await stream.failure(sql(MIB + 1))).message, names(1));
  });

  it("on a request is 16 MiB", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const args = [{ type: "text", value: "x".repeat(MIB) }];
    const insert = { type: "execute", stmt: { sql: "INSERT INTO t VALUES (length(?))", args } };
    assertError(await database.stream().post(Array<object>(16).fill(insert)), 413, names(16));
    assert.equal((await database.stream().post(Array<object>(15).fill(insert))).status, 200);
    assert.deepEqual(await database.column("SELECT count(*) FROM t"), [15]);
  });

  it("on a value or a row is 8 MiB", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x, y)");
    const stream = database.stream();
    const insert = (x: number, y: number) =>
      `INSERT INTO t VALUES (randomblob(${x}), randomblob(${y}))`;
    assert.match((await stream.failure(insert(8 * MIB + 1, 1))).message, names(8));
    assert.match((await stream.failure(insert(5 * MIB, 5 * MIB))).message, names(8));
    await stream.run(insert(8 * MIB - 100, 1));
    assert.deepEqual(await database.column("SELECT length(x) FROM t", 1), [8 * MIB - 100]);
  });

  it("on an answer is 32 MiB", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const text = `printf('%.*c', ${MIB}, 'x')`;
    assert.equal((await database.column(`${rows(30)} SELECT ${text} FROM n`, 1)).length, 30);
    const tooLong = `${rows(33)} INSERT INTO t SELECT i FROM n RETURNING ${text}`;
    assert.match((await database.stream().failure(tooLong)).message, names(32));
    assert.deepEqual(await database.column("SELECT x FROM t"), []);
  });

  it("on parameters is 32,766", async () => {
    const database = await cluster.newDatabase();
    const sql = (count: number) => `SELECT 1 IN (${Array<string>(count).fill("?").join()})`;
    assert.deepEqual(await database.column(sql(32_766), 0, Array<number>(32_766).fill(1)), [1]);
    await assert.rejects(database.column(sql(32_767), 0, Array<number>(32_767).fill(1)), /32,?766/);
  });

  it("on columns is 2,000", async () => {
    const database = await cluster.newDatabase();
    const sql = (count: number) =>
      `CREATE TABLE t (${Array.from({ length: count }, (_, i) => `c${i}`).join()})`;
    await assert.rejects(database.column(sql(2_001)), /2,?000/);
    await database.column(sql(2_000));
  });
});
