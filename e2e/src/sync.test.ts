import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";
import assert from "node:assert/strict";
import { cp, mkdtemp, readFile, rm, stat, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, describe, it } from "node:test";
import { Worker } from "node:worker_threads";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { assertError, call, ok } from "./support/http.js";
import { lossyProxy } from "./support/lossy-proxy.js";
import { configure, minted, moveElsewhere, readerOf, restorePoint } from "./support/reshape.js";
import { eventually, isWaiting } from "./support/wait.js";

const SETUP =
  "CREATE TABLE notes (id INTEGER PRIMARY KEY, body); INSERT INTO notes VALUES (1, 'a')";
const BULK =
  "CREATE TABLE bulk (filler); INSERT INTO bulk SELECT randomblob(4000) FROM generate_series(1, 1200)";
const BODIES = "SELECT body FROM notes ORDER BY id";
const add = (body: string) => `INSERT INTO notes (body) VALUES ('${body}')`;
const upsert = (id: number, body: string) =>
  `INSERT INTO notes VALUES (${id}, '${body}') ON CONFLICT (id) DO UPDATE SET body = excluded.body`;

/** A few pages, of a database that has over a thousand. */
const SMALL_SYNC_BYTES = 5 * 4096;

const cluster = await Cluster.start("sync");
const folder = await mkdtemp(join(tmpdir(), "flotilla-sync-"));
after(() => rm(folder, { recursive: true }));

