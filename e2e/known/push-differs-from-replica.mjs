// Expected: a push of @tursodatabase/sync is refused, or gives the server what the replica has.
// With --control, the replica makes each change in another way.
import { CONTROL, repro, up } from "./lib/cluster.mjs";
import { push } from "./lib/push.mjs";

const SETUP = `
  CREATE TABLE carts (id INTEGER PRIMARY KEY, owner); INSERT INTO carts VALUES (1, 'ann');
  CREATE TABLE items (id TEXT PRIMARY KEY, cart REFERENCES carts ON DELETE CASCADE);
  INSERT INTO items VALUES ('x', 1);
  CREATE TABLE tags (id TEXT PRIMARY KEY, n); INSERT INTO tags VALUES ('a', 1), ('b', 2);
  CREATE TABLE notes (id TEXT PRIMARY KEY, body, edits); INSERT INTO notes VALUES ('n', '', 0);
  CREATE TRIGGER t AFTER UPDATE ON notes WHEN new.edits = old.edits
  BEGIN UPDATE notes SET edits = new.edits + 1 WHERE id = new.id; END`;

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const wrong = [];
  for (const [name, query, trigger, control] of [
    [
      "key-and-value",
      "SELECT count(*) FROM tags",
      "UPDATE OR REPLACE tags SET id = 'b', n = 3 WHERE id = 'a'",
      "UPDATE OR REPLACE tags SET id = 'b' WHERE id = 'a'",
    ],
    [
      "rowid-and-value",
      "SELECT count(*) FROM items",
      "INSERT INTO carts VALUES (1, '') ON CONFLICT DO UPDATE SET id = 5, owner = 'bob'",
      "INSERT INTO carts VALUES (1, '') ON CONFLICT DO UPDATE SET id = 5",
    ],
    [
      "saved-stamp",
      "SELECT edits FROM notes",
      "UPDATE notes SET body = 'b', edits = 0",
      "UPDATE notes SET body = 'b', edits = 1",
    ],
  ]) {
    const { refused, same } = await push(org, name, SETUP, CONTROL ? control : trigger, query);
    if (!refused && !same) wrong.push(name);
  }
  return [!wrong.length, `these differ in silence: ${wrong.join(", ") || "none"}`];
});
