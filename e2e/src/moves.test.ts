import assert from "node:assert/strict";
import { it } from "node:test";
import { createClient } from "@libsql/client";
import { Database } from "./support/account.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { run } from "./support/command.js";
import { assertError, call, ok } from "./support/http.js";
import { eventually, sleep, times } from "./support/wait.js";
import { LOG_TABLE, Writers } from "./support/writers.js";

interface Move {
  shard: number;
  moving_to: number | null;
  called_off: string | null;
}

const cluster = await Cluster.start("moves");
const { shards } = ok(
  await cluster.admin<{ shards: { shard: number; kind: string }[] }>("/status"),
);
const dataShards = shards.filter(({ kind }) => kind === "data").map(({ shard }) => shard);

const BULK = `CREATE TABLE bulk AS WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c
  LIMIT 10000) SELECT randomblob(2000) AS filler FROM c;`;

function movePath(database: Database): string {
  return `/organizations/${database.account.slug}/databases/${database.name}/move`;
}

async function nextShard(database: Database): Promise<number> {
  const { shard } = await cluster.locate(database);
  return dataShards[(dataShards.indexOf(shard) + 1) % dataShards.length] ?? shard;
}

async function startMove(database: Database): Promise<number> {
  const shard = await nextShard(database);
  const started = ok(await cluster.admin<Move>(movePath(database), { body: { shard } }));
  assert.equal(started.moving_to, shard);
  return shard;
}

async function awaitShard(database: Database, shard: number): Promise<void> {
  await eventually(async () => {
    const { shard: now, moving_to } = ok(await cluster.admin<Move>(movePath(database)));
    assert.deepEqual([now, moving_to], [shard, null]);
  });
}

async function move(database: Database): Promise<void> {
  await awaitShard(database, await startMove(database));
}

it("fails no query of any kind, however often the database moves", async () => {
  const database = await cluster.newDatabase(`${LOG_TABLE}; CREATE TABLE n AS SELECT 0 AS n`);
  const byName = database.withToken(await database.account.groupToken());
  const socket = createClient({
    url: database.url(1).replace("http", "ws"),
    authToken: database.token,
  });
  const stream = database.stream(2);
  let moving = true;
  let inserts = 0;
  let increments = 0;
  const insert = "INSERT INTO log VALUES (NULL)";
  const clients = [
    () => database.column(insert, 0).then(() => inserts++),
    () => byName.column(insert, 1).then(() => inserts++),
    () => socket.execute(insert).then(() => inserts++),
    async () => {
      const [id] = await stream.run(`${insert} RETURNING id`);
      inserts++;
      assert.deepEqual(await stream.run("SELECT last_insert_rowid()"), [id]);
    },
    async () => {
      const least = inserts;
      const [count] = await database.column("SELECT count(*) FROM log", 2);
      assert.ok(Number(count) >= least, "a stale read");
    },
    async () => {
      const transaction = await database.client(1).transaction("write");
      const { rows } = await transaction.execute("SELECT n FROM n");
      assert.equal(rows[0]?.n, increments);
      await transaction.execute({ sql: "UPDATE n SET n = ?", args: [++increments] });
      await transaction.commit();
    },
  ].map(async (step) => {
    while (moving) {
      await step();
    }
  });

  const moves = (async () => {
    for (let i = 0; i <= dataShards.length; i++) {
      await move(database);
    }
  })().finally(() => (moving = false));
  await Promise.all([moves, ...clients]).finally(() => {
    moving = false;
    socket.close();
  });

  assert.deepEqual(await database.column("SELECT count(*) FROM log"), [inserts]);
  await database.account.assertUsage({ writes: 2 + inserts + increments, databases: 1 });
});

