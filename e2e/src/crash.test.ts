import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Database } from "./support/account.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { plantCrashes } from "./support/crashes.js";
import { assertError, call, ok } from "./support/http.js";
import { runJob } from "./support/jobs.js";
import type { Node } from "./support/node.js";
import { eventually } from "./support/wait.js";

const cluster = await Cluster.plan("crash");
await plantCrashes("crash");
const waiting = `${cluster.dir}.waiting`;
process.env.ASINH_WAITS = waiting;
await cluster.up();
await cluster.settled();

const CRASH = "UPDATE t SET x = acosh(x + 1)";
const SCHEMA = "CREATE TABLE t AS SELECT 1 AS x";
const ENDLESS = "WITH n (i) AS (VALUES (1) UNION ALL SELECT i FROM n) SELECT count(*) FROM n";
// It outlasts a turn on the loop, so what follows it runs on a worker.
const LONG = `WITH n (i) AS (VALUES (1) UNION ALL SELECT i FROM n LIMIT 1000000)
  SELECT count(*) FROM n`;

const status = () => flotilla("status", "--dir", cluster.dir);

async function restartOnlyVictim(victim: Node): Promise<void> {
  await eventually(() => {
    assert.deepEqual(
      cluster.nodes.filter((node) => !node.isRunning),
      [victim],
    );
    return Promise.resolve();
  });
  await victim.start();
  await cluster.settled();
}

/** Starts a statement that never ends, and returns once the leader is running it. */
async function keepBusy(database: Database, leader: Node, sql = ENDLESS) {
  const heavy = () => leader.metric("flotilla_objects_heavy_requests_total");
  const before = await heavy();
  const reply = database.probe(cluster.edgeAt(leader) + 1, sql);
  reply.catch(() => undefined);
  await eventually(async () => {
    assert.ok((await heavy()) > before);
  });
  return { reply };
}

async function neighbourOn(leader: Node): Promise<Database> {
  return eventually(async () => {
    const database = await cluster.newDatabase(SCHEMA, cluster.edgeAt(leader));
    assert.equal(await cluster.leaderOf(database), leader);
    return database;
  });
}

it("SQL that crashes its leader kills no other, however often it is sent, until it is released", async () => {
  const database = await cluster.newDatabase(SCHEMA);
  const { id } = await cluster.locate(database);
  const leader = await cluster.leaderOf(database);
  const edge = cluster.edgeAt(leader) + 1;
  const neighbour = await neighbourOn(leader);
  await keepBusy(neighbour, leader);

  for (const retry of [edge, edge, edge + 1, edge]) {
    assertError(await database.probe(retry, CRASH), 403, /in quarantine, because its SQL crashed/);
  }
  assert.deepEqual(await neighbour.column("SELECT x FROM t", edge), [1]);
  await restartOnlyVictim(leader);

  assert.equal(await leader.metric("flotilla_quarantined"), 1);
  assert.match(await status(), new RegExp(`In quarantine.*\\n  - ${id} .* crashed ${leader.name}`));
  await flotilla("release", id, "--dir", cluster.dir);
  assert.deepEqual(await database.column("SELECT x FROM t", edge), [1]);
  await leader.kill();
  await restartOnlyVictim(leader);
  assert.doesNotMatch(await status(), /quarantine/);
});

it("a second database that crashes a host puts its organization in quarantine", async () => {
  const account = await cluster.newAccount();
  const [first, second, third] = [
    await account.create("one", SCHEMA),
    await account.create("two", SCHEMA),
    await account.create("three", SCHEMA),
  ];
  const stranger = await cluster.newDatabase(SCHEMA);
  for (const database of [first, second]) {
    ok(await third.probe());
    const leader = await cluster.leaderOf(database);
    await database.probe(cluster.edgeAt(leader) + 1, CRASH);
    await restartOnlyVictim(leader);
  }

  assertError(await third.probe(), 403, /organization is in quarantine/);
  ok(await stranger.probe());
  for (const database of [first, second]) {
    await flotilla("release", (await cluster.locate(database)).id, "--dir", cluster.dir);
  }
  ok(await third.probe());
});

it("a node commits nothing after a crash", async () => {
  const database = await cluster.newDatabase(SCHEMA);
  const leader = await cluster.leaderOf(database);
  const neighbour = await neighbourOn(leader);
  await keepBusy(neighbour, leader, `UPDATE t SET x = asinh((${LONG}))`);
  await eventually(() => rm(waiting));

  await database.probe(cluster.edgeAt(leader) + 1, CRASH);
  await restartOnlyVictim(leader);

  assert.deepEqual(await neighbour.column("SELECT x FROM t"), [1]);
  await flotilla("release", (await cluster.locate(database)).id, "--dir", cluster.dir);
});

