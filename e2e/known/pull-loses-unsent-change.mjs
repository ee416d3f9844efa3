// Expected: after the server has rebuilt a table without a column, in several commits, a pull leaves an
// unsent change as it was made, or throws. With --control, the replica pushes first.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const wrong = [];
  for (const [name, change, columns, expected] of [
    ["last-column", "UPDATE users SET nick = 'boss'", ["fax", "id", "role"], "0,u,0"],
    ["moved-key", "DELETE FROM users", ["id", "nick"], ""],
    ["whole-row", "UPDATE users SET fax = 1, nick = 'boss'", ["fax", "id"], "1,u"],
  ]) {
    await org.create(name, { accept_pushes: true });
    await org.must(name, "CREATE TABLE users (fax, id TEXT PRIMARY KEY, nick)");
    await org.must(name, "INSERT INTO users VALUES (0, 'u', 'al')");
    const db = await connect({ path: `${work}/${name}`, url: org.url(name), authToken: org.jwt });
    await db.exec(change);
    if (CONTROL) await db.push();
    for (const step of [
      `CREATE TABLE next (${columns.join().replace("id", "id TEXT PRIMARY KEY")})`,
      `INSERT INTO next SELECT ${columns.join().replace("role", "0")} FROM users`,
      "DROP TABLE users",
      "ALTER TABLE next RENAME TO users",
    ]) {
      await org.must(name, step);
    }
    try {
      await db.pull();
    } catch {
      continue;
    }
    const rows = await (await db.prepare("SELECT * FROM users")).raw().all();
    if (`${rows}` !== expected) wrong.push(name);
  }
  return [!wrong.length, `these are wrong in silence: ${wrong.join(", ") || "none"}`];
});
