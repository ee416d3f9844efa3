import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Cluster, flotilla } from "./support/cluster.js";

// The scenarios of docs/reference/performance.md, in short. They exit with 1 after a wrong answer. Only
// counts are asserted here; times are for a quiet machine.

interface Waits {
  count: number;
}

interface Traffic {
  queries: number;
  errors: Record<string, number>;
  waits: { missing_name: Waits };
}

interface Store {
  seconds: number;
  operations: number;
  statements: Record<string, number>;
}

const cluster = await Cluster.startOnPostgres("scale");
const catalog = ["--catalog", cluster.postgres.jdbcUrl];

async function scenario<T>(command: string, ...more: string[]): Promise<T> {
  return JSON.parse(
    await flotilla("bench", ...command.split(" "), "--dir", cluster.dir, ...more),
  ) as T;
}

describe("at scale", () => {
  it("cold caches and missing names cost the centre nothing, whether it is up or down", async () => {
    interface Phase {
      store: Store;
      control_calls: Record<string, number>;
      route_misses: number;
      traffic: Traffic;
    }
    const figures = await scenario<Record<"centre_up" | "centre_down", Phase>>(
      "cold-caches --databases 200 --zipf 0 --rate 200 --missing 100 --seconds 3",
      ...catalog,
    );
    const { centre_up: up, centre_down: down } = figures;

    for (const { route_misses, traffic } of [up, down]) {
      // A 404 is never a guess, so a missing name gets 503 when the other sites are slow to answer.
      const { "missing_name: 503 UNAVAILABLE": unsure = 0, ...errors } = traffic.errors;
      assert.ok(route_misses > 200 && traffic.waits.missing_name.count - unsure > 200);
      assert.deepEqual(errors, {});
    }
    assert.deepEqual(up.control_calls, {});
    // The sequencer's chores go on: a probe and up to two reads of a scrub each second, and a trim.
    assert.ok(up.store.operations <= 3 * up.store.seconds + 10, JSON.stringify(up.store));
    assert.equal(down.store.operations, 0);
  });

  it("a restart of every node brings no storm of heartbeats", async () => {
    interface Phase {
      heartbeats: { per_second: number; in_busiest_second: number };
      store: Store;
    }
    const { steady, restart, control_calls, traffic } = await scenario<{
      steady: Phase;
      restart: Phase;
      control_calls: object;
      traffic: Traffic;
    }>("mass-restart --databases 500 --rate 100 --seconds 3", ...catalog);

    const rate = steady.heartbeats.per_second;
    assert.ok(rate > 0 && restart.heartbeats.per_second > 0);
    assert.ok(restart.heartbeats.in_busiest_second <= Math.max(2 * rate, rate + 10));
    assert.ok(!("routing.heartbeat" in control_calls));
    assert.ok(
      restart.store.operations < restart.store.seconds + 100,
      JSON.stringify(restart.store),
    );
    assert.deepEqual(traffic.errors, {});
  });

  it("a tenant whose creates are repeated and cut off has exact usage, and no orphan", async () => {
    const { databases, writes, usage_lag } = await scenario<{
      databases: { listed: number; orphans: number };
      writes: { made: number; in_usage: number };
      usage_lag: Waits;
    }>("big-tenant --databases 400 --rate 100 --seconds 6 --sequencer-kills 1", ...catalog);

    assert.ok(databases.listed >= 400 && writes.made > 400 && usage_lag.count > 0);
    assert.equal(databases.orphans, 0);
    assert.equal(writes.in_usage, writes.made);
  });

  it("a leader's death or pause causes no error for databases led elsewhere", async () => {
    interface Trials {
      until_answering: Waits;
      led_elsewhere: Traffic;
    }
    const { killed, paused } = await scenario<{ killed: Trials; paused: Trials }>(
      "failover --databases 60 --rate 200 --trials 1 --down 3",
    );

    for (const { until_answering, led_elsewhere } of [killed, paused]) {
      assert.ok(until_answering.count > 0 && led_elsewhere.queries > 0);
      assert.deepEqual(led_elsewhere.errors, {});
    }
  });

  it("noisy neighbours cause bystanders no error", async () => {
    const { bystanders } = await scenario<{ bystanders: Record<string, Traffic> }>(
      "neighbours --databases 30 --rate 100 --seconds 1 --scans 1 --held 10 --viral-rate 300",
    );

    assert.equal(Object.keys(bystanders).length, 5);
    for (const { queries, errors } of Object.values(bystanders)) {
      assert.ok(queries > 0);
      assert.deepEqual(errors, {});
    }
  });

  it("the first queries of large databases are timed, and right", async () => {
    const { large } = await scenario<{ large: Traffic }>(
      "wakes --databases 30 --rate 100 --large 2 --megabytes 2 --idle 0.2 --warm-up 0 --seconds 2",
    );

    assert.ok(large.queries > 0);
    assert.deepEqual(large.errors, {});
  });

  it("a process beside each site fills and loads the fleet, and their records add up", async () => {
    const sites = ["site-1", "site-2", "site-3"];
    const record = (site: string) => `${cluster.dir}/${site}.jsonl`;
    const atEachSite = (command: string, more: (site: string) => string[] = () => []) =>
      Promise.all(
        sites.map((site) =>
          flotilla(
            ...`bench ${command} --site ${site} --accounts 2 --threads 1`.split(" "),
            ...["--dir", cluster.dir, "--inventory", `${cluster.dir}/${site}.db`],
            ...more(site),
          ),
        ),
      );
    await atEachSite("fill --databases 30");
    await atEachSite("fill --databases 90");
    const start = Math.round(Date.now() / 1000) + 30;
    await atEachSite(`site --databases 60 --shared 6 --start ${start} --stages 4:150:5`, (site) => [
      "--record",
      record(site),
    ]);

    const [names = [], values = []] = (await flotilla("bench", "merge", ...sites.map(record)))
      .split("\n")
      .map((line) => line.split(","));
    for (const column of ["answered", "create", "usage_lag_p99"]) {
      assert.ok(Number(values[names.indexOf(column)]) > 0, column);
    }
  });

  it("twice the peak load brings no wrong answer", async () => {
    const { peak, at_twice } = await scenario<{ peak: number; at_twice: { traffic: Traffic } }>(
      "overload --databases 30 --queries 1000 --seconds 1",
    );

    assert.ok(peak > 0 && at_twice.traffic.queries > 0);
  });
});