it("a crash on a worker is blamed too", async () => {
  const database = await cluster.newDatabase(SCHEMA);
  const leader = await cluster.leaderOf(database);
  const edge = cluster.edgeAt(leader) + 1;

  await database.probe(edge, `SELECT acosh((${LONG}))`);
  assertError(await database.probe(edge), 403, /in quarantine/);
  await restartOnlyVictim(leader);
  await flotilla("release", (await cluster.locate(database)).id, "--dir", cluster.dir);
});

for (const [kind, sql] of [
  ["an abort", "SELECT atanh(0.5)"],
  ["a crash whose news takes seconds to leave", `SELECT cosh((${LONG}))`],
] as const) {
  it(`so is ${kind}`, async () => {
    const database = await cluster.newDatabase(SCHEMA);
    const leader = await cluster.leaderOf(database);
    const edge = cluster.edgeAt(leader) + 1;

    await database.probe(edge, sql);
    await restartOnlyVictim(leader);
    assertError(await database.probe(edge), 403, /in quarantine/);
    await flotilla("release", (await cluster.locate(database)).id, "--dir", cluster.dir);
  });
}

it("an import that crashes its edge kills no other", async () => {
  const database = await cluster.newDatabase();
  const { id } = await cluster.locate(database);
  const victim = cluster.withRole("edge")[0];
  assert.ok(victim);
  const edge = cluster.edgeAt(victim);
  const upload = (at: number) =>
    call(`${database.url(at)}v1/upload`, {
      token: database.token,
      body: "CREATE TABLE t (x); INSERT INTO t VALUES (acosh(2));",
    });

  await assert.rejects(upload(edge));
  await restartOnlyVictim(victim);
  for (const retry of [edge, edge + 1, edge + 2]) {
    assertError(await upload(retry), 403, /in quarantine/);
  }
  assertError(await call(`${database.url()}dump`, { token: database.token }), 403);
  assert.match(await status(), new RegExp(`${id} \\(app\\) crashed ${victim.name}`));
  await flotilla("release", id, "--dir", cluster.dir);
  ok(await database.probe());
});

it("a job's reduce that crashes its host kills no other", async () => {
  const database = await cluster.newDatabase(SCHEMA);
  const { account } = database;
  const { id } = await runJob(account, { select: {}, sql: "SELECT 1", read_only: true });
  const reduce = (sql: string, edge: number) =>
    account.call(`/jobs/${id}/reduce`, { body: { sql } }, edge);

  // Its edge may be the node that crashes.
  await reduce("SELECT acosh(2)", 0).catch(() => undefined);
  const victim = await eventually(() => {
    const stopped = cluster.nodes.find((node) => !node.isRunning);
    assert.ok(stopped);
    return Promise.resolve(stopped);
  });
  await restartOnlyVictim(victim);
  for (const edge of [0, 1, 2]) {
    assertError(await reduce("SELECT acosh(2)", edge), 403, /job is in quarantine/);
  }
  ok(await database.probe());
  await flotilla("release", id, "--dir", cluster.dir);
  ok(await reduce("SELECT 1", 0));
});

for (const signal of ["SIGKILL", "SIGSEGV"] as const) {
  it(`a ${signal} from outside is not blamed on the SQL that was running`, async () => {
    const database = await cluster.newDatabase(SCHEMA);
    const leader = await cluster.leaderOf(database);
    const { reply } = await keepBusy(database, leader);

    leader.signal(signal);
    assertError(await reply, 503, /leader was lost while it ran this long/);
    await restartOnlyVictim(leader);

    assert.deepEqual(await database.column("SELECT x FROM t"), [1]);
    assert.doesNotMatch(await status(), /quarantine/);
  });
}

it("a long request is sent again after a leader that was only paused", async () => {
  const database = await cluster.newDatabase(SCHEMA);
  const leader = await cluster.leaderOf(database);
  const slow = `UPDATE t SET x = x + (${LONG.replace("1000000", "10000000")})`;
  const { reply } = await keepBusy(database, leader, slow);

  leader.pause();
  await sleep(1500);
  leader.resume();

  ok(await reply);
  assert.deepEqual(await database.column("SELECT x FROM t"), [10_000_001]);
});
