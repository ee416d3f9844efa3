import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { join } from "node:path";
import { it } from "node:test";
import { Cluster } from "./support/cluster.js";
import { lossyProxy } from "./support/lossy-proxy.js";

const cluster = await Cluster.start("libsql-proxy", ["--sites", "1"]);

it("a libSQL replica stays behind a proxy that names the edge as the host", async (test) => {
  const database = await cluster.newDatabase(`
    CREATE TABLE notes (id INTEGER PRIMARY KEY); INSERT INTO notes VALUES (1);
    CREATE TABLE tags (note REFERENCES notes ON DELETE CASCADE); INSERT INTO tags VALUES (1)`);
  const client = createClient({
    url: `file:${join(cluster.dir, "replica.db")}`,
    syncUrl: await lossyProxy(test, database.url(), ["12345"], { namesUpstream: true }),
    authToken: database.token,
  });
  await assert.rejects(client.migrate(["DELETE FROM notes"]), /public_url/);
  assert.deepEqual(await database.column("SELECT note FROM tags"), [1]);
  // Only the proxy loses this answer.
  await assert.rejects(client.execute("INSERT INTO notes VALUES (12345)"));
  await assert.rejects(client.execute("PRAGMA foreign_keys = OFF"), /public_url/);
});
