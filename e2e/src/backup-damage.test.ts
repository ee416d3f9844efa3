// A sample of the simulator's EveryObjectTest, on a real store.
import assert from "node:assert/strict";
import { readdir, readFile, rename, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, describe, it } from "node:test";
import { run } from "./support/command.js";
import { Fleet } from "./support/fleet.js";
import { folderOf, startMinio } from "./support/minio.js";
import { reservePorts } from "./support/ports.js";
import { eventually } from "./support/wait.js";

const ports = await reservePorts();
const s3 = await startMinio(ports.last);
const fleet = await Fleet.create();
after(async () => {
  await fleet.destroy();
  ports.release();
});

const roles = ["edge", "routing", "host", "control"];
const port = ports.first;
const address = { host: "127.0.0.1", port, metrics_port: port + 1, http_port: port + 2 };
const nodes = [{ name: "only", site: "ams", region: "eu", roles, ...address }];
const topology = { node_tls: true, edge_tls: true, backup: { s3 }, nodes };
assert.equal((await fleet.configure("init", topology)).status, 0);
fleet.start("only");
await eventually(() => fleet.succeeds("status"));
await fleet.succeeds("org", "create", "acme");
await fleet.succeeds("db", "create", "shop");
await backedUp();
const LAST = "the last confirmed write";
await fleet.succeeds("shell", "shop", `CREATE TABLE t AS SELECT '${LAST}' AS a`);
await backedUp();
await fleet.stop("only", "SIGKILL");

/** MinIO keeps each small object in this file, in a folder of the object's name. */
const META = "xl.meta";
const objects = (await readdir(folderOf(s3), { recursive: true }))
  .filter((it) => it.endsWith(META))
  .map(dirname)
  .sort();
const fileOf = (object: string) => join(folderOf(s3), object, META);
const contents = await Promise.all(objects.map((it) => readFile(fileOf(it))));
const holders = objects.filter((_, i) => contents[i]?.includes(LAST));

async function backedUp(): Promise<void> {
  const now = Date.now();
  await eventually(async () => {
    const status = JSON.parse(await fleet.succeeds("status", "--json")) as {
      backed_up_as_of: string | null;
    };
    assert.ok(Date.parse(status.backed_up_as_of ?? "") > now);
  });
}

/** Gives the refusal of an export, or else checks that it has the last write. */
async function refusalOfExport(): Promise<string> {
  const file = join(fleet.root, "shop.db");
  await rm(file, { force: true });
  const args = ["backup", "export", "shop", file, "--org", "acme", "--accept-older"];
  const { status, stderr } = await run(args, { env: fleet.env });
  if (status !== 0) return stderr;
  assert.ok((await readFile(file)).includes(LAST));
  return "";
}

const verify = () => run(["backup", "verify"], { env: fleet.env });

async function without<T>(some: string[], work: () => Promise<T>): Promise<T> {
  assert.notDeepEqual(some, []);
  const paths = some.map((it, i) => [dirname(fileOf(it)), join(fleet.root, `away-${i}`)] as const);
  for (const [home, away] of paths) await rename(home, away);
  try {
    return await work();
  } finally {
    for (const [home, away] of paths) await rename(away, home);
  }
}

describe("a bucket whose fleet is lost", () => {
  it("gives the last write without any pointer", async () => {
    const pointers = objects.filter((it) => it.includes("/pointers/"));
    assert.equal(await without(pointers, refusalOfExport), "");
  });

  it("shows the loss of the objects that have the last write", async () => {
    const [refusal, verified] = await without(holders, () =>
      Promise.all([refusalOfExport(), verify()]),
    );
    assert.match(refusal, /has a gap/);
    assert.equal(verified.status, 3);
  });

  it("names an object that has rotted, which the store reports as an outage", async () => {
    for (const object of holders) {
      const meta = await readFile(fileOf(object));
      meta.write("T", meta.indexOf(LAST));
      await writeFile(fileOf(object), meta);
    }
    const [refusal, verified] = await Promise.all([refusalOfExport(), verify()]);

    for (const said of [refusal, verified.stdout]) {
      assert.ok(
        holders.some((it) => said.includes(`${it} cannot be read, though others can`)),
        said,
      );
    }
    assert.equal(verified.status, 3);
  });
});
