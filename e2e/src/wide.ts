import { createClient, type Client } from "@libsql/client";
import { openHttp, openWs } from "@libsql/hrana-client";
import { connect } from "@tursodatabase/serverless";
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import type { Database } from "./support/account.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { ok } from "./support/http.js";
import { eventually, times } from "./support/wait.js";

// `npm run wide` times each way to use a database, through the real clients, on a small input and
// on one ten times as large. It is a benchmark, so `npm test` leaves it out.

const cluster = await Cluster.start("wide", ["--object-memory", String(48 << 20)]);
const RUNS = 5;

type Job = (size: number, database: Database) => Promise<unknown>;

async function millis(job: () => Promise<unknown>): Promise<number> {
  const start = performance.now();
  await job();
  return performance.now() - start;
}

function median(values: number[]): number {
  return values.toSorted((a, b) => a - b)[values.length >> 1] ?? NaN;
}

function report(name: string, size: number, small: number, large: number): void {
  const cells = [name, size.toLocaleString("en"), small, large, large / small];
  console.log(
    `| ${cells.map((cell) => (typeof cell === "string" ? cell : cell.toFixed(1))).join(" | ")} |`,
  );
}

/** The median time of a job in a new database with one table. The first run warms up. */
async function measure(name: string, size: number, job: Job): Promise<void> {
  const time = async (input: number) => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    return millis(() => job(input, database));
  };
  await time(10 * size);
  const small: number[] = [];
  const large: number[] = [];
  for (let run = 0; run < RUNS; run++) {
    small.push(await time(size));
    large.push(await time(10 * size));
  }
  report(name, size, median(small), median(large));
}

const rows = (count: number) =>
  `WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT ${count}) SELECT i, 'row ' || i FROM n`;
const inserts = (count: number) =>
  Array.from({ length: count }, (_, x) => ({ sql: "INSERT INTO t VALUES (?)", args: [x] }));

const LIBSQL_JOBS: [string, number, (size: number, client: Client) => Promise<unknown>][] = [
  [
    "rows in a result",
    20_000,
    async (size, client) => {
      assert.equal((await client.execute(rows(size))).rows.length, size);
    },
  ],
  [
    "bytes in a value, written and read",
    700_000,
    async (size, client) => {
      await client.execute({
        sql: "INSERT INTO t VALUES (?)",
        args: [new Uint8Array(size).fill(7)],
      });
      assert.equal(
        ((await client.execute("SELECT x FROM t")).rows[0]?.x as ArrayBuffer).byteLength,
        size,
      );
    },
  ],
  ["inserts in a batch", 2_000, (size, client) => client.batch(inserts(size), "write")],
  [
    "statements in an interactive transaction",
    30,
    async (size, client) => {
      const transaction = await client.transaction("write");
      for (const insert of inserts(size)) {
        await transaction.execute(insert);
      }
      await transaction.commit();
    },
  ],
  [
    "writes at once",
    100,
    (size, client) => Promise.all(inserts(size).map((i) => client.execute(i))),
  ],
  [
    "tables in a migration",
    100,
    (size, client) =>
      client.migrate(
        Array.from({ length: size }, (_, i) => `CREATE TABLE t${i} (id, name UNIQUE)`),
      ),
  ],
];

it("times queries", async () => {
  for (const scheme of ["http", "ws"]) {
    for (const [name, size, job] of LIBSQL_JOBS) {
      await measure(`${name}, ${scheme}`, size, async (input, database) => {
        const client = createClient({
          url: database.url().replace("http", scheme),
          authToken: database.token,
        });
        await job(input, client);
        client.close();
      });
    }
    await measure(`rows in a cursor, ${scheme}`, 20_000, async (size, database) => {
      const url = database.url().replace("http", scheme);
      const client =
        scheme === "ws"
          ? openWs(url, database.token, 3)
          : openHttp(url, database.token, undefined, undefined, 3);
      await client.getVersion();
      const batch = client.openStream().batch(true);
      const [result] = await Promise.all([batch.step().query(rows(size)), batch.execute()]);
      assert.equal(result?.rows.length, size);
      client.close();
    });
  }
  await measure("rows in a JSON cursor, http", 20_000, async (size, database) => {
    const connection = connect({ url: database.url(), authToken: database.token });
    assert.equal((await connection.all(rows(size))).length, size);
    await connection.close();
  });
});

const overSeries = (call: string) => `SELECT count(${call}) FROM generate_series(1, ?)`;

