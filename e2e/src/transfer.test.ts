import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { promisify } from "node:util";
import type { Database, Usage } from "./support/account.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { assertError, ok, type Reply } from "./support/http.js";
import { eventually } from "./support/wait.js";

const cluster = await Cluster.start("transfer");
const account = await cluster.newAccount();

const SCHEMA = `
  CREATE TABLE child (parent REFERENCES parent);
  CREATE TABLE parent (id INTEGER PRIMARY KEY AUTOINCREMENT, value);
  CREATE VIRTUAL TABLE search USING fts5 (body);
  CREATE TRIGGER indexed AFTER INSERT ON parent WHEN typeof(new.value) = 'text'
    BEGIN INSERT INTO search VALUES (new.value); END;
  CREATE VIEW kinds AS SELECT typeof(value) FROM parent;
  INSERT INTO parent (value) VALUES (9223372036854775807), (-9223372036854775808), (1e999), (7.0),
    (x'00ff'), ('small' || char(13, 10) || 'boats é');
  INSERT INTO child VALUES (1);`;

/** Forty megabytes in rows whose `n` is 0. */
const BULK = `CREATE TABLE bulk AS WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c
  LIMIT 20000) SELECT 0 AS n, randomblob(2000) AS filler FROM c;`;

function scratch(suffix: string): string {
  return join(cluster.dir, randomUUID() + suffix);
}

async function sqlite3(file: string, ...commands: string[]): Promise<string> {
  return (await promisify(execFile)("sqlite3", ["-bail", file, ...commands])).stdout;
}

async function makeFile(script: string): Promise<string> {
  const file = scratch(".db");
  await sqlite3(file, script);
  return file;
}

function cli(...args: string[]): Promise<string> {
  return flotilla("db", ...args, "--dir", cluster.dir, "--org", account.slug);
}

function request(database: Database, path: string, init: RequestInit = {}, edge = 0) {
  const headers = { authorization: `Bearer ${database.token}` };
  return fetch(database.url(edge) + path, { ...init, headers });
}

async function upload(database: Database, body: string | Buffer, edge = 0): Promise<Reply> {
  const response = await request(database, "v1/upload", { method: "POST", body }, edge);
  const { status, headers } = response;
  return { status, headers, body: response.ok ? await response.text() : await response.json() };
}

async function save(response: Response, suffix: string): Promise<string> {
  assert.equal(response.status, 200);
  const file = scratch(suffix);
  await writeFile(file, Buffer.from(await response.arrayBuffer()));
  return file;
}

it("the shell's files and dumps make the round trip through the CLI", async () => {
  const original = await makeFile(`PRAGMA page_size = 1024; PRAGMA journal_mode = WAL; ${SCHEMA}`);
  const dump = await sqlite3(original, ".dump");
  const asSaved = scratch(".sql");
  await writeFile(asSaved, "\ufeff" + dump.replaceAll("\n", "\r\n"));
  const lines = (text: string) => text.replaceAll(" IF NOT EXISTS", "").split("\n").sort();

  for (const [name, input] of Object.entries({ file: original, dump: asSaved })) {
    await cli("import", name, input);
    const [file, sql, reloaded] = [scratch(".db"), scratch(".sql"), scratch(".db")];
    await cli("export", name, file);
    await cli("export", name, sql);
    await sqlite3(reloaded, `.read '${sql}'`);
    for (const copy of [file, reloaded]) {
      assert.equal(await sqlite3(copy, "PRAGMA integrity_check"), "ok\n");
      assert.equal(await sqlite3(copy, "SELECT count(*) FROM search('boats')"), "1\n");
      assert.deepEqual(lines(await sqlite3(copy, ".dump")), lines(dump));
    }
  }
});

it("the CLI imports the commits that are still in a file's log", async () => {
  const file = scratch(".db");
  await sqlite3(file, ".dbconfig no_ckpt_on_close on", "PRAGMA journal_mode = WAL", SCHEMA);
  assert.ok((await readFile(`${file}-wal`)).length > 0);
  await cli("import", "logged", file);
  const copy = scratch(".db");
  await cli("export", "logged", copy);
  assert.equal(await sqlite3(copy, "SELECT count(*) FROM kinds"), "6\n");
});

it("an import keeps the rowids of a file in the legacy format", async () => {
  const rows = `CREATE TABLE t (a); CREATE INDEX i ON t (a DESC);
    INSERT INTO t (rowid, a) VALUES (5, 'x'), (9, 'y')`;
  for (const [name, setting] of [
    ["small-pages", "PRAGMA page_size = 1024"],
    ["with-log", "PRAGMA journal_mode = WAL"],
  ] as const) {
    const file = scratch(".db");
    const options = [".dbconfig legacy_file_format on", ".dbconfig no_ckpt_on_close on"];
    await sqlite3(file, ...options, setting, rows);
    await cli("import", name, file);
    const copy = scratch(".db");
    await cli("export", name, copy);
    assert.equal(
      await sqlite3(copy, "SELECT rowid FROM t ORDER BY a", "PRAGMA integrity_check"),
      "5\n9\nok\n",
    );
  }
});

