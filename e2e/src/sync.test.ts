import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";
import assert from "node:assert/strict";
import { once } from "node:events";
import { cp, readFile, stat, writeFile } from "node:fs/promises";
import { get, type IncomingMessage } from "node:http";
import { join } from "node:path";
import { describe, it } from "node:test";
import { Worker } from "node:worker_threads";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { run } from "./support/command.js";
import { assertError, call, ok } from "./support/http.js";
import { lossyProxy } from "./support/lossy-proxy.js";
import { configure, minted, moveElsewhere, readerOf, restorePoint } from "./support/reshape.js";
import { newReplicaPath, openReplica } from "./support/turso-replica.js";
import { eventually, isWaiting } from "./support/wait.js";

const SETUP =
  "CREATE TABLE notes (id INTEGER PRIMARY KEY, body); INSERT INTO notes VALUES (1, 'a')";
const BULK =
  "CREATE TABLE bulk (filler); INSERT INTO bulk SELECT randomblob(4000) FROM generate_series(1, 1200)";
const BODIES = "SELECT body FROM notes ORDER BY id";
const add = (body: string) => `INSERT INTO notes (body) VALUES ('${body}')`;

/** A few pages, of a database that has over a thousand. */
const SMALL_SYNC_BYTES = 5 * 4096;

const cluster = await Cluster.start("sync");

interface Replica {
  sync(): Promise<unknown>;
  write(sql: string): Promise<unknown>;
  column(sql: string): Promise<unknown[]>;
  bytesReceived(): Promise<number>;
  close(): unknown;
}

function openLibsql(database: Database, path: string, edge = 0): Promise<Replica> {
  const client = createClient({
    url: `file:${path}`,
    syncUrl: database.url(edge),
    authToken: database.token,
  });
  return Promise.resolve({
    sync: () => client.sync(),
    write: (sql) => client.execute(sql),
    column: async (sql) => (await client.execute(sql)).rows.map((row) => row[0]),
    bytesReceived: async () => (await stat(`${path}-wal`)).size,
    close: () => {
      client.close();
    },
  });
}

async function openTurso(database: Database, path: string, edge = 0): Promise<Replica> {
  await configure(database, { accept_pushes: true });
  const client = await openReplica(database, { path, url: database.url(edge) });
  return {
    sync: () => client.pull(),
    write: client.write,
    column: client.column,
    bytesReceived: async () => (await client.stats()).networkReceivedBytes,
    close: () => client.close(),
  };
}

async function assertSyncs(replica: Replica, bodies: string): Promise<void> {
  await replica.sync();
  assert.equal((await replica.column(BODIES)).join(""), bodies);
}

async function assertSyncsLittle(replica: Replica, bodies: string): Promise<void> {
  const before = await replica.bytesReceived();
  await assertSyncs(replica, bodies);
  const bytes = (await replica.bytesReceived()) - before;
  assert.ok(bytes > 0 && bytes < SMALL_SYNC_BYTES, `it took ${bytes} bytes`);
}

