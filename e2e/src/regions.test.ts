import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, it } from "node:test";
import { Cluster, flotilla } from "./support/cluster.js";
import { eventually } from "./support/wait.js";

const REGION_DELAY = 200;
const SITE_DELAY = 40;

const cluster = await Cluster.start("regions", [
  "--sites=4",
  "--regions=2",
  `--region-delay=${REGION_DELAY}`,
  `--site-delay=${SITE_DELAY}`,
]);
const database = await cluster.newDatabase("CREATE TABLE t (x); INSERT INTO t VALUES ('kept')");

/**
 * A read goes to the leader, which confirms with its nearest follower that it still leads, unless
 * the read has come from a follower. A busy machine adds time, so a slow read is tried again.
 */
async function assertReadsTake(regionDelay: number, siteDelay: number): Promise<void> {
  await cluster.settled();
  const placement = await cluster.locate(database);
  const leader = cluster.node(placement.leader).entry;
  const fromLeader = ({ site, region }: { site: string; region: string }): number =>
    region !== leader.region ? regionDelay : site !== leader.site ? siteDelay : 0;
  const followers = placement.replicas.filter((name) => name !== leader.name);
  const confirmation = Math.min(...followers.map((name) => fromLeader(cluster.node(name).entry)));
  for (const [edge, { site, region }] of cluster.file.edges.entries()) {
    const isFollower = followers.some((name) => cluster.node(name).entry.site === site);
    const delay = fromLeader({ site, region }) + (isFollower ? 0 : confirmation);
    const millis = await eventually(async () => {
      const start = performance.now();
      assert.deepEqual(await database.column("SELECT x FROM t", edge), ["kept"]);
      const taken = performance.now() - start;
      assert.ok(taken < delay + 30, `a read at ${site} took ${taken} ms, and not ${delay}`);
      return taken;
    });
    assert.ok(millis >= delay, `a read at ${site} took ${millis} ms, and not ${delay}`);
  }
}

describe("flotilla up --regions", () => {
  it("deals the sites in order, and puts the centre in the first region", () => {
    const regions = ["region-1", "region-1", "region-2", "region-2"];
    assert.deepEqual(
      cluster.file.edges.map((edge) => edge.region),
      regions,
    );
    assert.deepEqual(
      cluster.file.nodes.map((node) => node.region),
      [...regions, "region-1", "region-1"],
    );
  });

  it("delays nodes by their distance, and clients not at all", async () => {
    await assertReadsTake(REGION_DELAY, SITE_DELAY);
  });

  it("keeps its regions and delays through a restart, but for a delay that is changed", async () => {
    await cluster.down();
    cluster.options.splice(0, Infinity, "--site-delay=80");
    await assert.rejects(flotilla(...cluster.upArguments, "--regions=3"), /2, which cannot change/);
    await cluster.up();
    await assertReadsTake(REGION_DELAY, 80);
  });

  for (const [option, refusal] of [
    ["--regions=0", /--regions must be from 1 to/],
    ["--regions=4", /the number of --sites, which is 3/],
    ["--region-delay=50", /the cluster has one region/],
    ["--region-delay=1001", /--region-delay must be from 0 to 1000 milliseconds/],
    ["--site-delay=-1", /--site-delay must be from 0/],
    ["--site-delay=NaN", /--site-delay must be from 0/],
    ["--site-delay=2ms", /Invalid value for option '--site-delay'/],
  ] as const) {
    it(`refuses ${option}`, async () => {
      const place = ["--dir", join(cluster.dir, "other"), "--port", String(cluster.port)];
      await assert.rejects(flotilla("up", ...place, option), refusal);
    });
  }
});
