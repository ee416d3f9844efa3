// Expected: a column that a replica renames reaches the server, or its push fails.
// With --control, it adds the column.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";
await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const create = async () => {
    await org.create("app");
    await org.must("app", "CREATE TABLE notes (id INTEGER PRIMARY KEY, body UNIQUE)");
  };
  await create();
  const db = await connect({ path: `${work}/local.db`, url: org.url("app"), authToken: org.jwt });
  await db.exec(`ALTER TABLE notes ${CONTROL ? "ADD COLUMN" : "RENAME COLUMN body TO"} title`);
  const pushed = await db.push().then(
    () => true,
    () => false,
  );
  const arrived = !(await org.sql("app", "SELECT title FROM notes")).error;
  return [
    pushed === arrived,
    `the push succeeded: ${pushed}; the server has the column: ${arrived}`,
  ];
});
