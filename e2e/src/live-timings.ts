// Times live updates and the sync of embedded replicas, on a local cluster:
//   npm run timings:live
// The listeners' edge has one core, which its node's other roles share.
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, realpath, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { Listener } from "./support/events.js";
import { eventually, times } from "./support/wait.js";

/** One database's share of an edge that may open 20,000 files. Raise it where the limit is higher. */
const CROWD = Number(process.env["LISTENERS"] ?? 9_000);
/** Nearly all of such an edge's places. */
const FULL = Number(process.env["EDGE_LISTENERS"] ?? 11_900);
const CROWD_THREADS = 4;
const KEEP_ALIVE_SECONDS = 15;
const CROWD_SOURCE = `
  const { workerData: urls, parentPort } = require("node:worker_threads");
  const open = (url) => new Promise((done) =>
    require("node:http").get(url, { agent: false }, (stream) => done(stream.resume())));
  Promise.all(Array.from({ length: 16 }, async () => { while (urls.length) await open(urls.pop()); }))
    .then(() => parentPort.postMessage("open"));`;

const cluster = await Cluster.start("live-timings");
const edge = cluster.node("site-1-a");
const account = await cluster.newAccount();
let made = 0;

const create = (script: string) => account.create(`db-${++made}`, script, 1);

function percentiles(millis: number[]): string {
  const sorted = millis.toSorted((a, b) => a - b);
  return [0.5, 0.99]
    .map((part) => sorted[Math.floor(part * sorted.length)]?.toFixed(1))
    .join(" / ");
}

async function millisOf(work: () => Promise<unknown>): Promise<number> {
  const start = performance.now();
  await work();
  return performance.now() - start;
}

/** The edge's live heap, and the share of a core that it takes while nothing is written. */
async function idleCost(): Promise<string> {
  const jcmd = join(dirname(await realpath(`/proc/${edge.pid}/exe`)), "jcmd");
  const objects = execFileSync(jcmd, [String(edge.pid), "GC.class_histogram"], {
    maxBuffer: Infinity,
  });
  const megabytes = Number(/^Total +\d+ +(\d+)/m.exec(objects.toString())?.[1]) / 1e6;
  const ticks = async () => {
    const fields = (await readFile(`/proc/${edge.pid}/stat`, "utf8")).split(" ");
    return Number(fields[13]) + Number(fields[14]);
  };
  const before = await ticks();
  await sleep(1000 * KEEP_ALIVE_SECONDS);
  const percent = ((await ticks()) - before) / KEEP_ALIVE_SECONDS;
  return `${megabytes.toFixed(1)} MB of heap, ${percent.toFixed(1)}% of a core`;
}

function awaitListeners(count: number): Promise<void> {
  return eventually(async () => {
    assert.equal(await edge.metric("flotilla_edge_listeners"), count);
  });
}

/** Opens streams that other threads drain, and gives the function that closes them. */
async function gather(count: number, databases: Database[]): Promise<() => Promise<unknown>> {
  const urls = databases.map((it) => `${it.url()}changes?auth_token=${it.token}`);
  const all = Array.from({ length: count }, (_, index) => urls[index % urls.length]);
  const threads = Array.from(
    { length: CROWD_THREADS },
    (_, thread) =>
      new Worker(CROWD_SOURCE, {
        eval: true,
        workerData: all.filter((_, index) => index % CROWD_THREADS === thread),
      }),
  );
  await Promise.all(threads.map((thread) => once(thread, "message")));
  await awaitListeners(count);
  return () => Promise.all(threads.map((thread) => thread.terminate()));
}

/** An edge serves listeners in the order that they came, so this one, the last, waits longest. */
async function timeEvents(label: string, database: Database, table: string, writes: number) {
  const listener = await Listener.open(database);
  const [writer, reader] = [database.client(1), (await create("")).client()];
  const [events, reads]: [number[], number[]] = [[], []];
  for (let write = -writes; write < writes; write++) {
    const heard = new Promise<number>((resolve) => {
      listener.onEvent = () => {
        resolve(performance.now());
      };
    });
    await writer.execute(`INSERT INTO ${table} VALUES (1)`);
    const acknowledged = performance.now();
    const read = await millisOf(() => reader.execute("SELECT 1"));
    const event = (await heard) - acknowledged;
    if (write >= 0) {
      events.push(event);
      reads.push(read);
    }
  }
  listener.close();
  console.log(
    `${label}: event ${percentiles(events)} ms, a neighbour's read ${percentiles(reads)} ms`,
  );
}

