import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { describe, it } from "node:test";
import { LAUNCHER } from "../support/cluster.js";
import { run, type Setting } from "../support/command.js";
import { cluster } from "./cluster.js";

async function succeeds(args: string[], setting: Setting = {}): Promise<string> {
  const { status, stdout, stderr } = await run(args, {
    env: { FLOTILLA_DIR: cluster.dir },
    ...setting,
  });
  assert.equal(status, 0, stderr);
  return stdout;
}

async function fails(args: string[], message: RegExp, setting: Setting = {}): Promise<void> {
  const { status, stderr } = await run(args, { env: { FLOTILLA_DIR: cluster.dir }, ...setting });
  assert.notEqual(status, 0);
  assert.match(stderr, message);
  assert.doesNotMatch(stderr, /Exception/);
}

describe("the command line", () => {
  it("takes a new user from an organization to a query", async () => {
    await fails(["db", "list"], /no organization is in use/);
    await succeeds(["org", "create", "cli", "--storage-limit", "1GB"]);
    assert.match(await succeeds(["db", "create", "shop"]), /\/db\/cli\/shop\//);
    await fails(["db", "create", "shop"], /shop/);

    const sql =
      "create table t(a, b); insert into t values (1, '東京'), (null, x'00ff'); select * from t";
    assert.equal(
      await succeeds(["shell", "shop", sql], { env: { FLOTILLA_DIR: cluster.dir, LC_ALL: "C" } }),
      "a     b\n----  -------\n1     東京\nNULL  x'00ff'\n",
    );
    assert.match(await succeeds(["usage", "shop"]), /Rows written +2\n/);
    assert.match(await succeeds(["org", "show"]), /History +a day\n/);
    assert.match(await succeeds(["org", "list"]), /\ncli +\d+ .* 1\.0 GB\n/);
    assert.match(await succeeds(["status"]), /sequencer[^]*Nothing is stuck/);
  });

  it("stops a script at its first error, and rolls back", async () => {
    const input = "\uFEFFbegin;\r\ndelete from t;\r\nselect nope;\r\ncommit;\r\n";
    await fails(["shell", "shop"], /line 3: no such column: nope/, { input });
    await fails(["shell", "shop", "begin; delete from t;"], /without a COMMIT/);
    await fails(["shell", "shop"], /not UTF-8/, { input: Buffer.from("select 'é';", "latin1") });
    await fails(["shell", "shop", "select 'caf\uFFFD'"], /not UTF-8/);

    const counted = await succeeds(["shell", "shop", "select count(*) n from t", "--json"]);
    assert.deepEqual(JSON.parse(counted), { columns: ["n"], rows: [[2]], affected_rows: 0 });
  });

  it("fails a script whose transaction had expired when it ended", async () => {
    const shell = spawn(LAUNCHER, ["shell", "shop", "--dir", cluster.dir]);
    const exit = once(shell, "close");
    shell.stdin.write("begin; delete from t; select 'deleted';\n");
    await once(shell.stdout, "data");
    // This write gets the lock once the idle transaction has been rolled back.
    await succeeds(["shell", "shop", "update t set a = a"]);
    shell.stdin.end();
    assert.deepEqual(await exit, [1, null]);
  });

  it("takes SQL that starts with a comment, and fails if it cannot print", async () => {
    assert.equal(await succeeds(["shell", "shop", "-- one\nselect 1 n"]), "n\n-\n1\n");
    await fails(["shell", "shop", "--jsn"], /Unknown option: '--jsn'/);
    const toFullDisk = ["-c", '"$0" db list >/dev/full', LAUNCHER];
    await fails(toFullDisk, /output could not be written/, { program: "sh" });
  });

  it("branches, protects and deletes with only a URL and an API token", async () => {
    const token = await succeeds(["token", "api"]);
    const remote = { env: { FLOTILLA_URL: cluster.edge(1), FLOTILLA_TOKEN: token } };
    await succeeds(["db", "create", "preview", "--from", "shop"], remote);
    assert.equal(await succeeds(["shell", "preview", ".tables"], remote), "t\n");
    await succeeds(["db", "config", "shop", "--delete-protection"], remote);

    await fails(["db", "delete", "shop", "--yes"], /protect/, remote);
    await fails(["db", "delete", "preview"], /--yes/, remote);
    await succeeds(["db", "delete", "preview", "--yes"], remote);
    assert.match(await succeeds(["db", "list"], remote), /^NAME.*\nshop .*\n$/);
    await fails(["status"], /admin token/, remote);
  });

  it("explains bad usage", async () => {
    await fails(["statsu"], /Did you mean.*status/);
    await fails(["org", "update", "cli", "--storage-limit", "lots"], /'lots' is not a size/);
    await fails(["shard", "override", "1000"], /--accept-data-loss/);
    await fails(["status", "--dir", "/nonexistent"], /flotilla up/);
  });
});