async function newFile(): Promise<string> {
  return join(await mkdtemp(join(folder, "replica-")), "local.db");
}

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
  const client = await connect({ path, url: database.url(edge), authToken: database.token });
  return {
    sync: () => client.pull(),
    write: (sql) => client.exec(sql).then(() => client.push()),
    column: async (sql) => {
      const statement = (await client.prepare(sql)) as { pluck(): { all(): Promise<unknown[]> } };
      return statement.pluck().all();
    },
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
      const path = await newFile();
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
      const replica = await open(database, await newFile());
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
      const replica = await open(database, await newFile());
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
        await newFile(),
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
      const path = await newFile();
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

describe("a push", () => {
  it("keeps nothing if one row fails, and loses nothing in the replica", async () => {
    const database = await cluster.newDatabase(SETUP);
    const replica = await openTurso(database, await newFile());
    const swap = "INSERT INTO notes VALUES (2, zeroblob(9000000)); DELETE FROM notes WHERE id = 1";
    await assert.rejects(replica.write(swap), /nothing was kept/);
    await database.column("INSERT INTO notes VALUES (3, 'c')");
    await replica.sync();
    assert.deepEqual(await database.column(BODIES), ["a", "c"]);
    assert.deepEqual(await replica.column("SELECT id FROM notes"), [2, 3]);
  });

  for (const [name, hadPushed] of [
    ["first", false],
    ["later", true],
  ] as const) {
    it(`is not sent again after a restore has undone a ${name} one`, async () => {
      const database = await cluster.newDatabase(SETUP);
      const replica = await openTurso(database, await newFile());
      if (hadPushed) await replica.write("UPDATE notes SET body = 'a'");
      const restore = await restorePoint(database);
      await replica.write("DELETE FROM notes WHERE id = 1");
      await database.column(
        "INSERT INTO turso_sync_last_change_id SELECT 'it''s ' || value, 1, 2 FROM generate_series(1, 50000)",
      );
      await restore();
      await replica.write("INSERT INTO notes VALUES (2, 'b')");
      await assertSyncs(replica, "ab");
      await replica.write(add("c"));
      assert.deepEqual(await database.column(BODIES), ["a", "b", "c"]);
      assert.deepEqual(await database.column("PRAGMA integrity_check"), ["ok"]);
    });
  }

  it("has a trigger's rows written once", async () => {
    const database = await cluster.newDatabase(
      `${SETUP}; CREATE TABLE log (body);
       CREATE TRIGGER logs AFTER INSERT ON notes BEGIN INSERT INTO log VALUES (new.body); END`,
    );
    let skipped = "";
    const client = await connect({
      path: await newFile(),
      url: database.url(),
      authToken: database.token,
      transform: ({ tableName }) => (tableName === skipped ? { operation: "skip" } : null),
    });
    await client.exec("INSERT INTO notes (body) VALUES ('b'), ('c'), ('d')");
    await database.column("UPDATE notes SET body = 'z'");
    await client.pull();
    await assert.rejects(client.push(), /the trigger logs/);
    skipped = "log";
    await client.push();
    assert.deepEqual(await database.column("SELECT body FROM log"), ["b", "c", "d"]);
  });

  it("gets past a conflict that its transform leaves out, and pulls again", async () => {
    const database = await cluster.newDatabase(
      `${SETUP}; CREATE UNIQUE INDEX once ON notes (body)`,
    );
    let skipped = 0;
    const client = await connect({
      path: await newFile(),
      url: database.url(),
      authToken: database.token,
      transform: ({ id }) => (id === skipped ? { operation: "skip" } : null),
    });
    await client.exec("INSERT INTO notes VALUES (7, 'b'), (8, 'c')");
    await database.column(add("b"));
    await assert.rejects(client.push(), /UNIQUE/);
    skipped = 7;
    await client.push();
    assert.equal(await client.pull(), true);
    assert.deepEqual(await database.column(BODIES), ["a", "b", "c"]);
  });

  for (const pushesFirst of [true, false]) {
    it(`gets past a conflict that a pull ${pushesFirst ? "after" : "before"} it has met`, async () => {
      const database = await cluster.newDatabase(
        `${SETUP}; CREATE UNIQUE INDEX once ON notes (body)`,
      );
      const replica = await openTurso(database, await newFile());
      await replica.column("INSERT INTO notes VALUES (7, 'b'), (8, 'c')");
      await database.column(add("b"));
      if (pushesFirst) await assert.rejects(replica.write("SELECT 1"), /UNIQUE/);
      await assert.rejects(replica.sync(), /UNIQUE/);
      assert.deepEqual(await replica.column(BODIES), ["a", "b", "c"]);
      assert.deepEqual(await database.column("SELECT name FROM sqlite_schema"), ["notes", "once"]);
      await replica.write("DELETE FROM notes WHERE id = 7");
      await assertSyncs(replica, "abc");
      assert.deepEqual(await replica.column("PRAGMA integrity_check"), ["ok"]);
    });
  }

  it("upserts a parent that it has never seen if transform makes that an UPDATE", async () => {
    const database = await cluster.newDatabase(`${SETUP}; ${TAGS}`);
    const options = { path: await newFile(), url: database.url(), authToken: database.token };
    const plain = await connect(options);
    await database.client().executeMultiple(`${add("b")}; INSERT INTO tags VALUES ('x', 2)`);
    await plain.exec(upsert(2, "A"));
    await assert.rejects(plain.push(), /would overwrite/);
    await plain.close();
    const client = await connect({
      ...options,
      transform: ({ tableName, id, after }) =>
        tableName === "notes" && after
          ? {
              operation: "rewrite",
              stmt: {
                sql: "UPDATE notes SET body = ? WHERE id = ?",
                values: [after["body"], id],
              },
            }
          : null,
    });
    await client.push();
    assert.deepEqual(await database.column("SELECT body FROM notes JOIN tags"), ["a", "A"]);
  });

  it("does not overwrite a row that has taken the id of one which it had", async () => {
    const database = await cluster.newDatabase(`${SETUP}; ${add("old")}`);
    const replica = await openTurso(database, await newFile());
    await replica.write("DELETE FROM notes WHERE id = 2");
    await database.column(add("theirs"));
    await assert.rejects(replica.write(add("mine")), /would overwrite/);
    assert.deepEqual(await database.column(BODIES), ["a", "theirs"]);
  });

  it("arrives under a trigger that tidies one of its values", async () => {
    const tidy = "UPDATE notes SET body = lower(NEW.body) WHERE id = NEW.id";
    const database = await cluster.newDatabase(
      `${SETUP}; CREATE TRIGGER tidy AFTER INSERT ON notes BEGIN ${tidy}; END`,
    );
    await (await openTurso(database, await newFile())).write(add("B"));
    assert.deepEqual(await database.column(BODIES), ["a", "b"]);
  });

  it("does not overwrite a row that only another replica has", async () => {
    const database = await cluster.newDatabase(SETUP);
    const first = await openTurso(database, await newFile());
    const second = await openTurso(database, await newFile());
    await second.write("UPDATE notes SET body = 'A'");
    await first.write(add("b"));
    await first.sync();
    await openTurso(database, await newFile());
    await assert.rejects(second.write(add("x")), /would overwrite/);
    assert.deepEqual(await database.column(BODIES), ["A", "b"]);
  });

  it("upserts several rows with integer keys at once", async () => {
    const database = await cluster.newDatabase(SETUP);
    await (await openTurso(database, await newFile())).write(add("b"));
    const replica = await openTurso(database, await newFile());
    await replica.write(
      "INSERT INTO notes VALUES (1, 'a'), (2, 'B') ON CONFLICT DO UPDATE SET body = excluded.body",
    );
    assert.deepEqual(await database.column(BODIES), ["a", "B"]);
  });

  it("is applied once if its request is sent twice", async () => {
    const database = await cluster.newDatabase("CREATE TABLE log (body)");
    const client = await connect({
      path: await newFile(),
      url: database.url(),
      authToken: database.token,
      fetch: async (url, request) => {
        await (await fetch(url, request)).arrayBuffer();
        return fetch(url, request);
      },
    });
    await client.exec("INSERT INTO log VALUES ('a')");
    await client.push();
    assert.deepEqual(await database.column("SELECT body FROM log"), ["a"]);
  });

  const TAGS = "CREATE TABLE tags (id TEXT PRIMARY KEY, note REFERENCES notes ON DELETE CASCADE)";
  const onNotes = (event: string, body: string) =>
    `INSERT INTO tags (id) VALUES ('x'), ('y'); CREATE TRIGGER t AFTER ${event} ON notes BEGIN ${body}; END`;
  for (const [harm, setup, change, error] of [
    [
      "fire a delete trigger for a REPLACE",
      `ALTER TABLE tags DROP note; ${onNotes("DELETE", "DELETE FROM tags")}`,
      "REPLACE INTO notes VALUES (1, 'b')",
      /the trigger t/,
    ],
    [
      "run a trigger twice",
      onNotes("INSERT", "DELETE FROM tags WHERE id = (SELECT min(id) FROM tags)"),
      add("b"),
      /would make again/,
    ],
    [
      "delete the children of a row that gets another key",
      "INSERT INTO tags VALUES ('x', 1)",
      "INSERT INTO notes VALUES (1, '') ON CONFLICT DO UPDATE SET id = 5",
      /would not be pushed/,
    ],
    [
      "skip a row whose key is NULL",
      "INSERT INTO tags VALUES (NULL, 1)",
      "DELETE FROM tags",
      /has a NULL/,
    ],
  ] as const) {
    it(`is refused if it would ${harm}`, async () => {
      const database = await cluster.newDatabase(`${SETUP}; ${TAGS}; ${setup}`);
      const before = await database.column("SELECT id FROM tags");
      const replica = await openTurso(database, await newFile());
      await assert.rejects(replica.write(change), error);
      assert.deepEqual(await database.column("SELECT id FROM tags"), before);
    });
  }

  it("may reuse a deleted parent's id if it sends each transaction by itself", async () => {
    const database = await cluster.newDatabase(
      `${SETUP}; ${TAGS}; INSERT INTO tags VALUES ('x', 1)`,
    );
    const client = await connect({
      path: await newFile(),
      url: database.url(),
      authToken: database.token,
      pushOperationsThreshold: 1,
    });
    await client.exec(`DELETE FROM notes; ${add("b")}`);
    await client.push();
    assert.deepEqual(
      await database.column(`SELECT body FROM notes UNION ALL SELECT id FROM tags`),
      ["b"],
    );
  });

  it("does not delete the children of a parent that it replaces", async () => {
    const database = await cluster.newDatabase(
      `${SETUP}; CREATE TABLE tags (note REFERENCES notes ON DELETE CASCADE); INSERT INTO tags VALUES (1)`,
    );
    const replica = await openTurso(database, await newFile());
    await assert.rejects(replica.write("REPLACE INTO notes VALUES (1, 'b')"), /ON DELETE/);
    assert.deepEqual(await database.column("SELECT note FROM tags"), [1]);
  });
});

describe("a libSQL replica's writes", () => {
  const open = async (syncUrl: string, authToken: string) =>
    createClient({ url: `file:${await newFile()}`, syncUrl, authToken });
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

  it("have them off behind an unknown proxy too, but only in a migration", async (test) => {
    const database = await cluster.newDatabase(FAMILY);
    const client = await open(await lossyProxy(test, database.url(), []), database.token);
    await client.migrate(REBUILD);
    await assert.rejects(client.migrate([...REBUILD, "DROP TABLE absent"]), /no such table/);
    await assert.rejects(client.execute("PRAGMA foreign_keys = OFF"), /public_url/);
    await client.execute("PRAGMA foreign_keys=off");
    await assert.rejects(client.execute("DELETE FROM notes"), /public_url/);
    await client.migrate(REBUILD);
    assert.deepEqual(await database.column("SELECT note FROM tags"), [1]);
    await client.execute("DELETE FROM notes");
    assert.deepEqual(await database.column("SELECT note FROM tags"), []);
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
    const replica = await openLibsql(database, await newFile());
    await database.client().executeMultiple(BULK);
    await replica.write(add("b"));
    assert.ok((await replica.bytesReceived()) < SMALL_SYNC_BYTES);
    await database.column(add("c"));
    await assertSyncsLittle(replica, "abc");
  });

  it("has the same frames for a replica that died before noting them, and for a copy", async () => {
    const database = await cluster.newDatabase(SETUP);
    const [path, copy] = [await newFile(), await newFile()];
    const replica = await openLibsql(database, path);
    const noted = await readFile(`${path}-info`);
    await replica.write(add("b"));
    await cp(join(path, ".."), join(copy, ".."), { recursive: true });
    await writeFile(`${copy}-info`, noted);
    await database.column(add("c"));
    await assertSyncs(await openLibsql(database, copy), "abc");
    await assertSyncs(replica, "abc");
  });

  it("brings two copies to the database that has taken their name", async () => {
    const first = await cluster.newDatabase(SETUP);
    const named = first.withToken(await first.account.groupToken());
    const [path, copy] = [await newFile(), await newFile()];
    const behind = await openLibsql(named, path);
    await cp(join(path, ".."), join(copy, ".."), { recursive: true });
    await first.client().executeMultiple(BULK);
    const ahead = await openLibsql(named, copy);
    await assertSyncs(ahead, "a");
    ok(await first.account.tryDelete("app"));
    const second = await first.account.create("app", `${SETUP}; ${add("x")}; ${BULK}`);
    await assertSyncs(behind, "ax");
    await assertSyncs(ahead, "ax");
    await second.column(add("y"));
    await assertSyncsLittle(behind, "axy");
    await assertSyncsLittle(ahead, "axy");
  });

  it("comes to an end while others write without a pause", async (test) => {
    const database = await cluster.newDatabase(`${SETUP}; CREATE TABLE noise (n)`);
    const replica = await openLibsql(database, await newFile());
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
      path: await newFile(),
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
    const replica = await openTurso(database, await newFile());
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
    const path = await newFile();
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

  it("is refused to a token for tables, under block_reads, and for pushed pages", async () => {
    const database = await cluster.newDatabase(SETUP);
    const { token } = database;
    const offline = createClient({
      url: `file:${await newFile()}`,
      syncUrl: database.url(),
      authToken: token,
      offline: true,
    });
    await offline.execute(add("b"));
    await assert.rejects(async () => offline.sync(), /cannot push pages/);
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
  });
});
