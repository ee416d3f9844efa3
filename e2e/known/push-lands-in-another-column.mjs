// Expected: a replica's unpushed update of a last column does not land in the next to take that place.
// With --control, it pushes first.
import { connect } from "@tursodatabase/sync";
import { join } from "node:path";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const app = await up(["--sites", 1]).account("app");
  await app.create("db");
  const replica = (name) =>
    connect({ path: join(work, name), url: app.url("db"), authToken: app.jwt });
  await app.sql("db", "CREATE TABLE users(id INTEGER PRIMARY KEY, nickname)");
  await app.sql("db", "INSERT INTO users VALUES (1, 'al')");
  const db = await replica("a.db");
  await db.exec("UPDATE users SET nickname = 'boss' WHERE id = 1");
  if (CONTROL) await db.push();
  await app.sql("db", "ALTER TABLE users DROP COLUMN nickname");
  await app.sql("db", "ALTER TABLE users ADD COLUMN role");
  await db
    .pull()
    .then(() => db.push())
    .catch(() => {});
  const [[bosses]] = await app.must("db", "SELECT count(role) FROM users");
  return [bosses === "0", `after SET nickname = 'boss', ${bosses} users have a role`];
});
