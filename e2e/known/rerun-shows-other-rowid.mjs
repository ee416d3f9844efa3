// Expected: a transaction that is run again with a key on its COMMIT, and commits, has shown true rowids.
// With --control, its INSERT has a key too.
import { CONTROL, repro, up } from "./lib/cluster.mjs";
await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE notes (id INTEGER PRIMARY KEY)");
  const send = async (key, baton, ...texts) => {
    const requests = texts.map((sql) => ({ type: "execute", stmt: { sql } }));
    const headers = key ? { "Idempotency-Key": key } : {};
    return org.pipeline("app", { baton, requests }, undefined, { headers });
  };
  const run = async () => {
    const { json } = await send(
      CONTROL && "insert",
      null,
      "BEGIN",
      "INSERT INTO notes DEFAULT VALUES",
    );
    const { ok } = await send("commit", json.baton, "COMMIT");
    return ok ? json.results[1].response.result.last_insert_rowid : "none";
  };
  await run();
  const shown = await run();
  return [["1", "none"].includes(shown), `it showed the rowid ${shown}, and the row has 1`];
});