it("keeps history, idempotency keys, branches and the size in usage", async () => {
  const database = await cluster.newDatabase(`${BULK} ${LOG_TABLE}`);
  const { account } = database;
  const branchOf = async (name: string, timestamp?: string) => {
    const body = { name, seed: { type: "database", name: "app", timestamp } };
    ok(
      await call(`${cluster.edge(0)}/v1/organizations/${account.slug}/databases`, {
        token: account.token,
        body,
      }),
    );
    return new Database(account, name, "", await account.groupToken());
  };
  const keyedWrite = async () => {
    const stmt = { sql: "INSERT INTO log VALUES (NULL) RETURNING id" };
    const body = { requests: [{ type: "execute", stmt }, { type: "close" }] };
    const headers = { "idempotency-key": "once" };
    return ok(await call(`${database.url()}v2/pipeline`, { token: database.token, body, headers }));
  };
  const first = await keyedWrite();
  const preview = await branchOf("preview");
  await sleep(20);
  const timestamp = new Date().toISOString();
  await sleep(20);
  await database.column("DELETE FROM bulk WHERE rowid > 5000");
  await sleep(1000);
  const { storage_bytes } = await account.assertUsage({ writes: 4, databases: 2 });

  const shard = await nextShard(database);
  const options = ["--to", String(shard), "--dir", cluster.dir, "--org", account.slug];
  assert.equal(await flotilla("db", "move", "app", ...options), `app is on shard ${shard}.\n`);

  assert.deepEqual(await keyedWrite(), first);
  await account.assertUsage({ writes: 4, databases: 2, storage_bytes });
  for (const branch of [preview, await branchOf("restored", timestamp)]) {
    assert.deepEqual(await branch.column("SELECT count(*) FROM bulk"), [10000]);
    assert.deepEqual(await branch.column("PRAGMA integrity_check"), ["ok"]);
  }
});

it("lets an export that has begun finish from the new shard", async () => {
  const database = await cluster.newDatabase(BULK);
  const headers = { authorization: `Bearer ${database.token}` };
  const download = () => fetch(`${database.url()}export`, { headers });
  const expected = Buffer.from(await (await download()).arrayBuffer());
  const begun = await download();
  await database.column("DELETE FROM bulk");
  await move(database);
  assert.ok(expected.equals(Buffer.from(await begun.arrayBuffer())));
});

it("finishes a move by itself when the centre and the source's leader die", async (test) => {
  const database = await cluster.newDatabase(`${BULK} ${LOG_TABLE}`);
  const writers = new Writers(database);
  test.after(() => writers.stop());
  const victims = [...cluster.withRole("control"), await cluster.leaderOf(database)];
  const edge = cluster.edgeAt(await cluster.leaderOf(database)) + 1;
  const shard = await startMove(database);
  await Promise.all(victims.map((node) => node.kill()));

  await eventually(async () => {
    assert.equal((await cluster.locate(database, edge)).shard, shard);
  });
  await writers.progress();
  await Promise.all(victims.map((node) => node.start()));
  await awaitShard(database, shard);
  await writers.stop();
  await cluster.healthy();
  const [rows = 0] = await times(3, (each) => writers.assertNoneLost(each));
  await database.account.assertUsage({ writes: rows + 2, databases: 1 });
});

it("answers nowhere once a delete during a move is acknowledged", async () => {
  const database = await cluster.newDatabase(BULK);
  await startMove(database);
  ok(await database.account.tryDelete("app"));
  for (const reply of await times(3, (edge) => database.probe(edge))) {
    assertError(reply, 404, /deleted/);
  }
  await database.account.assertUsage({ databases: 0, storage_bytes: 0 });
});

it("refuses a shard that holds no databases, and anyone but the operator", async () => {
  const database = await cluster.newDatabase();
  const path = movePath(database);
  assertError(await cluster.admin(path, { body: { shard: 1 } }), 400, /no data shard 1/);
  assertError(await cluster.admin(path, { body: {} }), 400, /shard/);
  assertError(await cluster.admin(path, { body: {}, token: database.account.token }), 401);
  const options = ["--to", "1000", "--dir", cluster.dir, "--org", database.account.slug];
  const { status, stderr } = await run(["db", "move", "nothing", ...options]);
  assert.equal(status, 1);
  assert.match(stderr, /no database named nothing/);
});
