import assert from "node:assert/strict";
import { mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import { Cluster } from "./support/cluster.js";
import { assertError, ok } from "./support/http.js";
import { eventually, times } from "./support/wait.js";
import { LOG_TABLE, Writers } from "./support/writers.js";

const cluster = await Cluster.start("rejoin");

describe("a node whose data folder was emptied", () => {
  it("catches up, so that every disk can be lost in turn, and nothing with them", async (test) => {
    const database = await cluster.newDatabase(LOG_TABLE);
    const byName = database.withToken(await database.account.groupToken());
    const writers = new Writers(byName);
    test.after(() => writers.stop());
    await writers.progress();

    for (const node of cluster.withRole("host")) {
      await node.kill();
      await rm(node.entry.data_dir, { recursive: true });
      await mkdir(node.entry.data_dir);
      await node.start();
      assert.notEqual((await eventually(() => byName.probe(cluster.edgeAt(node)))).status, 404);
      await writers.assertNoneLost(cluster.edgeAt(node));
      await cluster.healthy();
      await writers.progress();
    }

    await writers.stop();
    const [rows = 0] = await times(3, (edge) => writers.assertNoneLost(edge));
    await database.account.assertUsage({ writes: rows + 1, databases: 1 });
    await database.account.create("after");
    assert.deepEqual(await database.account.names(), ["after", "app"]);
  });
});

describe("a node with the wrong secret", () => {
  it("is shut out and answers no query, while the others go on", async () => {
    const database = await cluster.newDatabase(LOG_TABLE);
    const node = await cluster.leaderOf(database);
    const [own, other] = [cluster.edgeAt(node), cluster.edgeAt(node) + 1];
    const fleetFile = join(cluster.dir, "fleet.json");
    const wrongFile = join(cluster.dir, "wrong.json");
    const fleet = JSON.parse(await readFile(fleetFile, "utf8")) as { secrets: { node: string } };
    fleet.secrets.node = "not the secret that the other nodes share";
    await writeFile(wrongFile, JSON.stringify(fleet), { mode: 0o600 });

    await node.kill();
    await node.start(node.entry.command.map((word) => (word === fleetFile ? wrongFile : word)));
    await eventually(() => database.column("INSERT OR IGNORE INTO log VALUES (1)", other));
    assertError(await eventually(() => database.probe(own, "SELECT * FROM log")), 503);
    const status = ok(await cluster.admin<{ stuck: string[] }>("/status", {}, other));
    assert.ok(status.stuck.some((reason) => reason.includes(node.name)));
    const log = await readFile(join(cluster.dir, "logs", `${node.name}.log`), "utf8");
    assert.match(log, /secret/);
    assert.ok(!log.includes(fleet.secrets.node));

    await node.kill();
    await node.start();
    await cluster.healthy();
    assert.deepEqual(await database.column("SELECT id FROM log", own), [1]);
  });
});
