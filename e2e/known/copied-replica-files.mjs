// Expected: two copies of one libSQL replica's files both become the database that has taken its name.
// With --control, the second replica has a first sync of its own.
import { createClient } from "@libsql/client";
import { cpSync, mkdirSync, readFileSync } from "node:fs";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";
await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const sync = async (replica) => {
    mkdirSync(`${work}/${replica}`, { recursive: true });
    const url = `file:${work}/${replica}/local.db`;
    const db = createClient({ url, syncUrl: org.url("app"), authToken: org.jwt });
    await db.sync();
    const { rows } = await db.execute("SELECT max(age) FROM notes");
    db.close();
    return rows[0][0];
  };
  // This file is all that the client's next request is made from.
  const placeOf = (replica) => readFileSync(`${work}/${replica}/local.db-info`, "utf8");
  const create = async () => {
    await org.create("app");
    await org.must("app", "CREATE TABLE notes (age)");
  };
  const write = (age) => org.must("app", `REPLACE INTO notes (rowid, age) VALUES (1, '${age}')`);

  await create();
  await sync("behind");
  await write("old");
  await sync("behind");
  if (CONTROL) await sync("ahead");
  else cpSync(`${work}/behind`, `${work}/ahead`, { recursive: true });
  // At two frames each, these take it to the very place to which a forgotten replica is sent on.
  for (let count = 0; count < 129; count++) {
    await write(`old ${count}`);
    await sync("ahead");
  }
  await org.manage("DELETE", "/databases/app");
  await create();
  await write("new");
  const behind = await sync("behind");
  const requests = placeOf("behind") === placeOf("ahead") ? "the same" : "different";
  const ahead = await sync("ahead");
  return [
    behind === "new" && ahead === "new",
    `they have the ${behind} rows and the ${ahead} rows, and their requests were ${requests}`,
  ];
});
