// Expected: a push of @tursodatabase/sync arrives if it would give the server what the replica has.
// With --control, the replica makes each change in another way.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";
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

  await org.create("app");
  const sql = `${SETUP}; CREATE TABLE gifts (id INTEGER PRIMARY KEY, cart REFERENCES carts ON DELETE CASCADE);
    INSERT INTO gifts VALUES (1, 2); DROP TABLE items`;
  await org.pipeline("app", { requests: [{ type: "sequence", sql }, { type: "close" }] });
  for (const [name, change, others, sync] of [
    [
      "cascaded-id",
      `PRAGMA foreign_keys = ON; DELETE FROM carts WHERE id = 2; INSERT INTO gifts VALUES (${CONTROL ? 2 : 1}, 1)`,
      "INSERT INTO carts VALUES (3, 'di')",
      "pull",
    ],
    [
      "unseen-row",
      "INSERT INTO carts VALUES (4, '') ON CONFLICT DO UPDATE SET owner = ''",
      `INSERT INTO carts VALUES (${CONTROL ? 5 : 4}, 'eve')`,
      "push",
    ],
  ]) {
    const db = await connect({
      path: `${work}/${name}.db`,
      url: org.url("app"),
      authToken: org.jwt,
    });
    await db.exec(change);
    await org.must("app", others);
    await db[sync]().catch(() => wrong.push(name));
  }
  return [!wrong.length, `these did not arrive: ${wrong.join(", ") || "none"}`];
});
