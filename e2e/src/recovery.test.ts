import assert from "node:assert/strict";
import { mkdir, rm } from "node:fs/promises";
import { describe, it } from "node:test";
import { Cluster, type Status } from "./support/cluster.js";
import { assertError, ok } from "./support/http.js";
import type { Node } from "./support/node.js";
import { exceedLimit, FILES_TABLE, STORAGE_LIMIT } from "./support/storage-limit.js";
import { eventually, times } from "./support/wait.js";

const cluster = await Cluster.start("recovery");
const hosts = cluster.withRole("host");

async function wipe(node: Node): Promise<void> {
  await node.kill();
  await rm(node.entry.data_dir, { recursive: true });
  await mkdir(node.entry.data_dir);
}

async function status(edge = 0): Promise<Status> {
  return ok(await cluster.admin<Status>("/status", {}, edge));
}

describe("an account that is over its limit", () => {
  it("gets no create through an edge that has just started, with its disk or without", async () => {
    const account = await cluster.newAccount(STORAGE_LIMIT);
    await exceedLimit(
      await account.create("a", FILES_TABLE),
      await account.create("b", FILES_TABLE),
    );
    const node = cluster.node("site-1-a");

    for (const stop of [() => node.kill(), () => wipe(node)]) {
      await stop();
      const started = node.start();
      const reply = await eventually(async () => {
        const attempt = await account.tryCreate("more");
        assert.notEqual(attempt.status, 503);
        return attempt;
      });
      assertError(reply, 403, /over its storage limit/);
      await started;
      await cluster.healthy();
    }
  });
});

describe("a clean status", () => {
  it("lets the next node stop, also right after a disk was lost", async () => {
    const account = await cluster.newAccount();
    const databases = await times(12, (i) => account.create(`db-${i}`, "CREATE TABLE t (a)", i));
    const [wiped, next] = [cluster.node("site-1-a"), cluster.node("site-2-a")];

    await wipe(wiped);
    const started = wiped.start();
    await eventually(async () => {
      assert.deepEqual((await status(2)).stuck, []);
    });
    await next.kill();

    await Promise.all(
      databases.map((db) => eventually(() => db.column("INSERT INTO t VALUES (1)", 2), 10_000)),
    );
    await started;
    await next.start();
    await cluster.healthy();
  });
});

describe("a shard whose three disks are lost", () => {
  it("raises an alert, and the override brings it back with its databases marked lost", async () => {
    const lost = await cluster.newDatabase("CREATE TABLE t (a)");
    const { account } = lost;
    const { shards } = ok(await cluster.admin<{ shards: { shard: number }[] }>("/status"));
    const override = (shard: number) =>
      cluster.admin(`/shards/${shard}/override`, { body: { accept_data_loss: true } });
    await Promise.all(hosts.map(wipe));

    await Promise.all(hosts.slice(0, 2).map((node) => node.start()));
    await eventually(async () => {
      assertError(await override(1000), [404, 409]);
    });
    await cluster.node("site-3-a").start();
    await eventually(async () => {
      const leaderless = await cluster.node("site-1-a").metric("flotilla_replicas_leaderless");
      assert.equal(leaderless, shards.length);
    });
    await Promise.all(shards.map(({ shard }) => eventually(async () => ok(await override(shard)))));

    await eventually(async () => {
      assertError(await lost.probe(), 503, /lost/);
      assert.match((await status()).stuck.join(), /has lost the data/);
    });
    await eventually(async () => ok(await account.tryDelete("app", "key")));
    assertError(await lost.probe(), 404);
    const again = await account.create("app", "CREATE TABLE t (a); INSERT INTO t VALUES (1)");
    assert.deepEqual(await again.column("SELECT a FROM t"), [1]);
    await account.assertUsage({ databases: 1, rows_written: 1 });
  });
});