for (const [name, open] of Object.entries({
  "@libsql/client": openLibsql,
  "@tursodatabase/sync": openTurso,
})) {
  describe(`a replica of ${name}`, () => {
    it("starts on an empty database, writes, and gets others' writes when it syncs", async () => {
      const database = await cluster.newDatabase();
      const path = await newReplicaPath();
      const replica = await open(database, path);
      await replica.write("CREATE TABLE notes (id INTEGER PRIMARY KEY, body)");
      await replica.write(add("a"));
      await database.column(add("b"), 1);
      assert.deepEqual(await replica.column(BODIES), ["a"]);
      await assertSyncs(replica, "ab");
      await replica.close();

      await database.column(add("c"));
      await assertSyncsLittle(
        await open(await minted(database, "?authorization=read-only"), path, 2),
        "abc",
      );
    });

    it("follows a database that grows and shrinks", async () => {
      const database = await cluster.newDatabase(SETUP);
      const replica = await open(database, await newReplicaPath());
      const sample = "SELECT hex(substr(filler, -4)) FROM bulk";
      for (const script of [
        BULK,
        "DELETE FROM bulk WHERE rowid % 9",
        "INSERT INTO bulk VALUES (randomblob(9000))",
        "VACUUM",
        "INSERT INTO bulk SELECT * FROM bulk",
      ]) {
        await database.client().executeMultiple(script);
        await assertSyncs(replica, "a");
        assert.deepEqual(await replica.column(sample), await database.column(sample));
        assert.deepEqual(await replica.column("PRAGMA integrity_check"), ["ok"]);
      }
    });

    it("sees another schema that a restore has given the same version", async () => {
      const database = await cluster.newDatabase(SETUP);
      const restore = await restorePoint(database);
      await database.column("CREATE TABLE pair AS SELECT 1 AS x, 2 AS y");
      const replica = await open(database, await newReplicaPath());
      assert.deepEqual(await replica.column("SELECT x FROM pair"), [1]);
      await restore();
      await database.column("CREATE TABLE pair AS SELECT 3 AS y, 4 AS x");
      await replica.sync();
      assert.deepEqual(await replica.column("SELECT x FROM pair"), [4]);
    });

    it("becomes the database that has taken its name", async () => {
      const first = await cluster.newDatabase(`${SETUP}; ${add("b")}`);
      const replica = await open(
        first.withToken(await first.account.groupToken()),
        await newReplicaPath(),
      );
      await assertSyncs(replica, "ab");
      ok(await first.account.tryDelete("app"));
      await assert.rejects(async () => replica.sync(), /404/);
      const second = await first.account.create("app", `${SETUP}; ${add("x")}`);
      await assertSyncs(replica, "ax");
      await second.column(add("y"));
      await assertSyncs(replica, "axy");
    });

    it("gets only the pages of a small write, also after a move and a failover", async () => {
      const database = await cluster.newDatabase(`${SETUP}; ${BULK}`);
      const path = await newReplicaPath();
      const replica = await open(database, path);
      await assertSyncs(replica, "a");
      await database.column(add("b"));
      await assertSyncsLittle(replica, "ab");
      await database.column(add("c"));
      await moveElsewhere(database);
      await assertSyncsLittle(replica, "abc");
      await replica.close();

      const leader = await cluster.leaderOf(database);
      const edge = cluster.file.edges.findIndex(({ site }) => site !== leader.entry.site);
      const survivor = await open(database, path, edge);
      await database.column(add("d"));
      await leader.kill();
      try {
        await assertSyncsLittle(survivor, "abcd");
        await survivor.write(add("e"));
        assert.equal((await database.column(BODIES, edge)).length, 5);
      } finally {
        await leader.start();
        await cluster.healthy();
      }
    });
  });
}

