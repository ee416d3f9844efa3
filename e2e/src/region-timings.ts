// Times far reads and writes with and without read regions, and under faults. It pauses and kills
// nodes of the cluster, which needs three regions of three sites:
//   npm run timings:regions -- CLUSTER-FOLDER [SECONDS]
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { type Client, createClient } from "@libsql/client";

const [folder = ".", seconds = "6"] = process.argv.slice(2);
const cluster = JSON.parse(await readFile(`${folder}/cluster.json`, "utf8")) as {
  admin_token: string;
  edges: { url: string }[];
  nodes: { pid: number; region: string }[];
};
const READ = "SELECT n FROM counter";
const SAME = "UPDATE counter SET n = n + 1 RETURNING n";
const OTHER = "INSERT INTO log VALUES (randomblob(2000)) RETURNING 0";

async function call(method: string, path: string, token: string | undefined, body: object) {
  const headers = { authorization: `Bearer ${token ?? ""}` };
  const url = `${cluster.edges[0]?.url ?? ""}${path}`;
  const response = await fetch(url, { method, headers, body: JSON.stringify(body) });
  assert.ok(response.ok, `${path}: ${response.status}`);
  return (await response.json()) as Record<string, string>;
}

const slug = `regions-${Date.now()}`;
const { api_token } = await call("POST", "/admin/v1/organizations", cluster.admin_token, { slug });
const databases = `/v1/organizations/${slug}/databases`;
const { jwt = "" } = await call("POST", databases, api_token, { name: "app", token: true });

function connect(edge: number, scheme = "http"): Client {
  const url = `${cluster.edges[edge]?.url ?? ""}/db/${slug}/app/`.replace("http", scheme);
  return createClient({ url, authToken: jwt, concurrency: 200 });
}

const home = connect(0);
await home.executeMultiple("CREATE TABLE counter AS SELECT 0 AS n; CREATE TABLE log (line)");
let seen = 0;

/** Gives the time that it took, once the counter has proved to be no older than any seen before. */
async function timed(client: Client, sql: string): Promise<number> {
  const [start, least] = [performance.now(), seen];
  const counter = Number((await client.execute(sql)).rows[0]?.[0]);
  assert.ok(sql === OTHER || counter >= least, `a stale read: ${counter} after ${least}`);
  seen = Math.max(seen, counter);
  return performance.now() - start;
}

async function spread(calls: Promise<number>[]): Promise<string> {
  const sorted = (await Promise.all(calls)).sort((a, b) => a - b);
  const at = (share: number) => sorted[Math.ceil(share * sorted.length) - 1]?.toFixed(1);
  return [0.5, 0.99, 1].map(at).join(" / ");
}

/** About 400 reads a second at a far edge, and a write at the leader's after so many of them. */
async function run(what: string, far: Client, write: string, readsPerWrite = 100): Promise<void> {
  const reads: Promise<number>[] = [];
  const writes: Promise<number>[] = [];
  for (const end = performance.now() + 1000 * Number(seconds); performance.now() < end;) {
    if (reads.push(timed(far, READ)) % readsPerWrite === 0) {
      writes.push(timed(home, write));
    }
    await sleep(2);
  }
  console.log(`${what}: reads ${await spread(reads)}, writes ${await spread(writes)}`);
  // A written page stays hidden for half a round trip after the answer, and so into the next run.
  await sleep(500);
}

function signal(region: string, name: NodeJS.Signals, from = 0): void {
  for (const { pid } of cluster.nodes.filter((node) => node.region === region).slice(from)) {
    process.kill(pid, name);
  }
}

const [http, socket] = [connect(3), connect(3, "ws")];
console.log("Milliseconds: the median / the 99th percentile / the longest");
await run("No read regions", http, OTHER);
await call("PATCH", `${databases}/app/configuration`, api_token, { read_regions: "all" });
await Promise.all([run("Warming up", http, OTHER), run("Warming up", socket, OTHER)]);
await run("Writes to another table", http, OTHER);
await run("The same over WebSocket", socket, OTHER);
await run("Writes to the same page", http, SAME);
signal("region-2", "SIGKILL", 2);
await run("A host of the reader's region dies", http, OTHER, 10);
signal("region-3", "SIGSTOP");
await run("The other region falls silent", http, OTHER, 10).finally(() => {
  signal("region-3", "SIGCONT");
});
socket.close();
