import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { promisify } from "node:util";
import { Cluster } from "./support/cluster.js";
import { ok } from "./support/http.js";
import type { Node } from "./support/node.js";
import { eventually, sleep } from "./support/wait.js";

const library = join(import.meta.dirname, "faults.so");
const source = join(import.meta.dirname, "../../testing/src/test/c/faults.c");
await promisify(execFile)("gcc", ["-shared", "-fPIC", "-o", library, source]);
const cluster = await Cluster.start("full-disk", ["--sites", "5"]);
const switches = join(cluster.dir, "switches");
await writeFile(switches, "");

/** Sets what the disk of `startFull` reports. With 0, it tells the truth. */
function setFreeMebibytes(free: number): Promise<void> {
  return writeFile(switches, new BigInt64Array([0n, 0n, 0n, 0n, BigInt(free)]), { flag: "r+" });
}

async function startFull(node: Node): Promise<void> {
  await setFreeMebibytes(1);
  await node.start([
    ...["env", `LD_PRELOAD=${library}`, `FAULT_SWITCHES=${switches}`],
    `FAULT_DISK=${node.entry.data_dir}`,
    ...node.entry.command,
  ]);
}

it("deletes work while the quorum needs a host with no room to catch up", async () => {
  await cluster.settled();
  const database = await cluster.newDatabase("CREATE TABLE t (id INTEGER PRIMARY KEY, x)");
  const { leader, replicas } = await cluster.locate(database);
  const [full, lost] = replicas.filter((name) => name !== leader).map((name) => cluster.node(name));
  assert.ok(full && lost);
  const edge = cluster.edgeAt(cluster.node(leader));
  const run = (sql: string) => eventually(() => database.column(sql, edge));

  await full.kill();
  const voteLost = sleep(20_000);
  for (let id = 0; id < 40; id++) {
    await run(`INSERT OR IGNORE INTO t VALUES (${id}, randomblob(1000000))`);
  }
  await voteLost;
  await lost.kill();
  await startFull(full);

  await run("DELETE FROM t WHERE id = 0");
  assert.deepEqual(await run("SELECT count(*) FROM t"), [39]);
  await eventually(async () => ok(await database.account.tryDelete(database.name, "key", edge)));

  await setFreeMebibytes(0);
  await lost.start();
  await cluster.healthy();
  assert.equal((await database.probe(edge)).status, 404);
});
