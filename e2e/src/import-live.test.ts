import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { cp, stat, truncate } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { promisify } from "node:util";
import { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { run } from "./support/command.js";

const cluster = await Cluster.start("import-live", ["--sites", "1"]);
const account = await cluster.newAccount();

const TRANSFER = `BEGIN IMMEDIATE; UPDATE accounts SET balance = balance - 1 WHERE id = 1;
  UPDATE accounts SET balance = balance + 1 WHERE id = 20000; COMMIT;\n`;

async function makeFile(name: string, script: string): Promise<string> {
  const file = join(cluster.dir, `${name}.db`);
  await promisify(execFile)("sqlite3", ["-bail", file, script]);
  return file;
}

function importAs(name: string, file: string) {
  return run(["db", "import", name, file, "--dir", cluster.dir, "--org", account.slug]);
}

for (const mode of ["delete", "memory", "wal"]) {
  it(`a file that is being written in journal mode ${mode} gives whole transactions`, async () => {
    const setting = `PRAGMA journal_mode = ${mode};`;
    const file = await makeFile(
      mode,
      `${setting} CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INT, note BLOB);
      INSERT INTO accounts SELECT value, 1000000, zeroblob(1000) FROM generate_series(1, 20000);`,
    );
    const options = ["-bail", "-cmd", ".timeout 60000", file];
    const app = spawn("sqlite3", options, { stdio: ["pipe", "ignore", "inherit"] });
    const ended = once(app, "exit");
    app.stdin.write(`${setting} PRAGMA synchronous = OFF;\n`);
    const timer = setInterval(() => app.stdin.write(TRANSFER), 20);
    try {
      const outcome = await importAs(mode, file);
      assert.equal(outcome.status, 0, outcome.stderr);
    } finally {
      clearInterval(timer);
      app.stdin.end();
    }
    assert.deepEqual(await ended, [0, null]);

    const database = new Database(account, mode, "", await account.groupToken());
    assert.deepEqual(await database.column("SELECT sum(balance - 1000000) FROM accounts"), [0]);
  });
}

it("a file that is cut short within its last page is refused", async () => {
  const file = await makeFile("cut", "CREATE TABLE t AS SELECT randomblob(100000) AS a");
  await truncate(file, (await stat(file)).size - 100);
  assert.equal((await importAs("cut", file)).status, 1);
  assert.deepEqual((await account.names()).includes("cut"), false);
});

it("and so it is with a journal beside it", async () => {
  const script = "PRAGMA journal_mode = persist; CREATE TABLE t AS SELECT randomblob(100000) AS a";
  const file = await makeFile("cut-beside", script);
  assert.equal((await importAs("whole-beside", file)).status, 0);
  await truncate(file, (await stat(file)).size - 100);
  assert.match((await importAs("cut-beside", file)).stderr, /cut short/);
});

it("and one that lacks a whole page which is not in its WAL", async () => {
  const script = "CREATE TABLE u (a); CREATE TABLE t AS SELECT randomblob(100000) AS a";
  const file = await makeFile("cut-page", `PRAGMA journal_mode = wal; ${script}`);
  const growth = "INSERT INTO u VALUES (zeroblob(50000)); DELETE FROM u";
  const keepWal = ".dbconfig no_ckpt_on_close on";
  await promisify(execFile)("sqlite3", ["-bail", file, keepWal, `BEGIN; ${growth}; COMMIT`]);
  await cp(`${file}-wal`, `${file}.cut-wal`);
  await cp(file, `${file}.cut`);
  await truncate(`${file}.cut`, (await stat(file)).size - 4096);

  assert.equal((await importAs("whole-pages", file)).status, 0);
  assert.match((await importAs("cut-page", `${file}.cut`)).stderr, /cut short/);
});
