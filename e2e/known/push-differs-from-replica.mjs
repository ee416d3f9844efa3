// Expected: a push of @tursodatabase/sync is refused, or gives the server what the replica has.
// With --control, the replica makes each change in another way.
import { CONTROL, repro, up } from "./lib/cluster.mjs";
import { push } from "./lib/push.mjs";

const SETUP = `
  CREATE TABLE notes (id TEXT PRIMARY KEY, body, edits); INSERT INTO notes VALUES ('n', '', 0);
  CREATE TRIGGER t AFTER UPDATE ON notes WHEN new.edits = old.edits
  BEGIN UPDATE notes SET edits = new.edits + 1 WHERE id = new.id; END`;
const NEW_TABLE =
  "CREATE TABLE tags (id TEXT PRIMARY KEY, n); INSERT INTO tags VALUES ('a', 1), ('b', 2)";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const wrong = [];
  for (const [name, query, trigger, control] of [
    [
      "key-in-new-table",
      "SELECT count(*) FROM tags",
      `${NEW_TABLE}; UPDATE OR REPLACE tags SET id = 'b', n = 3 WHERE id = 'a'`,
      `${NEW_TABLE}; UPDATE tags SET n = 3 WHERE id = 'a'`,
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