/** Each statement takes the size as its argument. */
const TURSO_JOBS: [string, number, string][] = [
  ["calls of uuid7", 20_000, overSeries("uuid7()")],
  ["calls of sha256", 20_000, overSeries("sha256('row ' || value)")],
  ["calls of REGEXP", 20_000, overSeries("'row ' || value REGEXP '^r.* [0-9]+$'")],
  ["calls of levenshtein", 20_000, overSeries("levenshtein('row ' || value, 'raw 123')")],
  ["calls of split_part", 20_000, overSeries("split_part('row ' || value, ' ', 2)")],
  ["rows in stddev", 20_000, "SELECT stddev(value) FROM generate_series(1, ?)"],
  ["letters for ^(a+)+$", 100_000, "SELECT printf('%.*cb', ?, 'a') REGEXP '^(a+)+$'"],
];

it("times Turso's SQL, tokens for tables and CSV", async () => {
  for (const [name, size, sql] of TURSO_JOBS) {
    await measure(name, size, (input, database) => database.client().execute(sql, [input]));
  }
  await measure("rows inserted, and deleted with LIMIT", 20_000, (size, database) =>
    database.client().executeMultiple(`INSERT INTO t SELECT * FROM generate_series(1, ${size});
      DELETE FROM t ORDER BY x DESC LIMIT ${size}`),
  );
  const forTable = { fine_grained_permissions: [{ t: ["t"], a: ["data_read"] }] };
  for (const [kind, body] of Object.entries({ "a database": {}, "a table": forTable })) {
    await measure(`different reads, with a token for ${kind}`, 500, async (size, database) => {
      const path = `/databases/${database.name}/auth/tokens`;
      const { jwt } = ok(await database.account.call<{ jwt: string }>(path, { body }));
      const reads = Array.from({ length: size }, (_, x) => `SELECT x FROM t WHERE rowid = ${x}`);
      await database.withToken(jwt).client().batch(reads, "read");
    });
  }
  await measure("rows of CSV, imported by the command", 50_000, async (size, { account }) => {
    const file = join(cluster.dir, "rows.csv");
    await writeFile(file, "id,name,price\n" + '1234,"Doe, Jane",12.5\n'.repeat(size));
    await flotilla("db", "import", "csv", file, "--dir", cluster.dir, "--org", account.slug);
  });
});

it("times the first query of a sleeping database", async () => {
  const account = await cluster.newAccount();
  const script = (count: number) => `CREATE TABLE t (id INTEGER PRIMARY KEY, data);
    INSERT INTO t SELECT i, randomblob(1000) FROM (${rows(count)})`;
  const sleepers = await times(2, async (kind) => {
    const made = [];
    for (let i = 0; i < RUNS; i++) {
      made.push(await account.create(`sleeper-${kind}-${i}`, script(4_000 * 10 ** kind)));
    }
    return made;
  });
  await times(20, async (lane) => {
    for (let i = 0; i < 250; i++) {
      await account.create(`crowd-${lane}-${i}`, script(4));
    }
  });
  const node = cluster.node("site-1-a");
  const waits: number[][] = [[], []];
  for (const [kind, databases] of sleepers.entries()) {
    for (const database of databases) {
      const woken = await node.metric("flotilla_objects_woken_total");
      waits[kind]?.push(
        await millis(async () =>
          ok(await database.probe(0, "SELECT length(data) FROM t WHERE id = 2345")),
        ),
      );
      assert.equal(await node.metric("flotilla_objects_woken_total"), woken + 1);
    }
  }
  report(
    "MB in a sleeping database, first query",
    4,
    median(waits[0] ?? []),
    median(waits[1] ?? []),
  );
});

it("times the list of databases", async () => {
  const account = await cluster.newAccount();
  let made = 0;
  const timeAt = async (size: number) => {
    await times(200, async (edge) => {
      while (made < size) {
        const name = `app-${made++}`;
        await eventually(async () => ok(await account.tryCreate(name, name, edge)));
      }
    });
    const waits = [];
    for (let run = 0; run < RUNS; run++) {
      waits.push(
        await millis(async () => {
          assert.equal((await account.api().databases.list()).length, size);
        }),
      );
    }
    return median(waits);
  };
  report("databases in a list", 4_000, await timeAt(4_000), await timeAt(40_000));
});

it("times the command line", async () => {
  const waits = [];
  for (let run = 0; run < RUNS; run++) {
    waits.push(await millis(() => flotilla("status", "--dir", cluster.dir)));
  }
  console.log(`flotilla status: ${median(waits).toFixed(0)} ms`);
});
