// Expected: Knex's next write is kept after a deferred foreign key has failed its COMMIT.
// With --control, the transaction checks its keys before it ends.
import client from "@libsql/knex-libsql";
import knex from "knex";
import { CONTROL, repro, up } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE users (id INTEGER PRIMARY KEY)");
  await org.must(
    "app",
    "CREATE TABLE posts (author REFERENCES users DEFERRABLE INITIALLY DEFERRED)",
  );
  const connection = { filename: `${org.url("app")}?authToken=${org.jwt}` };
  const db = knex({ client, connection, useNullAsDefault: true });
  const failure = await db
    .transaction(async (tx) => {
      await tx("posts").insert({ author: 1 });
      if (CONTROL && (await tx.raw("PRAGMA foreign_key_check")).length) throw new Error("orphan");
    })
    .catch((error) => error.message);
  await db("users").insert({ id: 2 });
  const [[kept]] = await org.must("app", "SELECT count(*) FROM users");
  return [kept === "1", `after "${failure}" a write succeeded, and the server has ${kept}`];
});
