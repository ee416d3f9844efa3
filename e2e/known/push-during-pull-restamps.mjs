// Expected: an update under a trigger that stamps its row is applied once, though it is pushed
// while a pull's answer is on its way. With --control, the push comes first.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE notes (id TEXT PRIMARY KEY, body, stamp)");
  await org.must("app", "INSERT INTO notes (id) VALUES ('a')");
  await org.must(
    "app",
    `CREATE TRIGGER t AFTER UPDATE OF body ON notes
     BEGIN UPDATE notes SET stamp = random() WHERE id = NEW.id; END`,
  );
  let pulls = 0;
  const db = await connect({
    path: `${work}/local.db`,
    url: org.url("app"),
    authToken: org.jwt,
    fetch: async (url, request) => {
      const answer = await fetch(url, request);
      if (String(url).endsWith("pull-updates") && ++pulls === 2) await db.push();
      return answer;
    },
  });
  await org.must("app", "INSERT INTO notes (id) VALUES ('b')");
  await db.exec("UPDATE notes SET body = 'mine'");
  if (CONTROL) await db.push();
  await db.pull();
  await org.must("app", "UPDATE notes SET body = 'later'");
  await db.push();
  const [[body]] = await org.must("app", "SELECT body FROM notes WHERE id = 'a'");
  return [body === "later", `the server has ${body}`];
});
