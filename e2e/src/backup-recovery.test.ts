import assert from "node:assert/strict";
import { cp, mkdir, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import { Account, Database } from "./support/account.js";
import { backedUp, backupStatus } from "./support/backup.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { run } from "./support/command.js";
import { assertError, call, ok } from "./support/http.js";
import { eventually, sleep } from "./support/wait.js";

interface Recovered {
  organization: string;
  name: string;
  id: string;
  expires_at: string;
  deleted: { id: string };
}

// Clusters are removed in this order, and the successor backs up into the lost fleet's folder.
const successor = await Cluster.plan("recovery-successor");
const lost = await Cluster.plan("recovery");
const objects = join(lost.dir, "objects");
await mkdir(objects);
lost.options.push("--backup", objects);
await lost.up();

const table = (value: number) => `CREATE TABLE t (a); INSERT INTO t VALUES (${value})`;
const ROWS = "SELECT a FROM t";
const heirOf = (account: Account) => new Account(successor, account.slug, account.token);
const reportFile = join(successor.dir, "recovered.jsonl");

async function report(): Promise<Recovered[]> {
  const lines = (await readFile(reportFile, "utf8")).trim().split("\n");
  return lines.map((line) => JSON.parse(line) as Recovered);
}

async function copyOf(deleted: Database): Promise<Recovered> {
  const copies = (await report()).filter((it) => it.deleted.id === deleted.id);
  assert.equal(copies.length, 1, deleted.name);
  assert.ok(copies[0]);
  return copies[0];
}

/** It must be blocked until the operator lifts that. */
async function rowsOf(copy: Recovered): Promise<unknown[]> {
  const operator = new Account(successor, copy.organization, successor.file.admin_token);
  const path = `/databases/${copy.name}`;
  const { jwt } = ok(await operator.call<{ jwt: string }>(`${path}/auth/tokens`, { body: {} }));
  const database = new Database(operator, copy.name, copy.id, jwt);
  const setBlocked = async (block_reads: boolean) =>
    ok(await operator.call(`${path}/configuration`, { method: "PATCH", body: { block_reads } }));
  await assert.rejects(database.column(ROWS), /block/i);
  await setBlocked(false);
  const rows = await database.column(ROWS);
  await setBlocked(true);
  return rows;
}

/** Gives a function that puts the shards' backups back to what they are now. */
async function keepShardsBackups(cluster: Cluster): Promise<() => Promise<void>> {
  const { id } = JSON.parse(await readFile(join(cluster.dir, "fleet.json"), "utf8")) as {
    id: string;
  };
  const kept = join(cluster.dir, "kept");
  const shards = (await readdir(join(objects, id))).filter((name) => name.startsWith("shard-"));
  // An idle shard replaces its mark meanwhile.
  await eventually(async () => {
    await rm(kept, { recursive: true, force: true });
    await cp(join(objects, id), kept, { recursive: true });
  });
  return async () => {
    for (const shard of shards) {
      await rm(join(objects, id, shard), { recursive: true });
      await cp(join(kept, shard), join(objects, id, shard), { recursive: true });
    }
  };
}

const owner = await lost.newAccount();
const leaver = await lost.newAccount();
const full = await lost.newAccount(20_000);
const suspended = await lost.newAccount();
const old = await owner.create("old", table(0));
ok(await owner.tryDelete("old"));
const source = await owner.create("source", table(1));
const leavers = await leaver.create("app", table(2));
const filler = await full.create("filler", table(3));
const suspendeds = await suspended.create("app", table(4));
await full.create("stays", table(0));
const shared = await lost.newAccount();
const [outside, inside] = [
  await shared.create("acme", table(7)),
  await shared.create("acme-a", table(8)),
];
const agent = { token: shared.token, body: { prefix: "acme-" } };
ok(await call(`${lost.edge(0)}/v1/auth/api-tokens/agent`, agent));
ok(await owner.call("/groups", { body: { name: "pinned", location: "site-2" } }));
ok(await owner.call("/databases", { body: { name: "patients", group: "pinned" } }));
const minted = await owner.api().databases.createToken("patients");
const { id: patientsId } = await owner.api().databases.get("patients");
const patients = new Database(owner, "patients", patientsId, minted.jwt);
await patients.client().executeMultiple(table(5));
await backedUp(lost);
await sleep(2_000);
await backedUp(lost);
const setShardsBack = await keepShardsBackups(lost);

// An app copies a database by itself, which no part of the fleet can know.
const [value] = await source.column(ROWS);
await owner.create("copy", table(Number(value)));
ok(await owner.tryDelete("source"));
await owner.create("source");
ok(await owner.tryDelete("patients"));
ok(await owner.call("/groups/pinned", { method: "DELETE" }));
ok(await owner.call("/groups", { body: { name: "pinned" } }));
ok(await full.tryDelete("filler"));
const lower = { method: "PATCH", body: { storage_limit_bytes: 10_000 } };
ok(await lost.admin(`/organizations/${full.slug}`, lower));
ok(await shared.tryDelete("acme"));
ok(await shared.tryDelete("acme-a"));
ok(await suspended.tryDelete("app"));
const suspend = { method: "PATCH", body: { suspended: true } };
ok(await lost.admin(`/organizations/${suspended.slug}`, suspend));
ok(await lost.admin(`/organizations/${leaver.slug}?force=true`, { method: "DELETE" }));
const { api_token: namesakesToken } = await eventually(async () =>
  ok(await lost.admin<{ api_token: string }>("/organizations", { body: { slug: leaver.slug } })),
);
await backedUp(lost);
await Promise.all(lost.nodes.map((node) => node.kill()));
await setShardsBack();
await flotilla(...successor.upArguments, "--restore", lost.dir, "--detach");
await successor.load();

describe("a fleet's restore that loses a copy", () => {
  it("brings its deleted source back under a new id and name, blocked and set to expire", async () => {
    const heir = heirOf(owner);
    const copy = await copyOf(source);

    assert.deepEqual(await heir.names(), ["copy", "source", copy.name]);
    assertError(await new Database(heir, "copy", "", await heir.groupToken()).probe(), 503, /lost/);
    assert.equal(copy.organization, owner.slug);
    assert.notEqual(copy.id, source.id);
    assert.ok(Date.parse(copy.expires_at) > Date.now() + 6 * 86_400_000);
    assert.deepEqual(await rowsOf(copy), [1]);
    assertError(await new Database(heir, copy.name, "", source.token).probe(), [401, 403, 404]);
    assert.ok((await report()).every((it) => it.deleted.id !== old.id));
  });

  it("keeps for the operator what its owner cannot take, and gives a namesake nothing", async () => {
    const copies = await Promise.all([leavers, filler, suspendeds, patients].map(copyOf));
    const [{ organization }] = copies as [Recovered];

    assert.match(organization, /^recovered-/);
    assert.ok(copies.every((it) => it.organization === organization));
    assert.deepEqual(await Promise.all(copies.map(rowsOf)), [[2], [3], [4], [5]]);
    assert.deepEqual(await new Account(successor, leaver.slug, namesakesToken).names(), []);
    assert.deepEqual(await heirOf(full).names(), ["stays"]);
    const operator = new Account(successor, organization, successor.file.admin_token);
    const { group } = await operator.api().databases.get((await copyOf(patients)).name);
    assert.equal((await operator.api().groups.get(group ?? "")).primary, "site-2");
  });

  it("puts no copy within the prefix of an API token that did not reach its source", async () => {
    const kept = await copyOf(outside);

    assert.deepEqual(await heirOf(shared).names(), [(await copyOf(inside)).name]);
    assert.match(kept.organization, /^recovered-/);
    assert.deepEqual(await rowsOf(kept), [7]);
  });

  it("makes no second copy if it was cut short before it had noted the first", async () => {
    const before = await report();
    const { organization } = await copyOf(leavers);
    const fleet = JSON.parse(await readFile(join(lost.dir, "fleet.json"), "utf8")) as {
      id: string;
    };
    const span = { fleet: fleet.id, shards: [], fromMillis: 0, untilMillis: 2 ** 52 };
    await writeFile(
      join(successor.dir, "recovering.json"),
      JSON.stringify({ organization, spans: [span] }),
    );
    await writeFile(reportFile, JSON.stringify({ deleted: { id: old.id } }) + "\n");

    await flotilla("shard", "restore", "--accept-data-loss", "--dir", successor.dir);

    const ids = (copies: Recovered[]) => copies.map((it) => it.id).sort();
    assert.deepEqual(ids((await report()).slice(1)), ids(before));
    assert.deepEqual(await rowsOf(await copyOf(source)), [1]);
  });
});

describe("a restore of shards that loses a copy", () => {
  const RESTORE = ["shard", "restore", "--accept-data-loss"];
  const isOwed = async () =>
    (await backupStatus(successor)).warnings.some((it) => it.includes("yet to be brought back"));

  /** Gives the source of a rename that the hosts' backups lack, once their disks are lost. */
  async function loseRename(name: string, value: number): Promise<Database> {
    const account = heirOf(owner);
    const original = await account.create(name, table(value));
    await backedUp(successor);
    const setBack = await keepShardsBackups(successor);
    const seed = { type: "database", name };
    ok(await account.call("/databases", { body: { name: `${name}-renamed`, seed } }));
    ok(await account.tryDelete(name));
    const hosts = successor.withRole("host");
    await Promise.all(hosts.map((host) => host.kill()));
    await setBack();
    await Promise.all(hosts.map((host) => rm(host.entry.data_dir, { recursive: true })));
    await Promise.all(hosts.map((host) => host.start()));
    return original;
  }

  it("keeps its deleted source for the operator", async () => {
    const names = await heirOf(owner).names();
    const original = await loseRename("original", 6);

    await flotilla(...RESTORE, "--dir", successor.dir);

    assert.deepEqual(await heirOf(owner).names(), [...names, "original-renamed"].sort());
    assert.deepEqual(await rowsOf(await copyOf(original)), [6]);
  });

  it("owes that after an override too, and no command succeeds until one has done it", async () => {
    const original = await loseRename("overridden", 9);
    const override = ["shard", "override", "1000", "--accept-data-loss", "--dir", successor.dir];
    await eventually(async () => {
      assert.match((await run(override)).stderr, /not all databases.*have no copy yet/);
    });

    const { edges, admin_token } = successor.file;
    const elsewhere = ["--url", edges[0]?.url ?? "", "--admin-token", admin_token];
    const withoutFolder = await run([...RESTORE, ...elsewhere, "--dir", objects]);
    assert.equal(withoutFolder.status, 1);
    assert.match(withoutFolder.stderr, /needs the fleet's folder/);
    await eventually(async () => {
      assert.ok(await isOwed());
    });

    await flotilla(...RESTORE, "--dir", successor.dir);

    assert.deepEqual(await rowsOf(await copyOf(original)), [9]);
    await eventually(async () => {
      assert.ok(!(await isOwed()));
    });
  });
});
