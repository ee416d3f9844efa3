// Expected: a replica that has never pulled loses no rename, pushes nothing to the next database
// of a name, and can upsert its own row. With --control, it pulls after each push.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

const passes = (work) =>
  work.then(
    () => true,
    () => false,
  );

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const cases = {
    async rename(db) {
      const renames = db.exec("ALTER TABLE notes RENAME body TO title").then(() => db.push());
      return (
        !(await passes(renames)) || !(await org.sql("rename", "SELECT title FROM notes")).error
      );
    },
    async name(db) {
      await org.manage("DELETE", "/databases/name");
      await org.create("name");
      await passes(db.push());
      return !(await org.must("name", "SELECT 1 FROM sqlite_schema WHERE name = 'notes'")).length;
    },
    async upsert(db) {
      await db.exec("INSERT INTO notes VALUES (1, '') ON CONFLICT DO UPDATE SET body = 'b'");
      return passes(db.push());
    },
  };
  const wrong = [];
  for (const [name, holds] of Object.entries(cases)) {
    await org.create(name);
    let url = null;
    const db = await connect({ path: `${work}/${name}.db`, url: () => url, authToken: org.jwt });
    await db.exec(
      "CREATE TABLE notes (id INTEGER PRIMARY KEY, body); INSERT INTO notes VALUES (1, 'a')",
    );
    url = org.url(name);
    await db.push();
    if (CONTROL) await db.pull();
    if (!(await holds(db))) wrong.push(name);
  }
  return [!wrong.length, `these went wrong: ${wrong.join(", ") || "none"}`];
});
