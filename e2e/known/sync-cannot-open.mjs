// Expected: @tursodatabase/sync reads a plain table beside a stored column or a vector index.
// With --control, it has neither.
import { connect } from "@tursodatabase/sync";
import { join } from "node:path";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const app = await up(["--sites", 1]).account("app");
  const failed = [];
  for (const [name, trigger, control] of [
    [
      "vector",
      "CREATE TABLE v(e F32_BLOB(2)); CREATE INDEX near ON v(libsql_vector_idx(e))",
      "CREATE TABLE v(e F32_BLOB(2))",
    ],
    ["stored", "CREATE TABLE g(a, b AS (a + 1) STORED)", "CREATE TABLE g(a, b)"],
  ]) {
    await app.create(name);
    await app.pipeline(name, {
      requests: [
        {
          type: "sequence",
          sql: `${CONTROL ? control : trigger}; CREATE TABLE t(x); INSERT INTO t VALUES (1)`,
        },
        { type: "close" },
      ],
    });
    try {
      const db = await connect({
        path: join(work, `${name}.db`),
        url: app.url(name),
        authToken: app.jwt,
        experimental: ["generated_columns", "index_method"],
      });
      await (await db.prepare("SELECT * FROM t")).all();
    } catch (e) {
      failed.push(`${name} (${e.message.split(": ").at(-1)})`);
    }
  }
  return [
    !failed.length,
    `databases whose plain table cannot be read: ${failed.join(", ") || "none"}`,
  ];
});
