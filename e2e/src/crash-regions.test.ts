import assert from "node:assert/strict";
import { it } from "node:test";
import { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { plantCrashes } from "./support/crashes.js";
import { assertError, ok } from "./support/http.js";
import { eventually } from "./support/wait.js";

await plantCrashes("crash-regions");
const cluster = await Cluster.start("crash-regions", ["--sites", "6", "--regions", "2"]);
await cluster.settled();

it("crashes in two regions put their organization in quarantine in both", async () => {
  const account = await cluster.newAccount();
  const edges = [0, cluster.edges.length - 1];
  const replicas = new Set<string>();
  for (const edge of edges) {
    await account.create(`quiet-${edge}`, "", edge);
    const database = await account.create(`crashing-${edge}`, "", edge);
    (await cluster.locate(database)).replicas.forEach((name) => replicas.add(name));
  }
  assert.equal(replicas.size, 6);
  const token = await account.groupToken();
  const named = (name: string) => new Database(account, name, "", token);

  for (const edge of edges) {
    ok(await named(`quiet-${edge}`).probe(edge));
    const database = named(`crashing-${edge}`);
    const leader = await cluster.leaderOf(database);
    await database.probe(cluster.edgeAt(leader) + 1, "SELECT acosh(2)");
    await eventually(() => {
      assert.ok(!leader.isRunning);
      return Promise.resolve();
    });
    await leader.start();
    await cluster.settled();
  }

  for (const edge of edges) {
    assertError(await named(`quiet-${edge}`).probe(edge), 403, /organization is in quarantine/);
  }
});
