import assert from "node:assert/strict";
import { describe, it, type TestContext } from "node:test";
import { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import type { Stream } from "./support/hrana.js";
import { assertError, ok } from "./support/http.js";
import { eventually, isWaiting, sleep, times } from "./support/wait.js";
import { LOG_TABLE, Writers } from "./support/writers.js";

const cluster = await Cluster.start("failover");

async function startWriting(test: TestContext, database: Database): Promise<Writers> {
  const writers = new Writers(database);
  test.after(() => writers.stop());
  await writers.progress();
  return writers;
}

/** Each row is one write, and the table's creation is one more. */
async function assertAllKeptAndCounted(database: Database, writers: Writers): Promise<void> {
  await writers.progress();
  await writers.stop();
  await cluster.healthy();
  const [rows = 0] = await times(3, (edge) => writers.assertNoneLost(edge));
  await database.account.assertUsage({ writes: rows + 1, rows_written: rows });
}

/**
 * Restarts a leader, and returns while its shard is being handed back to it. An open transaction
 * draws that out to a second, in which other streams wait. A starved test may miss that second.
 */
async function catchHandBack(database: Database) {
  for (let attempt = 0; attempt < 3; attempt++) {
    await cluster.settled();
    const taker = await cluster.leaderOf(database);
    await taker.kill();
    const edge = cluster.edgeAt(taker) + 1;
    await eventually(() => database.column("SELECT 1", edge));
    const giver = await cluster.leaderOf(database, edge);
    await taker.start();
    const [open, other] = [database.stream(edge), database.stream(edge)];
    await open.run("BEGIN");
    while (await isOpen(open)) {
      const first = other.run("SELECT 1");
      if ((await isWaiting(first)) && (await isOpen(open))) {
        return { giver, taker };
      }
      await Promise.allSettled([first, sleep(50)]);
    }
  }
  assert.fail("no hand-back was seen");
}

const isOpen = (transaction: Stream) =>
  transaction.run("SELECT count(*) FROM log").then(
    () => true,
    () => false,
  );

describe("kill -9", () => {
  it("of one leader after another loses no acknowledged write, and usage stays exact", async (test) => {
    const database = await cluster.newDatabase(LOG_TABLE);
    const writers = await startWriting(test, database);
    for (let round = 0; round < 2; round++) {
      const leader = await cluster.leaderOf(database);
      await leader.kill();
      await writers.assertNoneLost(cluster.edgeAt(leader) + 1);
      await writers.progress();
      await leader.start();
      await cluster.healthy();
    }
    await assertAllKeptAndCounted(database, writers);
  });

  for (const victim of ["giver", "taker"] as const) {
    it(`of the ${victim} during a hand-back loses no acknowledged write, and usage stays exact`, async (test) => {
      const database = await cluster.newDatabase(LOG_TABLE);
      const writers = await startWriting(test, database);
      const node = (await catchHandBack(database))[victim];
      await node.kill();
      await writers.assertNoneLost(cluster.edgeAt(node) + 1);
      await writers.progress();
      await node.start();
      await assertAllKeptAndCounted(database, writers);
    });
  }

  it("of every node at once loses no acknowledged write, create or delete", async (test) => {
    const database = await cluster.newDatabase(LOG_TABLE, 1);
    const writers = await startWriting(test, database);
    const { account } = await cluster.newDatabase();
    const created = await account.create("created");
    ok(await account.tryDelete("app"));

    await Promise.all(cluster.nodes.map((node) => node.kill()));
    await Promise.all(cluster.nodes.map((node) => node.start()));
    await writers.assertNoneLost(0);
    await assertAllKeptAndCounted(database, writers);
    ok(await created.probe());
    assert.deepEqual(await account.names(), ["created"]);
  });

  it("of a leader ends its transactions, whose later statements never run", async () => {
    await cluster.settled();
    const database = await cluster.newDatabase(LOG_TABLE);
    const leader = await cluster.leaderOf(database);
    const edge = cluster.edgeAt(leader) + 1;
    const stream = database.stream(edge);
    await stream.run("BEGIN");
    await stream.run("INSERT INTO log VALUES (1)");

    await leader.kill();
    await eventually(() => database.column("INSERT OR IGNORE INTO log VALUES (100)", edge));
    await stream.failure("INSERT INTO log VALUES (2)");
    await leader.start();
    await cluster.healthy();
    await stream.failure("INSERT INTO log VALUES (3)");
    await stream.failure("COMMIT");
    assert.deepEqual(await database.column("SELECT id FROM log"), [100]);
  });
});

describe("a leader that was paused", () => {
  it("gives no stale read, and no answer from a deleted database, when it wakes", async () => {
    await cluster.settled();
    const database = await cluster.newDatabase(LOG_TABLE);
    const doomed = await database.account.create("doomed");
    const leader = await cluster.leaderOf(database);
    const [own, other] = [cluster.edgeAt(leader), cluster.edgeAt(leader) + 1];
    const open = doomed.stream(own);
    await open.run("BEGIN");
    await open.run("SELECT * FROM sqlite_schema");

    leader.pause();
    await eventually(() => database.column("INSERT OR IGNORE INTO log VALUES (1)", other));
    await eventually(async () => ok(await doomed.account.tryDelete("doomed", "key", other)));
    // These wait in its sockets, so they are the first things that it sees.
    const answers = Promise.all([
      eventually(() => database.column("SELECT id FROM log", own)),
      doomed.probe(own),
      open.failure("SELECT * FROM sqlite_schema"),
    ]);
    await sleep(200);
    leader.resume();

    const [rows, afterDelete] = await answers;
    assert.deepEqual(rows, [1]);
    assertError(afterDelete, [404, 503, 504]);
    await cluster.healthy();
  });
});

describe("Turso's SQL", () => {
  it("works at a new leader, in defaults, checks and indexes too", async () => {
    await cluster.settled();
    const database = await cluster.newDatabase(`
      CREATE TABLE t (id DEFAULT (uuid7()), mail CHECK (mail REGEXP '@'));
      CREATE UNIQUE INDEX once ON t (sha256(text_lower(mail)));
      INSERT INTO t (mail) SELECT 'É@' || value FROM generate_series(1, 3)`);
    const leader = await cluster.leaderOf(database);
    const edge = cluster.edgeAt(leader) + 1;
    const run = (sql: string) => database.column(sql, edge);
    await leader.kill();

    assert.deepEqual(await eventually(() => run("PRAGMA integrity_check")), ["ok"]);
    await assert.rejects(run("INSERT INTO t (mail) VALUES ('é@1')"), /UNIQUE/);
    await assert.rejects(run("INSERT INTO t (mail) VALUES ('none')"), /CHECK/);
    assert.deepEqual(await run("DELETE FROM t RETURNING mail ORDER BY mail DESC LIMIT 1"), ["É@3"]);
    await leader.start();
    await cluster.healthy();
  });
});

describe("with two sites of three down", () => {
  it("nothing is acknowledged, no 404 is guessed, and a refused write stays unwritten", async () => {
    const database = await cluster.newDatabase(LOG_TABLE);
    const groupToken = await database.account.groupToken();
    const down = cluster.withRole("host").filter((node) => cluster.edgeAt(node) !== 0);
    await Promise.all(down.map((node) => node.kill()));

    const doubtful = await database.probe(0, "INSERT INTO log VALUES (1)");
    assertError(doubtful, [503, 504]);
    const missing = new Database(database.account, "missing", "", groupToken);
    const [refused, unknownName] = await Promise.all([
      database.probe(0, "INSERT INTO log VALUES (2)"),
      missing.probe(0),
    ]);
    assertError(refused, 503);
    assertError(unknownName, 503);

    await Promise.all(down.map((node) => node.start()));
    await cluster.healthy();
    const rows = await database.column("SELECT id FROM log");
    assert.deepEqual(
      rows.filter((id) => id !== 1 || doubtful.status === 503),
      [],
    );
  });
});
