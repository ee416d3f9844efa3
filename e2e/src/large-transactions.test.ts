import assert from "node:assert/strict";
import { it } from "node:test";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { eventually, times } from "./support/wait.js";

// At 700, a transaction is past every default limit on memory. The tests take minutes then.
const MEGABYTES = Number(process.env.LARGE_MEGABYTES ?? 60);
const ROWS = MEGABYTES * 1_000;
const MIB = 1 << 20;

const limit = MEGABYTES < 512 ? `query_memory_bytes=${32 * MIB}` : "request_millis=120000";
const cluster = await Cluster.start("large-transactions", ["--limit", limit]);

const TABLE = "CREATE TABLE t (n, junk, padding);";
const STATE = `SELECT count(*) || '|' || sum(n) || '|' || sum(length(padding)) || '|' ||
  (SELECT integrity_check FROM pragma_integrity_check) FROM t`;

function fill(rows: number): string {
  return `WITH i (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM i LIMIT ${rows})
    INSERT INTO t SELECT 1, randomblob(300), randomblob(700) FROM i`;
}

async function assertState(database: Database, n: number, edge = 0): Promise<void> {
  assert.deepEqual(await database.column(STATE, edge), [`${ROWS}|${n * ROWS}|${700 * ROWS}|ok`]);
}

const database = await cluster.newDatabase(TABLE + fill(ROWS));

it("migrations and VACUUM rewrite a whole database, beside a neighbour's writes", async (t) => {
  const neighbour = await cluster.newDatabase(TABLE);
  const leader = await cluster.leaderOf(database);
  const work = { isDone: false };
  let writes = 0;
  const writer = (async () => {
    for (; !work.isDone; writes++) {
      await neighbour.column(fill(300));
      await neighbour.column("DELETE FROM t WHERE rowid < (SELECT max(rowid) FROM t)");
    }
  })();
  try {
    for (const sql of ["UPDATE t SET n = n + 1", "ALTER TABLE t DROP COLUMN junk", "VACUUM"]) {
      const start = performance.now();
      await database.column(sql);
      t.diagnostic(`${sql}: ${Math.round(performance.now() - start)} ms`);
    }
  } finally {
    work.isDone = true;
  }
  await writer;
  assert.deepEqual(await neighbour.column("SELECT rowid FROM t"), [300 * writes]);
  await assertState(database, 2);
  await eventually(async () => {
    assert.equal(await leader.metric("flotilla_objects_scratch_bytes"), 0);
  });
});

it("a leader that dies while it sends a commit loses it whole, or not at all", async (t) => {
  const leader = await cluster.leaderOf(database);
  const edge = cluster.file.edges.findIndex(({ site }) => !leader.name.startsWith(site));
  const sql = "UPDATE t SET n = 3, padding = randomblob(700)";
  const update = database.probe(edge, sql);
  while ((await leader.metric("flotilla_objects_backlog_bytes")) === 0) {
    // The commit has yet to be handed to the log.
  }
  await leader.kill();
  const { status } = await update;
  const [n] = await eventually(() => database.column("SELECT max(n) FROM t", edge));
  t.diagnostic(`it got ${status}, and left n = ${Number(n)}`);
  assert.ok(status === 504 || n === (status === 200 ? 3 : 2));
  await assertState(database, Number(n), edge);

  await leader.start();
  await cluster.healthy();
  await database.column(sql);
  await cluster.down();
  await cluster.up();
  await assertState(database, 3);
});

it("one account's large open transactions leave room for another's", async () => {
  const account = await cluster.newAccount();
  const rows = Math.min(ROWS, 193_000);
  const streams = await times(2, async (i) => (await account.create(`big-${i}`, TABLE)).stream());
  const neighbour = await cluster.newDatabase(TABLE);
  await Promise.all(
    streams.map(async (stream) => {
      await stream.run("BEGIN");
      await stream.run(fill(rows));
    }),
  );
  await neighbour.column(fill(3_000));
  await Promise.all(streams.map((stream) => stream.run("COMMIT")));
  for (const stream of streams) {
    assert.deepEqual(await stream.run("SELECT count(*) FROM t"), [String(rows)]);
  }
});
