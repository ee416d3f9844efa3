import assert from "node:assert/strict";
import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { backupStatus } from "./support/backup.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { run } from "./support/command.js";
import { ok } from "./support/http.js";
import { eventually } from "./support/wait.js";

const cluster = await Cluster.start("set-aside", ["--sites=5"]);
const database = await cluster.newDatabase("CREATE TABLE t (a); INSERT INTO t VALUES ('early')");
const target = ["--dir", cluster.dir, "--org", database.account.slug];
const { shard, replicas } = await cluster.locate(database);
const [absent, emptied, behind] = replicas.map((name) => cluster.node(name));
assert.ok(absent && emptied && behind);
const shelf = join(absent.entry.data_dir, "set-aside");

async function copy(): Promise<string> {
  const name = (await readdir(shelf)).find((it) => it.startsWith(`shard-${shard}-`));
  assert.ok(name);
  return join(shelf, name);
}

const isNamed = async () =>
  (await backupStatus(cluster)).warnings.some((it) => it.includes(`set-aside/shard-${shard}-`));

it("a member that returns after an override sets its confirmed writes aside", async () => {
  await cluster.settled();
  await behind.stop();
  const edge = cluster.file.edges.findIndex(({ site }) => site === absent.entry.site);
  await database.column("INSERT INTO t VALUES ('late')", edge);
  await Promise.all([absent.kill(), emptied.kill()]);
  await rm(emptied.entry.data_dir, { recursive: true });
  await Promise.all([emptied.start(), behind.start()]);
  await eventually(() =>
    flotilla("shard", "override", `${shard}`, "--accept-data-loss", "--dir", cluster.dir),
  );

  await absent.start();

  await eventually(async () => {
    assert.ok(await isNamed());
    assert.deepEqual(await database.column("SELECT a FROM t", edge), ["early"]);
  });
});

it("the operator gets them back as a database", async () => {
  const folder = join(cluster.dir, "salvaged");
  const file = join(folder, `${database.name}.${database.id}.db`);
  assert.ok((await flotilla("shard", "salvage", await copy(), folder)).includes(file));
  await cluster.healthy();
  await flotilla("db", "import", "found", file, ...target);
  assert.match(await flotilla("shell", "found", "SELECT a FROM t", ...target), /early\nlate\n$/);
});

it("a copy that is cut short gives an error, and no files", async () => {
  const [cut, folder] = [join(cluster.dir, "cut"), join(cluster.dir, "of-cut")];
  await writeFile(cut, (await readFile(await copy())).subarray(0, -20));
  assert.match((await run(["shard", "salvage", cut, folder])).stderr, /not a whole copy/);
  assert.deepEqual(await readdir(folder), []);
});

it("the warning outlasts a drain, and the node is not called safe to stop", async () => {
  const { name, site, region, roles } = absent.entry;
  const { nodes } = JSON.parse(await readFile(join(cluster.dir, "fleet.json"), "utf8")) as {
    nodes: { name: string; host: string; port: number }[];
  };
  const { host, port } = nodes.find((it) => it.name === name) ?? {};
  const body = { site, region, roles, host, port, drain: true };
  ok(await cluster.admin(`/nodes/${name}`, { method: "PUT", body }));
  await eventually(async () => {
    const { stdout } = await run(["status", "--dir", cluster.dir]);
    assert.match(stdout, /drained, but has copies to salvage/);
  });
  assert.ok(await isNamed());
});

it("the warning goes with the file", async () => {
  await rm(await copy());
  await eventually(async () => {
    assert.ok(!(await isNamed()));
  });
});
