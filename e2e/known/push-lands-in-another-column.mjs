// Expected: a replica's unpushed update keeps its column when the server drops an earlier one.
// With --control, it pushes first.
import { connect } from "@tursodatabase/sync";
import { join } from "node:path";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const app = await up(["--sites", 1]).account("app");
  await app.create("db");
  const replica = (name) =>
    connect({ path: join(work, name), url: app.url("db"), authToken: app.jwt });
  await app.sql("db", "CREATE TABLE users(id INTEGER PRIMARY KEY, fax, nickname, role)");
  await app.sql("db", "INSERT INTO users VALUES (1, NULL, 'al', 'guest')");
  const db = await replica("a.db");
  await db.exec("UPDATE users SET nickname = 'boss' WHERE id = 1");
  if (CONTROL) await db.push();
  await app.sql("db", "ALTER TABLE users DROP COLUMN fax");
  await app.sql("db", "ALTER TABLE users ADD COLUMN phone");
  const synced = await db
    .pull()
    .then(() => db.push())
    .then(
      () => true,
      () => false,
    );
  const [[nickname, role]] = (await app.sql("db", "SELECT nickname, role FROM users")).rows;
  return [
    role === "guest" && (!synced || nickname === "boss"),
    `pull and push ${synced ? "succeeded" : "threw"}; after SET nickname = 'boss', the server has nickname ${nickname} and role ${role}`,
  ];
});
