// Times vector search on a local cluster, beside libSQL in this process:
//   npm run timings:vectors -- [--skip-graph] [VECTORS...]
// libSQL's index takes minutes to fill, so it is built only for the first size, or not at all.
import { createClient, type Client } from "@libsql/client";
import assert from "node:assert/strict";
import { join } from "node:path";
import { it } from "node:test";
import { pathToFileURL } from "node:url";
import { parseArgs } from "node:util";
import { Cluster } from "./support/cluster.js";
import { sleep } from "./support/wait.js";
import { asBlob, Random } from "./vectors/random.js";

const { values, positionals } = parseArgs({
  options: { "skip-graph": { type: "boolean" } },
  allowPositionals: true,
});
const SIZES = positionals.length > 0 ? positionals.map(Number) : [10_000, 50_000, 200_000];
const DIMENSIONS = 768;
const BATCH = 100;
const ROUNDS = 3;
/** Between two sets of timed rounds, so that the second finds a request's whole path compiled. */
const UNTIMED_ROUNDS = 25;

const TABLE = `CREATE TABLE t (id INTEGER PRIMARY KEY, e F32_BLOB(${DIMENSIONS}));`;
const INDEX = "CREATE INDEX i ON t (libsql_vector_idx(e));";
const SEARCH = "SELECT id FROM vector_top_k('i', ?, 10)";
const SCAN = "SELECT id FROM t ORDER BY vector_distance_cos(e, ?) LIMIT 10";

interface Contender {
  name: string;
  client: Client;
  query: string;
  insertsPerSecond: number;
  medians: number[];
  found: Set<string>;
}

const cluster = await Cluster.start("vector-timings");

/** The same vectors each time: first those to store, and then those to search for. */
const newEmbedder = () => new Random(1).embedder(DIMENSIONS);

/** For after libSQL has blocked this process. */
const noticeClosedConnections = () => sleep(100);

async function load(name: string, client: Client, query: string, size: number): Promise<Contender> {
  await client.executeMultiple(query === SEARCH ? TABLE + INDEX : TABLE);
  const embed = newEmbedder();
  let millis = 0;
  for (let stored = 0; stored < size; stored += BATCH) {
    const batch = Array.from({ length: BATCH }, () => ({
      sql: "INSERT INTO t (e) VALUES (?)",
      args: [asBlob(embed())],
    }));
    const start = performance.now();
    await client.batch(batch, "write");
    millis += performance.now() - start;
  }
  const insertsPerSecond = Math.round((1000 * size) / millis);
  return { name, client, query, insertsPerSecond, medians: [], found: new Set() };
}

async function openLibsql(file: string): Promise<Client> {
  const client = createClient({ url: pathToFileURL(join(cluster.dir, file)).href });
  await client.execute("PRAGMA journal_mode = WAL");
  return client;
}

function queriesFor(size: number): Buffer[] {
  const embed = newEmbedder();
  for (let stored = 0; stored < size; stored++) {
    embed();
  }
  return Array.from({ length: Math.ceil(1_000_000 / size) }, () => asBlob(embed()));
}

async function search(contender: Contender, queries: Buffer[]): Promise<void> {
  const millis = [];
  for (const [index, vector] of queries.entries()) {
    const start = performance.now();
    const { rows } = await contender.client.execute(contender.query, [vector]);
    millis.push(performance.now() - start);
    rows.forEach((row) => contender.found.add(`${index} ${Number(row.id)}`));
  }
  contender.medians.push(millis.sort((a, b) => a - b)[millis.length >> 1] ?? NaN);
}

async function takeTurns(all: Contender[], queries: Buffer[]): Promise<void> {
  for (let round = 0; round < ROUNDS; round++) {
    for (const contender of all) {
      await noticeClosedConnections();
      await search(contender, queries);
    }
  }
}

async function report(size: number, contender: Contender, recall: number): Promise<void> {
  const { rows } = await contender.client.execute("PRAGMA page_count");
  const megabytes = Math.round((Number(rows[0]?.[0]) * 4096) / 1e6);
  const medians = contender.medians.map((millis) => millis.toFixed(1)).join(", ");
  console.log(
    `${size} vectors, ${contender.name}: ${contender.insertsPerSecond} inserts/s, ${megabytes} MB,` +
      ` median search ${medians} ms, recall ${recall.toFixed(3)}`,
  );
}

it("warms the cluster up", async () => {
  await cluster.settled();
  // Leaders are spread over the nodes, and each node's JIT needs its turn.
  for (let database = 0; database < 12; database++) {
    const ours = await load("", (await cluster.newDatabase()).client(), SEARCH, 2000);
    await search(ours, queriesFor(2000).slice(0, 100));
  }
});

for (const size of SIZES) {
  it(`${size} vectors`, async () => {
    const all: Contender[] = [];
    if (size === SIZES[0] && !values["skip-graph"]) {
      all.push(await load("libSQL's index", await openLibsql("graph.db"), SEARCH, size));
      await noticeClosedConnections();
    }
    const ours = await load("Flotilla", (await cluster.newDatabase()).client(), SEARCH, size);
    const scan = await load("libSQL's scan", await openLibsql(`scan-${size}.db`), SCAN, size);
    all.push(scan, ours);
    const queries = queriesFor(size);
    await takeTurns(all, queries);
    for (let round = 0; round < UNTIMED_ROUNDS; round++) {
      await search({ ...ours, medians: [] }, queries);
    }
    await takeTurns(all, queries);
    const recall = ({ found }: Contender) =>
      [...found].filter((row) => scan.found.has(row)).length / scan.found.size;
    for (const contender of all) {
      await report(size, contender, recall(contender));
    }
    assert.equal(recall(ours), 1);
  });
}
