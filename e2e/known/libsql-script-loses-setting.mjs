// Expected: libSQL keeps the foreign_keys that a script has set, or is refused.
// With --control, it calls the edge by the edge's own address.
import Database from "libsql";
import { CONTROL, repro, up } from "./lib/cluster.mjs";

await repro(async () => {
  const app = await up(["--sites", 1]).account("app");
  await app.create("db");
  // Another spelling of that address stands for a proxy's name.
  const url = CONTROL ? app.url("db") : app.url("db").replace("127.0.0.1", "127.1");
  const db = new Database(url, { authToken: app.jwt });
  db.exec(`CREATE TABLE parent (id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1);
    CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE); INSERT INTO child VALUES (1)`);
  try {
    db.exec("PRAGMA foreign_keys = OFF; CREATE TABLE next AS SELECT * FROM parent");
    db.exec("DELETE FROM parent");
  } catch (error) {
    if (!error.message.includes("foreign_keys")) throw error;
  }
  const [[left]] = await app.must("db", "SELECT count(*) FROM child");
  return [left === "1", `${left} of 1 child is left`];
});
