import assert from "node:assert/strict";
import { it } from "node:test";
import { createClient, type Client } from "@libsql/client";
import { Cluster } from "./support/cluster.js";
import { eventually, times } from "./support/wait.js";
import { LOG_TABLE } from "./support/writers.js";

const cluster = await Cluster.start("restart");

/** The request never reached an edge, so a load balancer would pass it to another. */
function wasRefused(error: unknown): boolean {
  return error instanceof Error && /ECONNREFUSED/.test(`${error.message} ${String(error.cause)}`);
}

it("a planned restart of each node in turn fails no query", async (test) => {
  const account = await cluster.newAccount();
  const databases = await times(6, (index) => account.create(`app-${index}`, LOG_TABLE, index));
  const failures: unknown[] = [];
  const written = databases.map(() => 0);
  const stop = new AbortController();
  test.after(() => {
    stop.abort();
  });

  const load = databases.map(async (database, index) => {
    for (let edge = 0; !stop.signal.aborted; edge++) {
      try {
        await database.client(edge).execute("INSERT INTO log DEFAULT VALUES");
        written[index] = (written[index] ?? 0) + 1;
        const counted = await database.column("SELECT count(*) FROM log", edge + 1);
        assert.deepEqual(counted, [written[index]]);
      } catch (error) {
        if (!wasRefused(error)) {
          failures.push(error);
        }
      }
    }
  });
  for (const node of cluster.nodes) {
    node.signal("SIGTERM");
    await eventually(() => {
      assert.ok(!node.isRunning);
      return Promise.resolve();
    });
    await node.start();
    await cluster.healthy();
  }
  stop.abort();
  await Promise.all(load);

  test.diagnostic(`${written.reduce((sum, each) => sum + each)} writes, each read back`);
  assert.deepEqual(failures, []);
  assert.ok(written.every((count) => count > cluster.nodes.length));
});

it("a WebSocket's queries are answered until its edge refuses the next socket", async () => {
  const database = await (await cluster.newAccount()).create("sockets", LOG_TABLE);
  const [node] = cluster.withRole("edge");
  assert.ok(node);
  const url = database.url(cluster.edgeAt(node)).replace("http", "ws");
  let written = 0;

  const insert = "INSERT INTO log DEFAULT VALUES";
  const alone = (client: Client) => client.execute(insert);
  const interactively = async (client: Client) => {
    const transaction = await client.transaction("write");
    await transaction.execute(insert);
    await transaction.commit();
  };

  const sockets = [
    { count: 1, write: alone },
    { count: 1, write: alone },
    { count: 4, write: alone },
    { count: 4, write: interactively },
  ];
  const callers = sockets.flatMap(({ count, write }) => {
    const client = createClient({ url, authToken: database.token });
    return Array.from({ length: count }, () =>
      assert.rejects(async () => {
        for (;;) {
          await write(client);
          written++;
        }
      }, wasRefused),
    );
  });
  await eventually(() => {
    assert.ok(written > 100);
    return Promise.resolve();
  });
  node.signal("SIGTERM");
  await Promise.all(callers);

  const otherEdge = cluster.edgeAt(node) + 1;
  assert.deepEqual(await database.column("SELECT count(*) FROM log", otherEdge), [written]);
});
