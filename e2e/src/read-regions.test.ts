import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { type Client, createClient } from "@libsql/client";
import { sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { Cluster, flotilla } from "./support/cluster.js";
import { assertError, ok } from "./support/http.js";
import { eventually } from "./support/wait.js";

const REGION_DELAY = 100;
const FAR = 3;
const READ = "SELECT n FROM counter";
const WRITE = "UPDATE counter SET n = n + 1 RETURNING n";

const cluster = await Cluster.start("read-regions", [
  "--sites=6",
  "--regions=2",
  `--region-delay=${REGION_DELAY}`,
  "--site-delay=2",
]);
await cluster.settled();
const database = await cluster.newDatabase("CREATE TABLE counter AS SELECT 0 AS n");
const { account } = database;
const farHosts = cluster.withRole("host").filter((host) => host.entry.region === "region-2");

function configure(regions: unknown, name = database.name) {
  const change = { method: "PATCH", body: { read_regions: regions } };
  return account.call<{ read_regions: unknown }>(`/databases/${name}/configuration`, change);
}

function awaitServedIn(region: string): Promise<void> {
  return eventually(async () => {
    const node = (await database.probe(FAR, READ)).headers.get("flotilla-served-by");
    assert.equal(cluster.node(node ?? "").entry.region, region);
  });
}

const ways: Record<string, (client: Client) => Promise<unknown>> = {
  execute: async (client) => (await client.execute(READ)).rows[0]?.[0],
  batch: async (client) => (await client.batch([READ], "read"))[0]?.rows[0]?.[0],
  Drizzle: async (client) => (await drizzle(client).values(sql.raw(READ)))[0]?.[0],
};

describe("read_regions", () => {
  it("takes a list, all, auto and null", async () => {
    for (const regions of [["region-2"], "all", "auto", null]) {
      assert.deepEqual(ok(await configure(regions)).read_regions, regions);
      await awaitServedIn(regions ? "region-2" : "region-1");
    }
  });

  it("refuses anything else, and a region outside a pinned group's", async () => {
    for (const regions of ["region-2", ["mars"], [2], {}, true]) {
      assertError(await configure(regions), 400, /read_regions/);
    }
    ok(await account.call("/groups", { body: { name: "pinned", location: "site-1" } }));
    ok(await account.call("/databases", { body: { name: "homely", group: "pinned" } }));
    for (const regions of [["region-2"], "all", "auto"]) {
      assertError(await configure(regions, "homely"), 400, /pinned/);
    }
    ok(await configure(["region-1"], "homely"));
  });

  it("is set from the command line", async () => {
    const target = ["--org", account.slug, "--dir", cluster.dir];
    const shown = await flotilla("db", "config", "app", "--read-regions=region-2", ...target);
    assert.match(shown, /Read regions\s+region-2/);
    await awaitServedIn("region-2");
  });
});

describe("a read region", () => {
  for (const scheme of ["http", "ws"]) {
    for (const [way, read] of Object.entries(ways)) {
      it(`answers ${way} over ${scheme} with the last write, and with no trip`, async () => {
        const url = database.url(FAR).replace("http", scheme);
        const client = createClient({ url, authToken: database.token });
        try {
          for (let round = 0; round < 3; round++) {
            const [written] = await database.column(WRITE);
            assert.equal(await read(client), written);
          }
          await eventually(async () => {
            const start = performance.now();
            await read(client);
            assert.ok(performance.now() - start < REGION_DELAY / 2);
          });
        } finally {
          client.close();
        }
      });
    }
  }

  it("is dropped while it is paused, and shows nothing old when it wakes", async () => {
    farHosts.forEach((host) => {
      host.pause();
    });
    const written = await database.column(WRITE).finally(() => {
      farHosts.forEach((host) => {
        host.resume();
      });
    });
    assert.deepEqual(await database.column(READ, FAR), written);
    await awaitServedIn("region-2");
  });

  it("ends with its database", async () => {
    ok(await account.tryDelete(database.name));
    assert.equal((await database.probe(FAR, READ)).status, 404);
  });
});
