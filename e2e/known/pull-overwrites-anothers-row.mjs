// Expected: a replica's new row does not replace one that has got the same rowid on the server.
// With --control, it does not pull before its push.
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
  await db.exec("INSERT INTO notes (body) VALUES ('mine')");
  await org.must("app", "INSERT INTO notes (body) VALUES ('theirs')");
  if (!CONTROL) await db.pull();
  await db.push().catch(() => {});
  const bodies = (await org.must("app", "SELECT body FROM notes")).flat();
  return [bodies.includes("theirs"), `the server has [${bodies}]`];
});
