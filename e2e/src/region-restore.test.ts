import assert from "node:assert/strict";
import { mkdir, readdir, readFile, rename, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import { Account, Database, type Created } from "./support/account.js";
import { backedUp, backupStatus } from "./support/backup.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { run } from "./support/command.js";
import { ok } from "./support/http.js";
import { eventually } from "./support/wait.js";

const [KEPT, LOST] = ["region-1", "region-2"];
const SECRET = "a secret that must stay in its region";

const cluster = await Cluster.plan("region-restore", ["--sites=9", "--regions=3"]);
const [main, regional] = [join(cluster.dir, "main"), join(cluster.dir, "regional")];
cluster.options.push("--backup", main);
await cluster.up();
const { account } = await cluster.newDatabase();
ok(await account.call("/groups", { body: { name: "pinned", location: "site-4" } }));
const { database, jwt = "" } = ok(
  await account.call<Created>("/databases", {
    body: { name: "shop", group: "pinned", token: true },
  }),
);
const shop = new Database(account, "shop", database.DbId, jwt);
await shop.column("CREATE TABLE t AS SELECT 'early' AS a");
await backedUp(cluster);
const early = new Date().toISOString();
await backedUp(cluster);

const lostNodes = () => cluster.nodes.filter((node) => node.entry.region === LOST);
const restore = (to = KEPT) =>
  run(["region", "restore", LOST, "--to", to, "--accept-data-loss", "--dir", cluster.dir]);

async function holds(place: string, text: string): Promise<boolean> {
  const entries = await readdir(place, { recursive: true, withFileTypes: true });
  const files = entries.filter((it) => it.isFile()).map((it) => join(it.parentPath, it.name));
  // An idle log's mark may be replaced meanwhile.
  const contents = await Promise.all(files.map((file) => readFile(file).catch(() => "")));
  return contents.some((content) => content.includes(text));
}

async function exported(...options: string[]): Promise<Buffer> {
  const file = join(cluster.dir, `export-${Date.now()}.db`);
  const target = ["--org", account.slug, "--dir", cluster.dir];
  await flotilla("backup", "export", "shop", file, ...options, ...target);
  return readFile(file);
}

it("a region that is given a place of its own backs its data up only there", async () => {
  await cluster.down();
  await mkdir(regional);
  const file = join(cluster.dir, "fleet.json");
  const fleet = JSON.parse(await readFile(file, "utf8")) as { backup: object };
  fleet.backup = { ...fleet.backup, regions: { [LOST]: { folder: regional } } };
  await writeFile(file, JSON.stringify(fleet));
  await cluster.up();

  await shop.column("INSERT INTO t VALUES (?)", 0, [SECRET]);
  await backedUp(cluster);
  assert.deepEqual([await holds(regional, SECRET), await holds(main, SECRET)], [true, false]);
  await flotilla("backup", "verify", "--dir", cluster.dir);
  assert.ok((await exported()).includes(SECRET));
  const before = await exported("--at", early);
  assert.deepEqual([before.includes("early"), before.includes(SECRET)], [true, false]);
});

let resident: Account;

it("an organization can have its usage counted in a region that has hosts", async () => {
  const create = (region: string) =>
    cluster.admin<{ api_token: string }>("/organizations", { body: { slug: "resident", region } });
  assert.equal((await create("mars")).status, 400);
  resident = new Account(cluster, "resident", ok(await create(KEPT)).api_token);
  await resident.create("app", "CREATE TABLE t (a)");
});

it("a region that answers is not restored", async () => {
  assert.match((await restore()).stderr, /still answers/);
});

it("the status says how far a lost region is backed up", async () => {
  const complete = Date.now();
  await backedUp(cluster);
  await Promise.all(lostNodes().map((node) => node.kill()));
  const asOf = Date.parse((await backupStatus(cluster)).backed_up_as_of ?? "");
  assert.ok(complete < asOf && asOf <= Date.now(), `it is backed up as of ${asOf}`);
});

it("a restore that cannot work says why, and changes nothing", async () => {
  const members = async () => (await backupStatus(cluster)).shards.map((it) => it.members);
  const before = await members();
  assert.match((await restore("mars")).stderr, /no host in a region named mars/);
  await rename(regional, `${regional}-away`);
  assert.match((await restore()).stderr, /cannot be restored.*does not exist/);
  await rename(`${regional}-away`, regional);
  assert.deepEqual(await members(), before);
});

it("so does one whose backup has a damaged object", async () => {
  const members = async () => (await backupStatus(cluster)).shards.map((it) => it.members);
  const before = await members();
  const name = (await readdir(regional, { recursive: true })).find((it) => /parts\/\w/.test(it));
  assert.ok(name);
  const sound = await readFile(join(regional, name));
  await writeFile(join(regional, name), "damaged");
  assert.match(
    (await restore()).stderr,
    /fails its checksum; .*--accept-older.*; nothing was changed/,
  );
  await writeFile(join(regional, name), sound);
  assert.deepEqual(await members(), before);
});

it("a lost region comes back on other hosts, with its URLs, tokens and groups", async () => {
  const { status, stderr } = await restore();
  assert.equal(status, 0, stderr);
  assert.deepEqual(await shop.column("SELECT a FROM t"), ["early", SECRET]);
  await shop.column("INSERT INTO t VALUES ('late')");
  const { replicas } = await cluster.locate(shop);
  assert.deepEqual(
    replicas.map((name) => cluster.node(name).entry.region),
    [KEPT, KEPT, KEPT],
  );
  await eventually(async () =>
    ok(await account.call("/databases", { body: { name: "new", group: "pinned" } })),
  );
  await eventually(() => account.assertUsage({ writes: 3, databases: 3 }));
  assert.match((await restore()).stdout, /Restored 0 shards/);
});

it("a database of that region is restored into its group, which is pinned elsewhere now", async () => {
  const target = ["--org", account.slug, "--dir", cluster.dir, "--json"];
  const { stdout, stderr } = await run(["backup", "restore", "shop", "again", ...target]);
  assert.match(stdout, /"group" ?: ?"pinned"/, stderr);
});

it("its backup then needs the lost region's place no more", async () => {
  await backedUp(cluster);
  await rename(regional, `${regional}-away`);
  assert.ok((await exported()).includes("late"));
  await flotilla("backup", "verify", "--dir", cluster.dir);
  await rename(`${regional}-away`, regional);
});

it("a lost region that returns gives its old copies up", async () => {
  const edge = cluster.file.edges.findIndex(({ region }) => region === LOST);
  await Promise.all(lostNodes().map((node) => node.start()));
  await cluster.healthy();
  assert.deepEqual(await shop.column("SELECT a FROM t", edge), ["early", SECRET, "late"]);
  await backedUp(cluster);
  assert.ok((await exported()).includes("late"));
});

it("an organization's usage is counted in its region with every other region down", async () => {
  const app = await resident.create("second", "CREATE TABLE t (a)");
  const others = cluster.nodes.filter((node) => node.entry.region !== KEPT);
  await Promise.all(others.map((node) => node.kill()));
  await app.column("INSERT INTO t VALUES (1)");
  await resident.assertUsage({ writes: 3, databases: 2 });
});
