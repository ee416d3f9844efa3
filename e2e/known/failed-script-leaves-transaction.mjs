// Expected: a write of @tursodatabase/serverless/compat commits, though a script failed before it.
// With --control, the client is @libsql/client.
import { CONTROL, repro, sleep, up } from "./lib/cluster.mjs";

await repro(async () => {
  const { createClient } = await import(
    CONTROL ? "@libsql/client" : "@tursodatabase/serverless/compat"
  );
  const app = await up(["--sites", 1]).account("app");
  await app.create("db");
  await app.sql("db", "CREATE TABLE t(x UNIQUE)");
  const db = createClient({
    url: CONTROL ? app.url("db") : app.url("db").slice(0, -1),
    authToken: app.jwt,
  });
  await db.executeMultiple("BEGIN; INSERT INTO t VALUES (1), (1); COMMIT").catch(() => {});
  await db.execute("INSERT INTO t VALUES (2)");
  db.close();
  await sleep(500);
  const kept = (await app.sql("db", "SELECT count(*) FROM t WHERE x = 2")).rows[0][0];
  return [kept === "1", `a later execute() succeeded, and the server has ${kept} of its 1 row`];
});
