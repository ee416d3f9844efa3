import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, stat } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { describe, it } from "node:test";
import { promisify } from "node:util";
import { Cluster, flotilla, LAUNCHER } from "./support/cluster.js";
import { sleep, times } from "./support/wait.js";

const cluster = await Cluster.plan("up", ["--sites", "2", "--nodes-per-site", "2"]);
const printed = await cluster.up();
const database = await cluster.newDatabase("CREATE TABLE t (x); INSERT INTO t VALUES ('kept')");

function assertNoneRuns(): void {
  assert.deepEqual(
    cluster.nodes.filter((node) => node.isRunning).map((node) => node.name),
    [],
  );
}

describe("flotilla up", () => {
  it("writes cluster.json, for its owner alone", async () => {
    assert.equal((await stat(join(cluster.dir, "cluster.json"))).mode & 0o777, 0o600);
    assert.equal(cluster.edge(0), `http://127.0.0.1:${cluster.port}`);
    const sites = cluster.withRole("host").map((node) => node.entry.site);
    assert.deepEqual(sites, ["site-1", "site-1", "site-2", "site-2"]);
    assert.deepEqual(cluster.node("site-1-a").entry.roles, ["edge", "routing", "host"]);
    for (const { entry } of cluster.nodes) {
      assert.equal(await readFile(`/proc/${entry.pid}/comm`, "utf8"), "java\n");
      assert.ok((await stat(entry.data_dir)).isDirectory());
    }
  });

  it("prints its addresses, and a first query that works when pasted", async () => {
    assert.ok(cluster.edges.every((url) => printed.includes(url)));
    const pasted = printed.split("\n").filter((line) => line.startsWith(`  ${LAUNCHER} `));
    const { stdout } = await promisify(execFile)("bash", ["-ec", pasted.join("\n")]);
    assert.match(stdout, /Hello from SQLite 3\./);
  });

  it("refuses a folder whose cluster is running, and leaves that cluster alone", async () => {
    await assert.rejects(flotilla(...cluster.upArguments, "--detach"), /already running/);
    await times(4, async (edge) => {
      assert.deepEqual(await database.column("SELECT x FROM t", edge), ["kept"]);
    });
  });

  it("does not restart a node that dies", async () => {
    const node = cluster.node("site-2-b");
    await node.kill();
    await sleep(2_000);
    await assert.rejects(node.metrics());
  });

  it("is undone by down, which also stops a node that was restarted by hand", async () => {
    await cluster.node("site-2-b").start();
    await cluster.down();
    assertNoneRuns();
  });

  it("has all its data when run again, and stops on Ctrl-C", async (test) => {
    const up = spawn(LAUNCHER, cluster.upArguments, { stdio: ["ignore", "pipe", "inherit"] });
    test.after(() => up.kill());
    const exited = once(up, "exit");
    for await (const line of createInterface(up.stdout)) {
      if (line.includes("Ctrl-C")) {
        break;
      }
    }
    await cluster.load();
    assert.deepEqual(await database.column("SELECT x FROM t", 3), ["kept"]);
    await database.account.assertUsage({ writes: 2, databases: 1 });
    await database.account.create("another");

    up.kill("SIGINT");
    await exited;
    assertNoneRuns();
  });
});
