// Expected: a replica's change of a row that the server has deleted reaches no other row.
// With --control, the table has AUTOINCREMENT, so that no id is used again.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const wrong = [];
  for (const [name, change] of [
    ["update", "UPDATE people SET visits = 1 WHERE name = 'bob'"],
    ["upsert", "INSERT INTO people (name) VALUES ('bob') ON CONFLICT DO UPDATE SET visits = 1"],
    ["delete", "DELETE FROM people WHERE name = 'bob'"],
  ]) {
    await org.create(name);
    const key = `INTEGER PRIMARY KEY ${CONTROL ? "AUTOINCREMENT" : ""}`;
    await org.must(name, `CREATE TABLE people (id ${key}, name UNIQUE, visits DEFAULT 0)`);
    await org.must(name, "INSERT INTO people (name) VALUES ('bob')");
    const db = await connect({
      path: `${work}/${name}.db`,
      url: org.url(name),
      authToken: org.jwt,
    });
    await org.must(name, "DELETE FROM people");
    await org.must(name, "INSERT INTO people (name) VALUES ('zoe')");
    await db.exec(change);
    await db.push().catch(() => {});
    const kept = await org.must(name, "SELECT 1 FROM people WHERE name = 'zoe' AND visits = 0");
    if (!kept.length) wrong.push(name);
  }
  return [!wrong.length, `these reached another row: ${wrong.join(", ") || "none"}`];
});
