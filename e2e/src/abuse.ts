import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { Agent, request } from "node:http";
import { it } from "node:test";
import { cluster, node } from "./hostile/cluster.js";
import type { Database } from "./support/account.js";
import { sleep, times } from "./support/wait.js";

// `npm run abuse` times a neighbour's reads on a node of one core, while another account's clients
// each send one costly request again and again. It is a benchmark, so `npm test` leaves it out.

const READS_A_SECOND = 200;
const SECONDS = 15;
/** Time for this process to set the reads' timers. */
const START_MS = 300;
const ENDLESS = "WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n)";
const list = (count: number, item: (index: number) => string, separator = ",") =>
  Array.from({ length: count }, (_, index) => item(index)).join(separator);

interface Abuse {
  clients: number;
  sql: string;
  args?: object[];
  /** What each answer must start with, unless it is a 429. */
  answer: RegExp;
}

const ABUSES: Record<string, Abuse> = {
  nothing: { clients: 0, sql: "", answer: /^/ },
  allocations: {
    clients: 8,
    sql: `SELECT ${list(200, (i) => `hex(zeroblob(${4_000_000 + i}))`)}`,
    answer: /memory|running time/,
  },
  "15 MB requests": {
    clients: 4,
    sql: "SELECT length(?) + length(?)",
    args: [
      { type: "text", value: "a".repeat(7_500_000) },
      { type: "blob", base64: "A".repeat(7_500_000) },
    ],
    answer: /"13125000"/,
  },
  "endless small rows": {
    clients: 8,
    sql: `${ENDLESS} SELECT i, 'row ' || i FROM n`,
    answer: /32 MiB|limit on answers|running time/,
  },
  "endless large rows": {
    clients: 8,
    sql: `${ENDLESS} SELECT zeroblob(100000) FROM n`,
    answer: /32 MiB|limit on answers|running time/,
  },
  "20 MB answers": {
    clients: 4,
    sql: `${ENDLESS} SELECT i, 'row ' || i FROM n LIMIT 250000`,
    answer: /"rows"|running time/,
  },
  LIKE: {
    clients: 8,
    sql: `SELECT ${list(900, () => "(text LIKE pattern)", "+")} FROM t`,
    answer: /running time/,
  },
};

function cores(pid: number): bigint {
  const mask = /^Cpus_allowed:\s(.*)$/m.exec(readFileSync(`/proc/${pid}/status`, "utf8"))?.[1];
  return BigInt(`0x${mask?.replaceAll(",", "")}`);
}

// The clients and the other nodes keep off that core.
const otherCores = (cores(process.pid) & ~cores(node.pid)).toString(16);
for (const { pid } of [process, ...cluster.nodes.filter((other) => other !== node)]) {
  execFileSync("taskset", ["--all-tasks", "--pid", otherCores, String(pid)]);
}

const agent = new Agent({ keepAlive: true });

function pipeline(stmt: object): Buffer {
  return Buffer.from(JSON.stringify({ requests: [{ type: "execute", stmt }, { type: "close" }] }));
}

/** Gives the status and the start of the answer. Decoding the rest would delay the reads. */
function post(database: Database, body: Buffer): Promise<string> {
  const headers = { authorization: `Bearer ${database.token}` };
  return new Promise((resolve, reject) => {
    request(`${database.url()}v3/pipeline`, { agent, method: "POST", headers }, (response) => {
      let start = `${response.statusCode} `;
      response.on("data", (piece: Buffer) => {
        start += piece.toString("utf8", 0, Math.max(0, 1_000 - start.length));
      });
      response.on("error", reject).on("end", () => {
        resolve(start);
      });
    })
      .on("error", reject)
      .end(body);
  });
}

const neighbour = await cluster.newDatabase("CREATE TABLE t AS SELECT 'neighbour' AS x");
const READ = pipeline({ sql: "SELECT x FROM t" });

async function read(): Promise<number> {
  const start = performance.now();
  assert.match(await post(neighbour, READ), /^200 .*"neighbour"/);
  return performance.now() - start;
}

/** Reads go out on time, whether or not the earlier ones have been answered. */
async function sortedWaits(): Promise<number[]> {
  const waits = await times(READS_A_SECOND * SECONDS, (index) =>
    sleep(START_MS + (1_000 * index) / READS_A_SECOND).then(read),
  );
  return waits.sort((a, b) => a - b);
}

async function measure(name: string, { clients, answer, ...stmt }: Abuse): Promise<void> {
  const account = await cluster.newAccount();
  const databases = await times(clients, (index) =>
    account.create(
      `app-${index}`,
      "CREATE TABLE t AS SELECT printf('%.*c', 500000, 'a') AS text, '%' || printf('%.*c', 900, 'a') || 'b' AS pattern",
    ),
  );
  const body = pipeline(stmt);
  const end = performance.now() + START_MS + 1_000 * SECONDS;
  let answered = 0;
  const repeat = async (database: Database) => {
    await sleep(START_MS);
    while (performance.now() < end) {
      const reply = await post(database, body);
      if (reply.startsWith("429")) {
        await sleep(100);
      } else {
        assert.match(reply, answer);
        answered++;
      }
    }
  };
  const [waits] = await Promise.all([sortedWaits(), ...databases.map(repeat)]);
  const cells = [0.5, 0.99, 1].map((share) => waits[Math.ceil(share * waits.length) - 1]);
  console.log(`| ${name} | ${cells.map((ms) => ms?.toFixed(1)).join(" | ")} | ${answered} |`);
}

it("times a neighbour's reads", async () => {
  const warm = performance.now() + 20_000;
  await times(4, async () => {
    while (performance.now() < warm) {
      await read();
    }
  });
  console.log("| Beside | p50 in ms | p99 | Longest | The other's answers |");
  const wanted = process.argv.slice(2);
  for (const [name, abuse] of Object.entries(ABUSES)) {
    if (wanted.length === 0 || wanted.includes(name)) {
      await measure(name, abuse);
    }
  }
  agent.destroy();
});
