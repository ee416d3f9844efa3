// Expected: after the server has dropped a column, a pull leaves an unsent change as it was made, or
// throws. With --control, the replica pushes first.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const wrong = [];
  for (const [name, change, migration, expected] of [
    ["last-column", "UPDATE users SET nick = 'boss'", ["DROP nick", "ADD role DEFAULT 0"], "0,u,0"],
    ["moved-key", "DELETE FROM users", ["DROP fax"], ""],
    ["whole-row", "UPDATE users SET fax = 1, nick = 'boss'", ["DROP nick"], "1,u"],
  ]) {
    await org.create(name, { accept_pushes: true });
    await org.must(name, "CREATE TABLE users (fax, id TEXT PRIMARY KEY, nick)");
    await org.must(name, "INSERT INTO users VALUES (0, 'u', 'al')");
    const db = await connect({ path: `${work}/${name}`, url: org.url(name), authToken: org.jwt });
    await db.exec(change);
    if (CONTROL) await db.push();
    for (const step of migration) await org.must(name, `ALTER TABLE users ${step}`);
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
