// Expected: a refused upsert of @tursodatabase/sync arrives once the app adds the transform that the
// refusal advises. Trigger: the replica has pulled another change meanwhile. The control has not.
import { rejects } from "node:assert/strict";
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

let rewrites = false;
const transform = ({ tableName, id, before, after }) =>
  rewrites && tableName === "carts" && before && after
    ? {
        operation: "rewrite",
        stmt: { sql: "UPDATE carts SET owner = ? WHERE id = ?", values: [after.owner, id] },
      }
    : null;

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE carts (id INTEGER PRIMARY KEY, owner)");
  await org.must(
    "app",
    "CREATE TABLE items (id TEXT PRIMARY KEY, cart REFERENCES carts ON DELETE CASCADE)",
  );
  await org.must("app", "INSERT INTO carts VALUES (1, 'ann')");

  const db = await connect({
    path: `${work}/app.db`,
    url: org.url("app"),
    authToken: org.jwt,
    transform,
  });
  await db.exec("INSERT INTO carts VALUES (1, '') ON CONFLICT DO UPDATE SET owner = 'bob'");
  await org.must("app", "INSERT INTO items VALUES ('x', 1)");
  await rejects(db.push(), /transform/);
  if (!CONTROL) await db.pull();
  rewrites = true;
  const outcome = await db.push().then(
    () => "no error",
    (error) => error.message.replace(/.*message: /, ""),
  );
  const rows = await org.must("app", "SELECT owner FROM carts JOIN items ON cart = carts.id");
  return [`${rows}` === "bob", `bob was pushed, and the server has ${rows}: ${outcome}`];
});
