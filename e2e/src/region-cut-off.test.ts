import assert from "node:assert/strict";
import { mkdir, readFile, rm, symlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { Database, type Created } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { run } from "./support/command.js";
import { ok } from "./support/http.js";
import { Links } from "./support/links.js";
import { eventually, sleep } from "./support/wait.js";

const [KEPT, CUT] = ["region-1", "region-2"];
const WRITE = "INSERT INTO t VALUES (2)";

const cluster = await Cluster.plan("region-cut-off", ["--sites=9", "--regions=3"]);
const objects = join(cluster.dir, "objects");
cluster.options.push("--backup", objects);
await cluster.up();
const links = await Links.between(cluster);
const inside = cluster.nodes.filter((node) => node.entry.region === CUT);
const edge = cluster.file.edges.findIndex(({ region }) => region === CUT);

// The region has a path of its own to the store, which can fail.
const path = join(cluster.dir, "path");
await mkdir(path);
const mount = () => symlink(objects, join(path, "store"));
await mount();
for (const node of inside) {
  const file = join(cluster.dir, `fleet-of-${node.name}.json`);
  const fleet = JSON.parse(await readFile(file, "utf8")) as { backup: object };
  fleet.backup = { ...fleet.backup, folder: join(path, "store") };
  await writeFile(file, JSON.stringify(fleet));
  await node.stop();
  await node.start(node.entry.command.map((word) => (word.endsWith("fleet.json") ? file : word)));
}
await cluster.settled();

const account = await cluster.newAccount();
ok(await account.call("/groups", { body: { name: "pinned", location: "site-4" } }));
const body = { name: "shop", group: "pinned", token: true };
const { database, jwt = "" } = ok(await account.call<Created>("/databases", { body }));
const shop = new Database(account, "shop", database.DbId, jwt);
await shop.column("CREATE TABLE t AS SELECT 1 AS a", edge);
await eventually(async () => {
  const file = join(cluster.dir, "shop.db");
  const args = ["shop", file, "--overwrite", "--org", account.slug, "--dir", cluster.dir];
  assert.equal((await run(["backup", "export", ...args])).status, 0);
});

for (const node of inside) {
  for (const other of cluster.nodes.filter((it) => !inside.includes(it))) {
    links.narrow(node, other, 0);
  }
}
const restore = () =>
  run(["region", "restore", CUT, "--to", KEPT, "--accept-data-loss", "--dir", cluster.dir]);

it("a region that no node reaches is not restored while its backup advances", async () => {
  await eventually(async () => {
    assert.match((await restore()).stderr, /backup still advances.*nothing was changed/);
  });
  await shop.column(WRITE, edge);
});

it("one that was restored stops once it reaches the store again", async () => {
  await rm(join(path, "store"));
  await sleep(1_000);
  const { status, stderr } = await restore();
  assert.equal(status, 0, stderr);
  await shop.column(WRITE, edge);

  await mount();
  await eventually(() => assert.rejects(shop.column(WRITE, edge)));
  // Its members must not elect another leader.
  await sleep(5_000);
  await assert.rejects(shop.column(WRITE, edge));
  await assert.rejects(shop.column("SELECT a FROM t", edge));
  assert.deepEqual(await shop.column("SELECT min(a) FROM t"), [1]);
});
