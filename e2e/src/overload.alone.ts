import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { it } from "node:test";
import { Cluster } from "./support/cluster.js";
import { ok } from "./support/http.js";
import { eventually, sleep, times } from "./support/wait.js";

const SETUP = `
  CREATE TABLE counter AS SELECT 0 AS n;
  CREATE TABLE bulk AS WITH n (i) AS (VALUES (1) UNION ALL SELECT i FROM n LIMIT 30000) SELECT i FROM n`;
const BUDGET_KIB = 4096 << 10;

const cluster = await Cluster.start("overload");
const hot = await cluster.newDatabase(SETUP);
const neighbour = await cluster.newDatabase();

it("an overloaded hot database goes on serving, and its hosts keep to their memory", async () => {
  const { leader } = await cluster.locate(hot);
  const served = { byCopies: 0, writes: 0 };
  let failures = 0;
  let isOver = false;
  const clients = times(1_200, async (client) => {
    const writes = client % 10 === 0;
    await sleep(3 * client);
    while (!isOver) {
      const sql = writes ? "UPDATE counter SET n = n + 1" : "SELECT sum(i) FROM bulk";
      const { status, headers } = await hot.probe(client, sql);
      if (status !== 200 && status !== 429) failures++;
      if (status !== 200) await sleep(100);
      else if (writes) served.writes++;
      else if (headers.get("flotilla-served-by") !== leader) served.byCopies++;
    }
  });

  try {
    for (let look = 0; look < 4; look++) {
      await sleep(4_000);
      const before = { ...served };
      await eventually(async () => {
        ok(await neighbour.probe());
        assert.ok(served.writes > before.writes + 20, "writes are stuck");
        assert.ok(served.byCopies > before.byCopies + 200, "the copies serve nothing");
      });
    }
  } finally {
    isOver = true;
    await clients;
  }

  assert.ok(failures < served.byCopies / 4, `${failures} requests were neither served nor refused`);
  assert.ok(Number(await hot.column("SELECT n FROM counter")) >= served.writes);
  for (const host of cluster.withRole("host")) {
    const peak = /VmHWM:\s*(\d+)/.exec(await readFile(`/proc/${host.pid}/status`, "utf8"))?.[1];
    assert.ok(Number(peak) < BUDGET_KIB, `${host.name} took ${peak} KiB`);
    // With more arenas, a host with a large store passes its budget after minutes of this.
    assert.ok((await readFile(`/proc/${host.pid}/environ`)).includes("glibc.malloc.arena_max=1"));
  }
});