describe("a libSQL replica's writes", () => {
  const open = async (syncUrl: string, authToken: string) =>
    createClient({ url: `file:${await newReplicaPath()}`, syncUrl, authToken });
  const FAMILY = `${SETUP}; CREATE TABLE tags (note REFERENCES notes ON DELETE CASCADE); INSERT INTO tags VALUES (1)`;
  const REBUILD = [
    "CREATE TABLE next (id INTEGER PRIMARY KEY, body NOT NULL)",
    "INSERT INTO next SELECT * FROM notes",
    "DROP TABLE notes",
    "ALTER TABLE next RENAME TO notes",
  ];

  it("have foreign keys off in a migration, and on afterward", async () => {
    const database = await cluster.newDatabase(FAMILY);
    const client = await open(database.url(), database.token);
    await client.migrate(REBUILD);
    assert.deepEqual(await database.column("SELECT note FROM tags"), [1]);
    await client.execute("DELETE FROM notes");
    assert.deepEqual(await database.column("SELECT note FROM tags"), []);
  });

  it("have them on again after a migration whose COMMIT was refused", async () => {
    const database = await cluster.newDatabase(FAMILY);
    await configure(database, { size_limit: "100kb" });
    const client = await open(database.url(), database.token);
    await assert.rejects(
      client.migrate([add("b"), "UPDATE notes SET body = zeroblob(200000)"]),
      /size_limit/,
    );
    await client.execute("DELETE FROM notes");
    assert.deepEqual(await database.column("SELECT note FROM tags"), []);
  });

  it("need a token for that behind an unknown proxy", async (test) => {
    const database = await cluster.newDatabase(FAMILY);
    const url = await lossyProxy(test, database.url(), []);
    const client = await open(url, database.token);
    await assert.rejects(client.migrate(REBUILD), /public_url.*--foreign-keys-off/);
    for (const spelling of ["PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys=off"]) {
      await assert.rejects(client.execute(spelling), /public_url/);
    }
    const migrator = await open(url, (await minted(database, "?foreign_keys=off")).token);
    await migrator.migrate(REBUILD);
    assert.deepEqual(await database.column("SELECT note FROM tags"), [1]);
    await client.execute("DELETE FROM notes");
    assert.deepEqual(await database.column("SELECT note FROM tags"), []);
  });

  it("never stay in the replica, whose file still imports", async () => {
    const database = await cluster.newDatabase(SETUP);
    const path = await newReplicaPath();
    const client = createClient({
      url: `file:${path}`,
      syncUrl: database.url(),
      authToken: database.token,
    });
    for (const theirs of ["b", "c"]) {
      const script = `PRAGMA journal_mode = WAL; ${add("x")}`;
      await assert.rejects(client.executeMultiple(script), /readonly/);
      await database.column(add(theirs));
      await client.sync();
    }
    await client.execute("PRAGMA journal_mode = WAL");
    await client.execute(add("d"));

    const env = { FLOTILLA_URL: cluster.edge(0), FLOTILLA_TOKEN: database.account.token };
    const { status, stderr } = await run(["db", "import", "copy", path], { env });
    assert.equal(status, 0, stderr);
    const { stdout } = await run(["shell", "copy", `${add("e")}; ${BODIES}`], { env });
    assert.match(stdout, /a\nb\nc\nd\ne\n$/);
  });

  it("go on after a lost answer, and never split a transaction", async (test) => {
    const database = await cluster.newDatabase(SETUP);
    const url = await lossyProxy(test, database.url(), ["'b'", "'d'", "COMMIT", "'lost'"]);
    const client = await open(url, database.token);
    await assert.rejects(client.execute(add("b")));
    await client.execute(add("c"));
    await assert.rejects(client.execute(add("d")));
    await assert.rejects(client.executeMultiple(add("x")), /STREAM_EXPIRED/);
    await assert.rejects(client.batch([add("e")]));

    const transaction = await client.transaction("deferred");
    await assert.rejects(transaction.execute("SELECT 'lost'"));
    await assert.rejects(transaction.execute(add("x")), /STREAM_EXPIRED/);
    await assert.rejects(transaction.execute(add("x")), /STREAM_EXPIRED/);
    await transaction.rollback();
    await client.execute(add("f"));
    assert.deepEqual(await database.column(BODIES), ["a", "b", "c", "d", "e", "f"]);
  });

  it("do not throw for a rate limit once they have committed", async () => {
    const database = await cluster.newDatabase(SETUP);
    const client = await open(database.url(), database.token);
    await configure(database, { requests_per_second: 1 });
    await client.executeMultiple(add("b"));
    assert.equal((await client.execute(BODIES)).rows.length, 2);
  });

  it("are followed by a sync whatever other replicas have used, and after a move", async () => {
    const database = await cluster.newDatabase(SETUP);
    const writer = await open(database.url(), database.token);
    const other = await open(database.url(), database.token);
    await database.column(add("b"));
    await configure(database, { requests_per_second: 1 });
    await moveElsewhere(database);
    await assert.rejects(async () => {
      for (;;) await other.sync();
    }, /429/);
    await writer.sync();
    assert.equal((await writer.execute(BODIES)).rows.length, 2);
  });

  it("go on in the database that has taken its name", async () => {
    const first = await cluster.newDatabase(SETUP);
    const client = await open(first.url(), await first.account.groupToken());
    await client.execute(`${add("b")} RETURNING id`);
    ok(await first.account.tryDelete("app"));
    const second = await first.account.create("app", SETUP);
    await client.execute(add("c"));
    assert.deepEqual(await second.column(BODIES), ["a", "c"]);
  });
});

