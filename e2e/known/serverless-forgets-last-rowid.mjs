// Expected: after a request that got 400, @tursodatabase/serverless still sees its connection's last rowid, or is refused.
// With --control, that request is left out.
import { connect } from "@tursodatabase/serverless";
import { CONTROL, repro, up } from "./lib/cluster.mjs";
await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE posts (id INTEGER PRIMARY KEY)");
  await org.must("app", "CREATE TABLE tags (post)");
  const db = connect({ url: org.url("app"), authToken: org.jwt });
  const send = (sql) =>
    db.run(sql).then(
      () => "ok",
      (e) => e.code ?? e.message,
    );
  await db.run("INSERT INTO posts VALUES (7)");
  if (!CONTROL) await send("SELECT '\ud83d'");
  const outcome = await send("INSERT INTO tags VALUES (last_insert_rowid())");
  const posts = (await org.must("app", "SELECT post FROM tags")).flat();
  return [posts.every((post) => post === "7"), `the insert got ${outcome}, and stored ${posts}`];
});
