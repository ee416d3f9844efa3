// Expected: a libSQL replica's PRAGMA FOREIGN_KEYS=OFF holds for its next write, or throws.
// With --control, the name is in lower case, and so the client sends it.
import { createClient } from "@libsql/client";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE parent (id INTEGER PRIMARY KEY)");
  await org.must("app", "CREATE TABLE child (parent REFERENCES parent ON DELETE CASCADE)");
  await org.must("app", "INSERT INTO parent VALUES (1)");
  await org.must("app", "INSERT INTO child VALUES (1)");
  const db = createClient({ url: `file:${work}/app`, syncUrl: org.url("app"), authToken: org.jwt });
  try {
    await db.execute(`PRAGMA ${CONTROL ? "foreign_keys" : "FOREIGN_KEYS"}=OFF`);
    await db.execute("REPLACE INTO parent VALUES (1)");
  } catch {
    // A refusal loses nothing.
  }
  const { rows } = await org.sql("app", "SELECT parent FROM child");
  return [rows.length === 1, `${rows.length} of 1 children are left`];
});