/** Linux wakes a receiver on its sender's core if it may, so the listeners are kept off the edge's. */
async function reserveCore(): Promise<string> {
  const status = await readFile("/proc/self/status", "utf8");
  const allowed = BigInt(
    `0x${/Cpus_allowed:\s+(.*)/.exec(status)?.[1]?.replaceAll(",", "") ?? ""}`,
  );
  const core = allowed & -allowed;
  for (const { pid } of [process, ...cluster.nodes]) {
    spawnSync("taskset", ["--all-tasks", "--pid", (allowed - core).toString(16), String(pid)]);
  }
  return core.toString(16);
}

it("times events, from the write's answer, as p50 / p99", async () => {
  const mask = await reserveCore();
  await edge.kill();
  await edge.start([
    "taskset",
    mask,
    ...edge.entry.command.map((it) => it.replace(/ProcessorCount=\d+/, "ProcessorCount=1")),
  ]);
  await cluster.settled();

  const shapes = [
    [1, 1, 1_000],
    [100, 1, 500],
    [1_000, 1, 500],
    [2_000, 1, 100],
    [CROWD, 1, 20],
    [FULL, 900, 500],
  ] as const;
  for (const [listeners, count, writes] of shapes) {
    const written = await create("CREATE TABLE t (v)");
    const databases = [written];
    while (databases.length < count) {
      // No one account may take all of an edge's places.
      const owner = await cluster.newAccount();
      const more = Math.min(50, count - databases.length);
      databases.push(...(await times(more, (index) => owner.create(`db-${index}`, "", 1))));
    }
    const dismiss = await gather(listeners - 1, databases);
    await timeEvents(`${listeners} listeners of ${count} databases`, written, "t", writes);
    if (listeners === 1 || listeners === FULL) {
      console.log(`${listeners} idle listeners: ${await idleCost()}`);
    }
    await awaitListeners(listeners - 1);
    await dismiss();
    await awaitListeners(0);
  }

  // The long name fills the kernel's buffers within the warm-up.
  const table = "t".repeat(20_000);
  const database = await create(`CREATE TABLE ${table} (v)`);
  const stalled = await Listener.open(database);
  stalled.response.pause();
  await timeEvents("beside a stalled listener", database, table, 500);
  stalled.close();
});

it("times syncs", async (test) => {
  const folder = await mkdtemp(join(tmpdir(), "flotilla-replicas-"));
  test.after(() => rm(folder, { recursive: true }));
  for (const megabytes of [1, 1, 200]) {
    const database = await create("CREATE TABLE bulk (v); CREATE TABLE t (v)");
    for (let filled = 0; filled < megabytes; filled++) {
      await database.column(
        "INSERT INTO bulk SELECT randomblob(4000) FROM generate_series(1, 244)",
        1,
      );
    }
    const [url, authToken, path] = [database.url(1), database.token, join(folder, database.name)];
    const clients = {
      "@libsql/client": async () => {
        const client = createClient({ url: `file:${path}-libsql`, syncUrl: url, authToken });
        await client.sync();
        return {
          sync: () => client.sync(),
          rows: async () => (await client.execute("SELECT v FROM t")).rows,
        };
      },
      "@tursodatabase/sync": async () => {
        const client = await connect({ path, url, authToken });
        return { sync: () => client.pull(), rows: () => client.all("SELECT v FROM t") };
      },
    };
    for (const [name, open] of Object.entries(clients)) {
      const start = performance.now();
      const replica = await open();
      const first = performance.now() - start;
      const syncs = [];
      for (let write = 0; write < 100; write++) {
        await database.column("INSERT INTO t VALUES (1)", 1);
        syncs.push(await millisOf(replica.sync));
      }
      assert.deepEqual(
        [(await replica.rows()).length],
        await database.column("SELECT count(*) FROM t", 1),
      );
      console.log(
        `${name}, ${megabytes} MB: first ${first.toFixed(0)} ms, after a write ${percentiles(syncs)} ms`,
      );
    }
  }
});
