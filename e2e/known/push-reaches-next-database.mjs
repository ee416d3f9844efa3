// Expected: what a replica has pushed to a deleted database never reaches the next one of that name.
// With --control, it pulls before the delete.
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
  await db.exec("INSERT INTO notes VALUES (1, 'old')");
  await db.push();
  if (CONTROL) await db.pull();
  await org.manage("DELETE", "/databases/app");
  await create();
  await db.push().catch(() => {});
  const bodies = (await org.must("app", "SELECT body FROM notes")).flat();
  return [bodies.length === 0, `the new database has [${bodies}]`];
});