describe("libSQL's log", () => {
  it("is emptied once it is long", async () => {
    const database = await cluster.newDatabase(SETUP);
    const replica = await openLibsql(database, await newReplicaPath());
    await database.client().executeMultiple(BULK);
    await replica.write(add("b"));
    assert.ok((await replica.bytesReceived()) < SMALL_SYNC_BYTES);
    await database.column(add("c"));
    await assertSyncsLittle(replica, "abc");
  });

  it("has the same frames for a replica that died before noting them, and for a copy", async () => {
    const database = await cluster.newDatabase(SETUP);
    const [path, copy] = [await newReplicaPath(), await newReplicaPath()];
    const replica = await openLibsql(database, path);
    const noted = await readFile(`${path}-info`);
    await replica.write(add("b"));
    await cp(join(path, ".."), join(copy, ".."), { recursive: true });
    await writeFile(`${copy}-info`, noted);
    await database.column(add("c"));
    await assertSyncs(await openLibsql(database, copy), "abc");
    await assertSyncs(replica, "abc");
  });

  for (const [lag, writes, bytes] of [
    ["some steps", 10, 1],
    ["more steps than are remembered", 40, 1],
    ["a generation", 16, 300_000],
  ] as const) {
    it(`serves a second connection to its file that lags by ${lag}`, async () => {
      const database = await cluster.newDatabase(SETUP);
      const path = await newReplicaPath();
      const [busy, idle] = [await openLibsql(database, path), await openLibsql(database, path)];
      for (let write = 0; write < writes; write++) {
        await busy.write(`REPLACE INTO notes VALUES (2, randomblob(${bytes}))`);
      }
      await busy.write("DELETE FROM notes WHERE id = 2");

      let bodies = "a";
      for (const [writer, reader] of [
        [idle, busy],
        [idle, busy],
        [busy, idle],
      ] as const) {
        await writer.write(add("b"));
        await assertSyncs(reader, (bodies += "b"));
      }
      assert.deepEqual(await busy.column("SELECT * FROM pragma_integrity_check"), ["ok"]);
    });
  }

  it("brings two copies to the database that has taken their name", async () => {
    const first = await cluster.newDatabase(SETUP);
    const named = first.withToken(await first.account.groupToken());
    const [path, copy] = [await newReplicaPath(), await newReplicaPath()];
    const behind = await openLibsql(named, path);
    await cp(join(path, ".."), join(copy, ".."), { recursive: true });
    await first.client().executeMultiple(BULK);
    const ahead = await openLibsql(named, copy);
    await assertSyncs(ahead, "a");
    ok(await first.account.tryDelete("app"));
    const second = await first.account.create("app", `${SETUP}; ${add("x")}; ${BULK}`);
    await assertSyncs(behind, "ax");
    await assertSyncs(ahead, "ax");
    await assertSyncs(behind, "ax");
    await second.column(add("y"));
    await assertSyncsLittle(behind, "axy");
    await assertSyncsLittle(ahead, "axy");
  });

  it("comes to an end while others write without a pause", async (test) => {
    const database = await cluster.newDatabase(`${SETUP}; CREATE TABLE noise (n)`);
    const replica = await openLibsql(database, await newReplicaPath());
    // A sync blocks its thread, so the writers need another.
    const workerData = { url: database.url(1), authToken: database.token };
    const writers = new Worker(
      `const client = require("@libsql/client/web").createClient(require("node:worker_threads").workerData);
       const write = () => client.execute("INSERT INTO noise VALUES (randomblob(500))").then(write);
       for (let i = 0; i < 8; i++) write();`,
      { eval: true, workerData },
    );
    test.after(() => writers.terminate());
    const count = "SELECT count(*) FROM noise";
    await eventually(async () => {
      assert.notDeepEqual(await database.column(count), [0]);
    });
    for (let round = 0; round < 30; round++) {
      const [least] = await database.column(count);
      await replica.sync();
      assert.ok(Number((await replica.column(count))[0]) >= Number(least));
    }
    assert.deepEqual(await replica.column("SELECT * FROM pragma_integrity_check"), ["ok"]);
  });
});

