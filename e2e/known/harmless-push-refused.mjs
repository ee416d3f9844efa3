// Expected: a push of @tursodatabase/sync arrives if it would give the server what the replica has.
// With --control, the replica makes each change in another way.
import { CONTROL, repro, up } from "./lib/cluster.mjs";
import { push } from "./lib/push.mjs";

const SETUP = `
  CREATE TABLE carts (id INTEGER PRIMARY KEY, owner); INSERT INTO carts VALUES (1, 'ann'), (2, 'cy');
  CREATE TABLE tags (id TEXT PRIMARY KEY, n); INSERT INTO tags VALUES ('a', 1), ('b', 2);
  CREATE TABLE notes (id TEXT PRIMARY KEY, body, edits); INSERT INTO notes VALUES ('n', '', 0);
  CREATE TRIGGER t AFTER DELETE ON tags BEGIN UPDATE notes SET edits = 1; END`;

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const wrong = [];
  for (const [name, query, trigger, control] of [
    [
      "upserts",
      "SELECT owner FROM carts",
      "INSERT INTO carts VALUES (1, ''), (2, '') ON CONFLICT DO UPDATE SET owner = 'bob'",
      "UPDATE carts SET owner = 'bob'",
    ],
    [
      "put-back",
      "SELECT sum(n) FROM tags",
      "BEGIN; DELETE FROM tags; INSERT INTO tags VALUES ('a', 7); COMMIT",
      "BEGIN; DELETE FROM tags; INSERT INTO tags VALUES ('c', 7); COMMIT",
    ],
  ]) {
    const { refused, same } = await push(org, name, SETUP, CONTROL ? control : trigger, query);
    if (refused || !same) wrong.push(name);
  }
  return [!wrong.length, `these did not arrive: ${wrong.join(", ") || "none"}`];
});
