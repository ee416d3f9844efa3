// Expected: a libSQL replica reads an index of a real as text, and a schema with 1_000 in it.
// With --control, it has neither.
import { createClient } from "@libsql/client";
import { join } from "node:path";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const app = await up(["--sites", 1]).account("app");
  async function count(name, sql, query) {
    await app.create(name);
    await app.pipeline(name, { requests: [{ type: "sequence", sql }, { type: "close" }] });
    if ((await app.sql(name, query)).rows[0][0] !== "1")
      throw new Error("the server does not give 1");
    try {
      const db = createClient({
        url: `file:${join(work, name)}.db`,
        syncUrl: app.url(name),
        authToken: app.jwt,
      });
      await db.sync();
      return (await db.execute(query)).rows[0][0];
    } catch (e) {
      return e.message;
    }
  }
  const indexed = await count(
    "indexed",
    `CREATE TABLE t(price); INSERT INTO t VALUES (3 * 1.1); ${CONTROL ? "" : "CREATE INDEX i ON t(CAST(price AS TEXT))"}`,
    "SELECT count(*) FROM t WHERE CAST(price AS TEXT) = CAST(3 * 1.1 AS TEXT)",
  );
  const syntax = await count(
    "syntax",
    `CREATE TABLE t AS SELECT 1 x; CREATE TABLE other(n DEFAULT ${CONTROL ? "1000" : "1_000"})`,
    "SELECT count(*) FROM t",
  );
  return [
    indexed === 1 && syntax === 1,
    `the server counts 1 row in each; the replica gives ${indexed} for the real's text, and beside the number: ${syntax}`,
  ];
});
