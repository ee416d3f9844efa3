// Expected: @tursodatabase/sync reads a plain table beside auto_vacuum or a generated column.
// With --control, it has neither.
import { connect } from "@tursodatabase/sync";
import { join } from "node:path";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const app = await up(["--sites", 1]).account("app");
  const failed = [];
  for (const [name, trigger, control] of [
    ["vacuum", "PRAGMA auto_vacuum = FULL", "PRAGMA auto_vacuum = NONE"],
    ["generated", "CREATE TABLE g(a, b AS (a + 1) STORED)", "CREATE TABLE g(a, b)"],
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
