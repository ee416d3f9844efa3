// Release 0.5.0 put triggers into each replica of @tursodatabase/sync, and those wrote notes among
// its changes. The archive has a stopped cluster of that release, and replicas with unsent changes.
// To make it again, run this against that release: STORE_REPLICAS=1 node build/stored-replicas.test.js
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { mkdir, readFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { describe, it } from "node:test";
import { Account, Database } from "./support/account.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { configure, minted } from "./support/reshape.js";
import { packCluster, setSecrets, unpackCluster } from "./support/stored.js";
import { openReplica, type TursoReplica } from "./support/turso-replica.js";

const ARCHIVE = join(import.meta.dirname, "../stored-replicas/0.5.0.tar.gz");
const NAMES = ["early", "pushes", "pulls", "conflicts", "uploads"];
const SETUP = `
  CREATE TABLE people (id INTEGER PRIMARY KEY, name UNIQUE, visits DEFAULT 0);
  INSERT INTO people (name) VALUES ('ann'), ('bob');
  CREATE TABLE pets (id TEXT PRIMARY KEY, owner REFERENCES people ON DELETE CASCADE);
  INSERT INTO pets VALUES ('cat', 1), ('dog', 2);
  CREATE TABLE tags (id TEXT PRIMARY KEY); INSERT INTO tags VALUES ('old');
  CREATE TRIGGER t AFTER DELETE ON tags BEGIN SELECT 1; END;
  CREATE TABLE log (body); CREATE TABLE ticks (n)`;
const visit = (...names: string[]) =>
  `INSERT INTO people (name) VALUES ('${names.join("'), ('")}') ON CONFLICT DO UPDATE SET visits = visits + 1`;
const ALL = `SELECT name || visits FROM people UNION ALL SELECT id FROM pets
  UNION ALL SELECT id FROM tags UNION ALL SELECT body FROM log ORDER BY 1`;
const PUSHED = ["ann0", "bob0", "cat", "dog", "old", "sent", "sent again"];
const UNSENT = ["ann2", "bob1", "cat", "cy0", "dog", "new", "sent", "sent again", "unsent"];
const GUARDS = "SELECT name FROM sqlite_schema WHERE name GLOB '__turso_internal_flotilla_*'";
const NOTES = "SELECT change_id FROM turso_cdc WHERE table_name = 'turso_sync_note'";

const pathOf = (cluster: Cluster, name: string) => join(cluster.dir, "replicas", name, "local.db");

async function pullNews(replica: TursoReplica, database: Database): Promise<void> {
  await database.column("INSERT INTO ticks VALUES (1)");
  assert.equal(await replica.pull(), true);
}

/** Each replica has pushed and pulled, and holds notes from before and after its last pull. */
async function store(): Promise<void> {
  const cluster = await Cluster.start("store-replicas", ["--sites", "1"]);
  const account = await cluster.newAccount();
  for (const name of NAMES) {
    const database = await account.create(name, SETUP);
    await mkdir(dirname(pathOf(cluster, name)), { recursive: true });
    const replica = await openReplica(database, { path: pathOf(cluster, name) });
    await replica.write("INSERT INTO log VALUES ('sent')");
    await pullNews(replica, database);
    await replica.write("INSERT INTO log VALUES ('sent again')");
    await replica.exec(visit("ann"));
    await pullNews(replica, database);
    await replica.exec(visit("bob", "cy", "ann"));
    await replica.exec("DELETE FROM tags; INSERT INTO tags VALUES ('new')");
    await replica.exec("INSERT INTO log VALUES ('unsent')");
    if (name === "uploads") await replica.checkpoint();
    await replica.close();
  }
  await cluster.down();
  await packCluster(cluster.dir, ARCHIVE, "replicas");
}

async function start(): Promise<Account> {
  const cluster = await Cluster.plan("stored-replicas");
  await unpackCluster(ARCHIVE, cluster.dir);
  const secret = randomBytes(32).toString("hex");
  await setSecrets(cluster.dir, { admin_token: secret, node: secret, tokens: [secret] });
  await cluster.up();
  return new Account(cluster, "org-1", secret);
}

if (process.env.STORE_REPLICAS) {
  await store();
} else {
  const account = await start();
  const { cluster } = account;

  const open = async (name: string) => {
    const database = await minted(new Database(account, name, "", ""), "");
    const replica = await openReplica(database, { path: pathOf(cluster, name) });
    assert.notDeepEqual(await replica.column(GUARDS), []);
    assert.ok((await replica.column(NOTES)).length >= 3);
    assert.deepEqual(await replica.column(ALL), UNSENT);
    assert.deepEqual(await database.column(ALL), PUSHED);
    return { database, replica };
  };

  /** The unsent changes arrive once, and so do later ones. */
  const assertGoesOn = async (replica: TursoReplica, database: Database) => {
    await configure(database, { accept_pushes: true });
    await replica.push();
    await replica.push();
    assert.deepEqual(await database.column(ALL), UNSENT);
    await pullNews(replica, database);
    await replica.write(visit("ann"));
    await pullNews(replica, database);
    await replica.push();
    for (const side of [database, replica]) {
      assert.deepEqual(await side.column(ALL), UNSENT.with(0, "ann3"));
      assert.deepEqual(await side.column(GUARDS), []);
      assert.deepEqual(await side.column("PRAGMA integrity_check"), ["ok"]);
    }
    assert.deepEqual(await replica.column(NOTES), []);
  };

  describe("a replica with the guards of release 0.5.0", () => {
    it("pulls before the finalize, and keeps its changes until it may push", async () => {
      const { database, replica } = await open("early");
      await assert.rejects(replica.push(), /replica; its owner can set/);
      await pullNews(replica, database);
      assert.deepEqual(await replica.column(ALL), UNSENT);

      await flotilla("fleet", "upgrade", "--finalize", "--dir", cluster.dir);
      await assertGoesOn(replica, database);
    });

    it("pushes before it pulls", async () => {
      const { database, replica } = await open("pushes");
      await assertGoesOn(replica, database);
    });

    it("pulls several times before it pushes", async () => {
      const { database, replica } = await open("pulls");
      for (let round = 0; round < 3; round++) {
        await pullNews(replica, database);
        assert.deepEqual(await replica.column(ALL), UNSENT);
      }
      await assertGoesOn(replica, database);
    });

    it("goes on after its first pull has failed", async () => {
      const { database, replica } = await open("conflicts");
      await database.column("INSERT INTO people (id, name) VALUES (9, 'cy')");
      await assert.rejects(replica.pull(), /UNIQUE/);
      assert.deepEqual(await replica.column(ALL), UNSENT);
      await database.column("DELETE FROM people WHERE id = 9");
      await replica.pull();
      await assertGoesOn(replica, database);
    });

    it("can be uploaded, and leaves its guards behind", async () => {
      const database = await account.create("uploaded");
      const uploaded = await fetch(`${database.url()}v1/upload`, {
        method: "POST",
        headers: { authorization: `Bearer ${database.token}` },
        body: await readFile(pathOf(cluster, "uploads")),
      });
      assert.equal(uploaded.status, 200, await uploaded.text());
      assert.deepEqual(await database.column(GUARDS), []);
      await assertGoesOn(await openReplica(database), database);
    });
  });
}
