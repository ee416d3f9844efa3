import assert from "node:assert/strict";
import { cp, readFile, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { Cluster, type Status } from "./support/cluster.js";
import { assertError, ok } from "./support/http.js";
import type { Node } from "./support/node.js";
import { eventually } from "./support/wait.js";

const cluster = await Cluster.start("set-back");
const hosts = cluster.withRole("host");
const HALTED = /has lost confirmed writes, and is halted/;

async function copyFolder(node: Node): Promise<void> {
  await node.kill();
  await cp(node.entry.data_dir, `${node.entry.data_dir}.old`, { recursive: true });
}

/** A reboot loses the mark in shared memory, by which the node would know its disk for old. */
async function rebootOnCopy(node: Node): Promise<void> {
  const mark = /\/dev\/shm\/flotilla-\w+/.exec(await readFile(`/proc/${node.pid}/maps`, "utf8"));
  assert.ok(mark);
  await node.kill();
  await rm(mark[0]);
  await rm(node.entry.data_dir, { recursive: true });
  await rename(`${node.entry.data_dir}.old`, node.entry.data_dir);
}

/** By the end of a third poll, a control node has stored what a second one found. */
async function witnessed(): Promise<void> {
  await Promise.all(
    cluster.withRole("control").map(async (control) => {
      const polls = () => control.metric("flotilla_witness_polls_total");
      const before = await polls();
      await eventually(async () => {
        assert.ok((await polls()) >= before + 3);
      });
    }),
  );
}

async function overrideAll(shards: Status["shards"]): Promise<void> {
  await Promise.all(
    shards.map(({ shard }) =>
      eventually(async () =>
        ok(await cluster.admin(`/shards/${shard}/override`, { body: { accept_data_loss: true } })),
      ),
    ),
  );
  await cluster.healthy();
}

it("shards whose disks have all gone back halt and say why, until an override", async () => {
  const database = await cluster.newDatabase("CREATE TABLE t (a); INSERT INTO t VALUES (1)");
  await Promise.all(hosts.map(copyFolder));
  await Promise.all(hosts.map((host) => host.start()));
  await cluster.healthy();
  await database.column("INSERT INTO t VALUES (2)");
  await witnessed();

  await Promise.all(hosts.map(rebootOnCopy));
  await rm(join(cluster.dir, "marks"), { recursive: true, force: true, maxRetries: 5 });
  await Promise.all(hosts.map((host) => host.start()));

  const { shards } = await eventually(async () => {
    const status = ok(await cluster.admin<Status>("/status"));
    assert.match(status.stuck.join(), HALTED);
    for (const host of hosts) {
      assert.ok((await host.metric("flotilla_replicas_halted")) > 0);
    }
    assert.ok(
      status.shards.every(({ replicas }) => replicas.some(({ role }) => role === "halted")),
    );
    return status;
  });
  assertError(await database.probe(), 503, HALTED);
  const log = await readFile(join(cluster.dir, "logs", "site-1-a.log"), "utf8");
  assert.match(log, /"ERROR".*is halted on this node/);

  await overrideAll(shards);
  await database.column("INSERT INTO t VALUES (3)");
  await witnessed();
  assert.deepEqual(await database.column("SELECT a FROM t"), [1, 3]);
});

it("after a reboot, the second marks still show that the disks are old", async () => {
  const database = await cluster.newDatabase("CREATE TABLE t (a); INSERT INTO t VALUES (1)");
  await Promise.all(hosts.map(copyFolder));
  await Promise.all(hosts.map((host) => host.start()));
  await cluster.healthy();
  await database.column("INSERT INTO t VALUES (2)");

  await Promise.all(hosts.map(rebootOnCopy));
  await Promise.all(hosts.map((host) => host.start()));

  const { shards } = await eventually(async () => {
    const status = ok(await cluster.admin<Status>("/status"));
    assert.match(status.stuck.join(), /this node's disk is an old copy/);
    return status;
  });
  assert.equal((await database.probe()).status, 503);
  await overrideAll(shards);
  assert.deepEqual(await database.column("SELECT a FROM t"), [1]);
});