it("a broken input changes nothing, and the error says where", async () => {
  const broken = "CREATE TABLE t (a);\nINSERT INTO t VALUES (1);\nINSERT INTO u VALUES (2);\n";
  const database = await account.create("retried");
  assertError(await upload(database, broken), 400, /line 3 .*no such table: u/);
  assert.deepEqual(await database.column("SELECT name FROM sqlite_schema"), []);

  const accepted = await upload(database, SCHEMA);
  assert.equal(accepted.headers.get("flotilla-database-id"), database.id);
  const usage = await account.call<{ database: { usage: Usage } }>("/databases/retried/usage");
  const { writes, rows_written } = ok(usage).database.usage;
  assert.deepEqual({ writes, rows_written }, { writes: 1, rows_written: 0 });
  await database.client(1).execute("INSERT INTO parent (value) VALUES ('more boats')");
  assert.deepEqual(await database.column("SELECT count(*) FROM search('boats')", 2), [2]);
  assertError(await upload(database, SCHEMA), 409);

  const file = scratch(".sql");
  await writeFile(file, broken);
  await assert.rejects(cli("import", "never", file), /line 3/);
  assert.ok(!(await account.names()).includes("never"));
});

it("a read-only token exports but does not upload, and a stranger's does neither", async () => {
  const database = await account.create("guarded");
  const options = { authorization: "read-only" } as const;
  const reader = database.withToken(
    (await account.api().databases.createToken("guarded", options)).jwt,
  );
  assertError(await upload(reader, SCHEMA), 403);
  const empty = await save(await request(reader, "export"), ".db");
  assert.equal(await sqlite3(empty, "PRAGMA integrity_check"), "ok\n");

  const stranger = database.withToken((await cluster.newDatabase()).token);
  assertError(await upload(stranger, SCHEMA), 403);
  assert.equal((await request(stranger, "dump")).status, 403);
  assert.equal((await request(database.withToken("none"), "export")).status, 401);
});

it("an export is one snapshot, while writes go on", async () => {
  const database = await account.create("busy", BULK);
  const file = await request(database, "export");
  const dump = await request(database, "dump");
  await database.client(1).execute("UPDATE bulk SET n = 1 WHERE rowid % 10 = 0");
  const reloaded = scratch(".db");
  await sqlite3(reloaded, `.read '${await save(dump, ".sql")}'`);
  for (const copy of [await save(file, ".db"), reloaded]) {
    assert.equal(await sqlite3(copy, "SELECT count(*), sum(n) FROM bulk"), "20000|0\n");
  }
});

it("an edge whose disk takes no copy gives the same dump, while writes go on", async () => {
  const database = await account.create("diskless", SCHEMA + BULK);
  const expected = await (await startDump(database)).text();
  const edge = cluster.withRole("edge").find((node) => cluster.edgeAt(node) === 0);
  assert.ok(edge);
  const folder = join(edge.entry.data_dir, "tmp");
  await rm(folder, { recursive: true });
  await writeFile(folder, "");
  const dump = await startDump(database).finally(async () => {
    await rm(folder);
    await mkdir(folder);
  });
  await database.client(1).execute("UPDATE bulk SET n = 1 WHERE rowid % 10 = 0");
  assert.ok((await dump.text()) === expected, "the dumps differ");
});

it("dumps are limited for a database, and one that is abandoned frees its place", async () => {
  const database = await account.create("popular", BULK);
  const held: Response[] = [];
  while (held.length < 4) {
    held.push(await eventually(() => startDump(database)));
  }
  assert.equal((await request(database, "dump")).status, 429);
  const sibling = await account.create("quiet", "CREATE TABLE t (n)");
  assert.match(await (await startDump(sibling)).text(), /CREATE TABLE t/);
  for (const response of held) {
    await response.body?.cancel();
  }
  await (await eventually(() => startDump(database))).body?.cancel();
});

async function startDump(database: Database): Promise<Response> {
  const response = await request(database, "dump");
  assert.equal(response.status, 200);
  return response;
}

/** Downloads as a proxy may, and runs `meanwhile` before it takes more than the first bytes. */
async function overHttp10(database: Database, path: string, meanwhile: () => Promise<unknown>) {
  const header = `Authorization: Bearer ${database.token}`;
  const curl = spawn("curl", ["--http1.0", "-sf", "-H", header, database.url() + path]);
  const exited = once(curl, "close");
  await once(curl.stdout, "readable");
  await meanwhile();
  curl.stdout.resume();
  await exited;
  return curl.exitCode === 0 ? "whole" : "broken";
}

it("over HTTP/1.0, an export that fails does not end like a whole one", async () => {
  const database = await account.create("proxied", BULK);
  assert.equal(await overHttp10(database, "dump", () => Promise.resolve()), "whole");
  assert.equal(await overHttp10(database, "export", () => Promise.resolve()), "whole");

  const edge = cluster.withRole("edge").find((node) => cluster.edgeAt(node) === 0);
  assert.ok(edge);
  const killed = await overHttp10(database, "dump", () => edge.kill());
  await edge.start();
  await cluster.healthy();
  const deleted = await overHttp10(database, "export", () => account.tryDelete("proxied"));
  assert.deepEqual({ killed, deleted }, { killed: "broken", deleted: "broken" });
});

it("an upload and an export outlast the death of the leader", async () => {
  const bytes = await readFile(await makeFile(BULK));
  const database = await account.create("stubborn");
  const first = await cluster.leaderOf(database);
  const uploading = upload(database, bytes, cluster.edgeAt(first) + 1);
  // The object refuses queries from the first part of an upload to its last.
  while ((await database.column("SELECT 1").catch(() => undefined)) !== undefined) {
    assert.equal(await Promise.race([uploading, Promise.resolve("running")]), "running");
  }
  await first.kill();
  ok(await uploading);
  await first.start();
  await cluster.healthy();

  const second = await cluster.leaderOf(database);
  const exporting = await request(database, "export", {}, cluster.edgeAt(second) + 1);
  await second.kill();
  const exported = await readFile(await save(exporting, ".db"));
  // An upload is marked with the version of the SQLite that checked it.
  exported.copy(bytes, 96, 96, 100);
  assert.ok(bytes.equals(exported));
});
