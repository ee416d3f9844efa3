// Expected: a push of @tursodatabase/sync arrives if it would give the server what the replica has.
// With --control, the replica makes each change in another way.
import { CONTROL, repro, up } from "./lib/cluster.mjs";
import { push } from "./lib/push.mjs";

const SETUP = `
  CREATE TABLE carts (id INTEGER PRIMARY KEY, owner); INSERT INTO carts VALUES (1, 'ann'), (2, 'cy');
  CREATE TABLE items (id TEXT PRIMARY KEY, cart REFERENCES carts ON DELETE CASCADE);
  INSERT INTO items VALUES ('x', 1)`;

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  const wrong = [];
  for (const [name, query, trigger, control] of [
    [
      "put-back",
      "SELECT count(*) FROM items",
      "PRAGMA foreign_keys = ON; BEGIN; DELETE FROM carts; INSERT INTO carts VALUES (1, 'bob'); COMMIT",
      "PRAGMA foreign_keys = ON; BEGIN; DELETE FROM carts; INSERT INTO carts VALUES (3, 'bob'); COMMIT",
    ],
  ]) {
    const { refused, same } = await push(org, name, SETUP, CONTROL ? control : trigger, query);
    if (refused || !same) wrong.push(name);
  }
  return [!wrong.length, `these did not arrive: ${wrong.join(", ") || "none"}`];
});
