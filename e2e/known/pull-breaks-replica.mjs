// Expected: a replica can still be read after a pull, though one of its unsent rows is in conflict.
// With --control, there is no conflict.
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
  await db.exec("INSERT INTO notes VALUES (1, 'same'), (2, 'other')");
  if (!CONTROL) await org.must("app", "INSERT INTO notes VALUES (3, 'same')");
  await db.push().catch(() => {});
  await db.pull().catch(() => {});
  const error = await db.exec("SELECT * FROM notes").then(
    () => "",
    (e) => e.message,
  );
  return [!error, `a local read got ${error || "its rows"}`];
});
