// Times each feature through each interface, on two running fleets that take turns.
// two-builds.mjs starts the fleets and this. Usage: node features.mjs URL ADMIN-TOKEN URL ADMIN-TOKEN
import { createClient } from "@libsql/client";
import { openHttp, openWs } from "@libsql/hrana-client";
import { connect } from "@tursodatabase/serverless";
import assert from "node:assert/strict";
import { performance } from "node:perf_hooks";

const WARM_UPS = 3;
const RUNS = Number(process.env.RUNS ?? 9);
const ONLY = new RegExp(process.env.ONLY ?? "");

async function send(url, token, body, method = body ? "POST" : "GET") {
  const response = await fetch(url, {
    method,
    body,
    headers: { authorization: `Bearer ${token}` },
  });
  const bytes = Buffer.from(await response.arrayBuffer());
  if (!response.ok) throw new Error(`${url}: ${bytes}`);
  return bytes;
}

async function openAccount(edge, adminToken) {
  const slug = `org-${Date.now()}`;
  const post = async (url, token, body) => JSON.parse(await send(url, token, JSON.stringify(body)));
  const { api_token } = await post(`${edge}/admin/v1/organizations`, adminToken, { slug });
  const root = `${edge}/v1/organizations/${slug}`;
  const { jwt } = await post(`${root}/groups/default/auth/tokens`, api_token, {});
  let made = 0;
  return async function create(seed) {
    const name = `db-${made++}`;
    await post(`${root}/databases`, api_token, { name, group: "default", seed });
    const from = new Date(Date.now() - 3_600_000).toISOString();
    const usage = () => send(`${root}/databases/${name}/usage?from=${from}`, api_token);
    return { name, url: `${edge}/db/${slug}/${name}/`, authToken: jwt, create, usage };
  };
}

const rows = (count) =>
  `WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT ${count}) SELECT i, 'row ' || i FROM n`;
const inserts = (count) =>
  Array.from({ length: count }, (_, x) => ({ sql: "INSERT INTO t VALUES (?)", args: [x] }));
const fill = (database, count) =>
  createClient(database).execute(`INSERT INTO t SELECT hex(randomblob(100)) FROM (${rows(count)})`);
const assertRows = async (database, count) =>
  assert.equal(
    (await createClient(database).execute("SELECT max(rowid) FROM t")).rows[0][0],
    count,
  );

/** Each is a name, the small size, and the work for a client of `@libsql/client`. */
const QUERIES = [
  [
    "reads in turn",
    50,
    async (size, client) => {
      for (let i = 0; i < size; i++) await client.execute("SELECT * FROM t WHERE rowid = ?", [i]);
    },
  ],
  [
    "writes in turn",
    10,
    async (size, client) => {
      for (const insert of inserts(size)) await client.execute(insert);
    },
  ],
  [
    "writes at once",
    100,
    (size, client) => Promise.all(inserts(size).map((i) => client.execute(i))),
  ],
  [
    "result rows",
    10_000,
    async (size, client) => assert.equal((await client.execute(rows(size))).rows.length, size),
  ],
  [
    "value bytes",
    700_000,
    async (size, client) => {
      await client.execute("INSERT INTO t VALUES (?)", [new Uint8Array(size).fill(7)]);
      assert.equal((await client.execute("SELECT x FROM t")).rows[0].x.byteLength, size);
    },
  ],
  ["batch", 1_000, (size, client) => client.batch(inserts(size), "write")],
  [
    "transaction",
    30,
    async (size, client) => {
      const transaction = await client.transaction("write");
      for (const insert of inserts(size)) await transaction.execute(insert);
      await transaction.commit();
    },
  ],
  [
    "migration",
    100,
    (size, client) =>
      client.migrate(
        Array.from({ length: size }, (_, i) => `CREATE TABLE t${i} (id, name UNIQUE)`),
      ),
  ],
];

async function readCursor(scheme, size, { url, authToken }) {
  const client =
    scheme === "ws"
      ? openWs(url.replace("http", scheme), authToken, 3)
      : openHttp(url, authToken, undefined, undefined, 3);
  await client.getVersion();
  const batch = client.openStream().batch(true);
  const [result] = await Promise.all([batch.step().query(rows(size)), batch.execute()]);
  assert.equal(result.rows.length, size);
  client.close();
}

/** Each is a name, the small size, and a function that prepares a database and gives the timed work. */
const FEATURES = [
  ...["http", "ws"].flatMap((scheme) => [
    ...QUERIES.map(([name, small, work]) => [
      `${name} ${scheme}`,
      small,
      (size, database) => async () => {
        const client = createClient({ ...database, url: database.url.replace("http", scheme) });
        await work(size, client);
        client.close();
      },
    ]),
    [`cursor ${scheme}`, 10_000, (size, database) => () => readCursor(scheme, size, database)],
  ]),
  [
    "JSON cursor",
    10_000,
    (size, database) => async () => {
      const connection = connect(database);
      assert.equal((await connection.all(rows(size))).length, size);
      await connection.close();
    },
  ],
  ...Object.entries({ file: "export", dump: "dump" }).flatMap(([kind, path]) => [
    [
      `${kind} export`,
      10_000,
      async (size, database) => {
        await fill(database, size);
        return async () =>
          assert.ok((await send(database.url + path, database.authToken)).length > size * 200);
      },
    ],
    [
      `${kind} import`,
      10_000,
      async (size, database) => {
        await fill(database, size);
        const bytes = await send(database.url + path, database.authToken);
        const copy = await database.create({ type: "database_upload" });
        return async () => {
          await send(`${copy.url}v1/upload`, copy.authToken, bytes);
          await assertRows(copy, size);
        };
      },
    ],
  ]),
  [
    "branch",
    10_000,
    async (size, database) => {
      await fill(database, size);
      return async () =>
        assertRows(await database.create({ type: "database", name: database.name }), size);
    },
  ],
  [
    "creates in turn",
    3,
    (size, database) => async () => {
      for (let i = 0; i < size; i++) await database.create();
    },
  ],
  [
    "usage calls in turn",
    10,
    (size, database) => async () => {
      for (let i = 0; i < size; i++) await database.usage();
    },
  ],
];

async function millis(create, prepare, size) {
  const database = await create();
  await createClient(database).execute("CREATE TABLE t (x)");
  const work = await prepare(size, database);
  const start = performance.now();
  await work();
  return performance.now() - start;
}

const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];

const [oldUrl, oldToken, newUrl, newToken] = process.argv.slice(2);
const fleets = [await openAccount(oldUrl, oldToken), await openAccount(newUrl, newToken)];
console.log("| Feature | Small size | Old, ms | New | Ten times the size: old | New |");
for (const [name, small, prepare] of FEATURES.filter(([name]) => ONLY.test(name))) {
  const medians = async (size, warmUps) => {
    const times = [[], []];
    for (let run = 0; run < warmUps + RUNS; run++) {
      for (const side of run % 2 ? [0, 1] : [1, 0]) {
        times[side].push(await millis(fleets[side], prepare, size));
      }
    }
    return times.map((all) => median(all.slice(warmUps)).toFixed(1));
  };
  const large = await medians(10 * small, WARM_UPS);
  console.log(`| ${[name, small, ...(await medians(small, 0)), ...large].join(" | ")} |`);
}