describe("sync", () => {
  it("holds a long poll until the next commit", async () => {
    const database = await cluster.newDatabase(SETUP);
    const client = await connect({
      path: await newReplicaPath(),
      url: database.url(),
      authToken: database.token,
      longPollTimeoutMs: 30_000,
    });
    const pulled = client.pull();
    assert.ok(await isWaiting(pulled));
    await database.column(add("b"));
    assert.equal(await pulled, true);
  });

  it("counts its pages as egress, and stops at the quota, as listening does", async () => {
    const database = await cluster.newDatabase(`${SETUP}; ${BULK}`);
    await configure(database, { quota: { egress_bytes: 1_000_000 } });
    const replica = await openTurso(database, await newReplicaPath());
    await assert.rejects(replica.sync(), /QUOTA_EXCEEDED/);
    assertError(
      await call(`${database.url()}changes`, { token: database.token }),
      429,
      /egress_bytes/,
    );
    await configure(database, { quota: { egress_bytes: 6_000_000 } });
    await assertSyncs(replica, "a");
  });

  it("serves a libSQL replica that was first opened while its name had no database", async () => {
    const first = await cluster.newDatabase(SETUP);
    const path = await newReplicaPath();
    ok(await first.account.tryDelete("app"));
    assert.equal((await call(`${first.url()}info`, { token: first.token })).status, 404);
    await assert.rejects(async () => (await openLibsql(first, path)).sync(), /404/);
    await assertSyncs(await openLibsql(await first.account.create("app", SETUP), path), "a");
  });

  it("gives a generation whatever the rate limit, since libSQL asks only once", async () => {
    const database = await cluster.newDatabase(SETUP);
    await configure(database, { requests_per_second: 1 });
    for (let round = 0; round < 5; round++) {
      ok(await call(`${database.url()}info`, { token: database.token }));
    }
  });

  it("begins for a libSQL replica that was first opened under block_reads", async () => {
    const database = await cluster.newDatabase(SETUP);
    const path = await newReplicaPath();
    await configure(database, { block_reads: true });
    await assert.rejects(async () => (await openLibsql(database, path)).sync(), /403/);
    await configure(database, { block_reads: false });

    const replica = await openLibsql(database, path);
    await replica.sync();
    assert.deepEqual(await replica.column(BODIES), ["a"]);
    replica.close();
  });

  it("is refused to a token for tables, under block_reads, and for pushed pages", async () => {
    const database = await cluster.newDatabase(SETUP);
    const { token } = database;
    const offline = createClient({
      url: `file:${await newReplicaPath()}`,
      syncUrl: database.url(),
      authToken: token,
      offline: true,
    });
    await assert.rejects(offline.execute(add("b")), { code: "SQLITE_READONLY" });
    const pushed = await call(`${database.url()}sync/1/1/2`, { method: "POST", token });
    assertError(pushed, 403, /cannot push pages/);
    assert.deepEqual(await database.column(BODIES), ["a"]);
    for (const path of ["export/0", "sync/1/x/2", "sync/1/5/5"]) {
      assertError(await call(database.url() + path, { token }), 400, /frames/);
    }
    assertError(
      await call(`${database.url()}pull-updates`, { token, body: { a: 1 } }),
      400,
      /protobuf/,
    );

    const reader = await readerOf(database, "notes");
    await configure(database, { block_reads: true });
    for (const path of ["info", "export/1", "sync/1/1/129", "pull-updates"]) {
      const method = path === "pull-updates" ? "POST" : "GET";
      assertError(
        await call(database.url() + path, { method, token: reader.token }),
        403,
        /token for tables/,
      );
      assertError(await call(database.url() + path, { method, token }), 403, /block_reads/);
    }
    // As libSQL asks, with no other header.
    const headers = { authorization: `Bearer ${reader.token}` };
    const [info] = (await once(get(`${database.url()}info`, { headers }), "response")) as [
      IncomingMessage,
    ];
    assert.equal(info.resume().statusCode, 403);
  });
});
