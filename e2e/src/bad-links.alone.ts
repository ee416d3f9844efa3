import assert from "node:assert/strict";
import { afterEach, it } from "node:test";
import { Database, type Created } from "./support/account.js";
import { Cluster, type Status } from "./support/cluster.js";
import { ok } from "./support/http.js";
import { Links } from "./support/links.js";
import { eventually, sleep, times } from "./support/wait.js";

/** About what TCP carries at 20 ms, if 0.5% of its packets are lost. */
const LOSSY_RATE = 1_300_000;

const cluster = await Cluster.start("bad-links");
const links = await Links.between(cluster);
const account = await cluster.newAccount();
const databases: Database[] = [];
while (databases.length < 16) {
  databases.push(await account.create(`big-${databases.length}`, "CREATE TABLE t AS SELECT 0 v"));
}
const leader = await cluster.leaderOf(await account.create("app"));
const followers = cluster.withRole("host").filter((host) => host !== leader);
const edge = cluster.edgeAt(leader) + 1;
ok(await account.call("/groups", { body: { name: "pinned", location: leader.entry.site } }));
let names = 0;

afterEach(async () => {
  links.mend();
  await cluster.settled();
});

async function createAndDelete(): Promise<void> {
  const body = { name: `new-${++names}`, group: "pinned", token: true };
  const made = ok(await account.call<Created>("/databases", { body }, edge));
  const database = new Database(account, body.name, made.database.DbId, made.jwt ?? "");
  assert.equal((await cluster.leaderOf(database)).name, leader.name);
  await database.column("CREATE TABLE t (v)");
  ok(await account.tryDelete(body.name, undefined, edge));
}

/** No write may fail. */
async function underLargeWrites(writers: number, bytes: number, check: () => Promise<void>) {
  let isOver = false;
  const writes = times(writers, async (index) => {
    while (!isOver) await databases[index]?.column(`UPDATE t SET v = randomblob(${bytes})`);
  });
  await Promise.all([writes, check().finally(() => (isOver = true))]);
}

it("creates and deletes work while their shard's leader cannot reach the centre", async () => {
  for (const control of cluster.withRole("control")) links.narrow(leader, control, 0);
  await eventually(async () => {
    assert.notEqual(await leader.metric("flotilla_transport_peers_down"), 0);
  });

  await eventually(createAndDelete);
});

it("a follower with a narrow link keeps up with writers that could outrun it", async () => {
  for (const far of followers.slice(1)) links.narrow(leader, far, LOSSY_RATE);

  await underLargeWrites(4, 200_000, async () => {
    await sleep(8_000);
    await eventually(async () => {
      assert.deepEqual(ok(await cluster.admin<Status>("/status")).stuck, []);
    }, 20_000);
  });
});

it("changes are in time beside large writes, though all of the leader's links are narrow", async () => {
  for (const far of followers) links.narrow(leader, far, LOSSY_RATE);

  await underLargeWrites(16, 200_000, async () => {
    await sleep(8_000);
    for (let turn = 0; turn < 3; turn++) await createAndDelete();
  });
});
