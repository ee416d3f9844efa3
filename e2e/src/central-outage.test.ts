import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { assertError, call, ok, type Reply } from "./support/http.js";
import {
  assertBlockLifts,
  exceedLimit,
  FILES_TABLE,
  STORAGE_LIMIT,
} from "./support/storage-limit.js";
import { eventually, sleep, times } from "./support/wait.js";

const cluster = await Cluster.startOnPostgres("outage");
const control = cluster.withRole("control");
const account = await cluster.newAccount(STORAGE_LIMIT);
const groupToken = await account.groupToken();
const revoked = (await account.api().apiTokens.create("revoked")).token;
await account.api().apiTokens.revoke("revoked");
const first = await account.create("first", FILES_TABLE, 0);
const second = await account.create("second", FILES_TABLE, 1);

/** The creates that failed, with their statuses. Each name is its own idempotency key. */
const failedCreates = new Map<string, number>();

async function promptly<T>(request: Promise<Reply<T>>): Promise<Reply<T>> {
  const start = performance.now();
  const reply = await request;
  const took = performance.now() - start;
  assert.ok(took <= 3_000, `the answer, ${reply.status}, took ${took} ms`);
  return reply;
}

async function assertCreatesFail(prefix: string): Promise<void> {
  await times(3, async (edge) => {
    const name = `${prefix}-${edge}`;
    const reply = await promptly(account.tryCreate(name, name, edge));
    assertError(reply, [503, 504]);
    failedCreates.set(name, reply.status);
  });
}

describe("a sequencer that dies", () => {
  it("is replaced by its standby", async () => {
    const { account: other } = await cluster.newDatabase();
    for (const node of control) {
      await node.kill();
      await eventually(async () => ok(await promptly(other.tryCreate(node.name, node.name))));
      await node.start();
    }
    assert.deepEqual(await other.names(), ["app", ...control.map((node) => node.name)]);
  });
});

describe("with PostgreSQL and control killed", () => {
  let newest: Database;

  it("creates fail within 3 s, with the store gone and then with control gone too", async () => {
    const { database } = await eventually(async () => ok(await account.tryCreate("newest", "key")));
    await cluster.postgres.kill();
    newest = new Database(account, database.Name, database.DbId, groupToken);
    await assertCreatesFail("no-store");
    await Promise.all(control.map((node) => node.kill()));
    await assertCreatesFail("no-control");
  });

  it("a delete is refused within 3 s, and does nothing", async () => {
    assertError(await promptly(account.tryDelete("second")), 503);
    ok(await second.probe());
  });

  it("every database answers on every edge, and a missing one is a 404", async () => {
    await times(3, async (edge) => {
      ok(await newest.probe(edge));
      await first.column("INSERT INTO files VALUES ('outage', 1)", edge);
      assertError(await new Database(account, "missing", "", groupToken).probe(edge), 404);
    });
    assert.deepEqual(await first.column("SELECT count(*) FROM files", 2), [3]);
  });

  it("an edge whose caches are emptied looks a database up again", async () => {
    const [node] = cluster.withRole("edge");
    assert.ok(node);
    const edge = cluster.edgeAt(node);
    const before = await node.metric("flotilla_edge_route_misses_total");
    ok(await newest.probe(edge));
    assert.equal(await node.metric("flotilla_edge_route_misses_total"), before);

    ok(await cluster.admin("/caches", { method: "DELETE" }, edge));
    ok(await newest.probe(edge));
    assert.equal(await node.metric("flotilla_edge_route_misses_total"), before + 1);
  });

  it("tokens are minted, and databases listed", async () => {
    await times(3, async (edge) => {
      const { jwt } = await account.api(edge).databases.createToken("newest");
      ok(await newest.withToken(jwt).probe(edge));
      ok(await newest.withToken(await account.groupToken(edge)).probe(edge));
      assert.deepEqual(await account.names(edge), ["first", "newest", "second"]);
    });
  });

  it("an API token that was revoked stays so, and no other can be", async () => {
    await times(3, async (edge) => {
      assertError(await account.call("/databases", { token: revoked }, edge), 401, /revoked/);
    });
    const url = `${cluster.edge(0)}/v1/auth/api-tokens/default`;
    assertError(await call(url, { method: "DELETE", token: account.token }), 503);
  });

  it("usage is counted, and a limit is enforced and lifted", async () => {
    await account.assertUsage({ writes: 5, rows_written: 3, databases: 3 });
    await exceedLimit(first, second);
    await first.column("DELETE FROM files");
    await assertBlockLifts(first, second);
  });

  it("the sites can all restart, and serve again", async () => {
    const sites = cluster.withRole("host");
    await Promise.all(sites.map((node) => node.kill()));
    await Promise.all(sites.map((node) => node.start()));
    await times(3, (edge) => eventually(async () => ok(await newest.probe(edge))));
  });

  it("the status says what is wrong", async () => {
    const { stuck } = ok(await cluster.admin<{ stuck: unknown[] }>("/status"));
    assert.match(JSON.stringify(stuck), /control|sequencer/);
  });
});

describe("when the centre is back", () => {
  it("no refused create has happened, and one in doubt can be repeated", async () => {
    await cluster.postgres.start();
    await Promise.all(control.map((node) => node.start()));
    await eventually(async () => ok(await account.tryCreate("after", "after")));

    const names = await account.names();
    for (const [name, status] of failedCreates) {
      assert.ok(status === 504 || !names.includes(name), `${name} was refused, yet it exists`);
      ok(await account.tryCreate(name, name));
    }
    ok(await second.probe());
    await account.assertUsage({ databases: 4 + failedCreates.size });
  });
});

describe("an edge that stands still", () => {
  it("counts the time that a create lay in its socket, and does not begin it late", async () => {
    const [edge] = cluster.withRole("edge");
    assert.ok(edge);
    edge.pause();
    const reply = account.tryCreate("late", "late", cluster.edgeAt(edge));
    await sleep(2_500);
    edge.resume();
    assertError(await reply, 503, /too far behind/);
    await cluster.healthy();
    assert.ok(!(await account.names()).includes("late"));
  });
});
