// Expected: a transaction that is run again under the same keys, and commits, has shown true rowids.
// With --control, it is run once.
import { CONTROL, repro, up } from "./lib/cluster.mjs";
await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE notes (id INTEGER PRIMARY KEY)");
  const send = async (key, baton, ...texts) => {
    const requests = texts.map((sql) => ({ type: "execute", stmt: { sql } }));
    const headers = { "Idempotency-Key": key };
    return org.pipeline("app", { baton, requests }, undefined, { headers });
  };
  const run = async () => {
    const { json } = await send("insert", null, "BEGIN", "INSERT INTO notes DEFAULT VALUES");
    const { ok } = await send("commit", json.baton, "COMMIT");
    return ok ? json.results[1].response.result.last_insert_rowid : "none";
  };
  if (!CONTROL) await run();
  const shown = await run();
  return [["1", "none"].includes(shown), `it showed the rowid ${shown}, and the row has 1`];
});
