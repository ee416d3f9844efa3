import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { it } from "node:test";
import type { Job, JobAnswer } from "./generated/openapi.js";
import { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { run } from "./support/command.js";
import { assertError, ok } from "./support/http.js";
import { awaitJob, runJob, startJob } from "./support/jobs.js";
import { eventually, sleep, times } from "./support/wait.js";

interface Results {
  results: { database: string; status: string; error?: string; rows?: unknown }[];
  next_cursor: string | null;
}

const COUNT = 90;
const select = { prefix: "app-" };
/** It takes long enough on each database for a test to act while the job runs. */
const SLOW = `WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c LIMIT 200000)
  SELECT count(*) FROM c`;

const cluster = await Cluster.start("jobs");
const account = await cluster.newAccount();
const token = await account.groupToken();
const databases: Database[] = [];
for (let index = 0; index < COUNT; index++) {
  const { database } = ok(await account.tryCreate(`app-${index}`, undefined, index % 3));
  databases.push(new Database(account, database.Name, database.DbId, token));
}
const other = await account.create("other", "CREATE TABLE log (job)");
await runJob(account, { select, sql: "CREATE TABLE log (job)" });

const counts = ({ status, done, failed, skipped }: Job) => [status, done, failed, skipped];
const logging = (job: string) => `INSERT INTO log VALUES ('${job}'); ${SLOW}`;

/** How often each database has had a job, by plain queries. */
async function applied(job: string, edge = 0): Promise<number[]> {
  const sql = "SELECT count(*) FROM log WHERE job = ?";
  const rows = await Promise.all(databases.map((it) => it.column(sql, edge, [job])));
  return rows.map(([count]) => Number(count));
}

function flotilla(...args: string[]) {
  return run([...args, "--url", cluster.edge(0), "--token", account.token]);
}

it("runs on an upload, though it has passed over the database while that was empty", async () => {
  const own = await cluster.newAccount();
  const uploaded = await own.create("uploaded");
  const restored = await own.create("restored", "CREATE VIEW t AS SELECT 1");
  const job = await runJob(own, { select: {}, sql: "DROP TABLE IF EXISTS t" });
  assert.deepEqual(counts(job), ["done", 1, 1, 0]);
  const headers = { authorization: `Bearer ${uploaded.token}` };
  const dump = { method: "POST", headers, body: "CREATE TABLE t (a);" };
  assert.equal((await fetch(`${uploaded.url()}v1/upload`, dump)).status, 200);
  ok(await own.call("/databases/restored/restore", { body: { source: "uploaded" } }));

  ok(await own.call(`/jobs/${job.id}/retry`, { method: "POST" }));

  assert.deepEqual(counts(await awaitJob(own, job)), ["done", 2, 0, 0]);
  assert.deepEqual(await restored.column("SELECT name FROM sqlite_schema"), []);
});

it("holds a reduce to its organization's time limit and quota", async () => {
  const { account: own } = await cluster.newDatabase();
  const body = { request_millis: 200, quota: { cpu_ms: 300 } };
  const { id } = await runJob(own, { select: {}, sql: "SELECT 1", read_only: true });
  ok(await cluster.admin(`/organizations/${own.slug}`, { method: "PATCH", body }));
  const sql = "WITH c(i) AS (SELECT 1 UNION ALL SELECT 1 FROM c LIMIT 1e7) SELECT count(*) FROM c";
  const reduce = () => own.call(`/jobs/${id}/reduce`, { body: { sql } });
  await sleep(5_000);

  assertError(await reduce(), 400, /200 ms/);
  await eventually(async () => {
    assertError(await reduce(), 429, /quota of cpu_ms/);
  });
});

it("makes one job for one key, and shows it to no other organization", async () => {
  const request = { body: { select, sql: "SELECT 1" }, headers: { "Idempotency-Key": "once" } };
  const made = await times(3, (edge) => account.call<JobAnswer>("/jobs", request, edge));
  const [id, ...more] = new Set(made.map((reply) => ok(reply).job.id));
  assert.deepEqual(more, []);
  assert.equal(ok(await account.call<{ jobs: Job[] }>("/jobs")).jobs[0]?.id, id);
  const changed = { ...request, body: { select, sql: "SELECT 2" } };
  assertError(await account.call("/jobs", changed), 400, /another job/);
  assertError(await (await cluster.newAccount()).call(`/jobs/${id ?? ""}`), 404);
  const committing = { body: { select, sql: "SELECT 1; /* x */ commit" } };
  assertError(await account.call("/jobs", committing), 400, /one transaction/);
});

it("pages a query's rows, and reduces them", async () => {
  const job = await runJob(account, { select, sql: "SELECT 2 AS n, x'00' AS b", read_only: true });
  const all: Results["results"] = [];
  for (let cursor: string | null = ""; cursor !== null;) {
    const path = `/jobs/${job.id}/results?limit=30&cursor=${cursor}`;
    const page: Results = ok(await account.call<Results>(path));
    all.push(...page.results);
    cursor = page.next_cursor;
  }
  const names = databases.map((it) => it.name).sort();
  const two = { type: "integer", value: "2" };
  const answer = {
    status: "done",
    columns: ["n", "b"],
    rows: [[two, { type: "blob", base64: "AA" }]],
  };
  assert.deepEqual(
    all,
    names.map((database) => ({ database, ...answer })),
  );

  const reduce = (sql: string) => account.call(`/jobs/${job.id}/reduce`, { body: { sql } });
  assert.deepEqual(ok(await reduce("SELECT sum(n) AS total FROM results")), {
    columns: ["total"],
    rows: [[{ type: "integer", value: String(2 * COUNT) }]],
  });
  assertError(await reduce("ATTACH 'file' AS a"), 400);
});

it("cancels with exact counts, and retries the rest", async () => {
  const job = await startJob(account, { select, sql: logging("cancel"), max_failures: 0 });
  ok(await account.call(`/jobs/${job.id}/cancel`, { method: "POST" }));
  const { status, done } = await awaitJob(account, job);
  assert.equal(status, "cancelled");
  assert.ok(done < COUNT);
  assert.equal((await applied("cancel")).filter(Boolean).length, done);

  ok(await account.call(`/jobs/${job.id}/retry`, { method: "POST" }));
  assert.deepEqual(counts(await awaitJob(account, job)), ["done", COUNT, 0, 0]);
  assert.deepEqual(new Set(await applied("cancel")), new Set([1]));
  assert.deepEqual(await other.column("SELECT job FROM log"), []);
});

it("migrates and queries from the command line", async () => {
  const file = join(cluster.dir, "migration.sql");
  await writeFile(file, "\uFEFFCREATE TABLE notes (x);\r\nINSERT INTO notes VALUES ('a');\r\n");
  await databases[1]?.column("CREATE TABLE notes (x)");
  const first = await flotilla(
    "migrate",
    file,
    "--names",
    "app-0,app-1,app-2",
    "--group",
    "default",
  );
  assert.equal(first.status, 1, first.stderr);
  assert.match(first.stdout, /2 of 3 done, 1 failed[^]*app-1 +failed .*notes already exists/);

  await databases[1]?.column("DROP TABLE notes");
  const second = await flotilla("job", "retry", /Job (\w+)/.exec(first.stdout)?.[1] ?? "");
  assert.match(second.stdout, /is done: 3 of 3 done/, second.stderr);

  const query = ["query", "SELECT x FROM notes", "--names", "app-0,app-1"];
  assert.match((await flotilla(...query)).stdout, /database +x\n.*\napp-0 +a\napp-1 +a\n$/);
  const reduced = await flotilla(...query, "--reduce", "SELECT count(*) AS n FROM results");
  assert.deepEqual([reduced.status, reduced.stdout], [0, "n\n-\n2\n"]);
});

it("applies once through the loss of each host, with the centre down", async () => {
  await Promise.all(cluster.withRole("control").map((node) => node.kill()));
  // One of the three leads the account's ledger shard, and so drives the job.
  for (const victim of cluster.withRole("host")) {
    const edge = cluster.edgeAt(victim) + 1;
    const job = await startJob(account, { select, sql: logging(victim.name) }, edge);
    await eventually(async () => {
      const { done } = ok(await account.call<JobAnswer>(`/jobs/${job.id}`, {}, edge)).job;
      assert.ok(done > 0);
    });
    await victim.kill();
    assert.deepEqual(counts(await awaitJob(account, job, edge)), ["done", COUNT, 0, 0]);
    assert.deepEqual(new Set(await applied(victim.name, edge)), new Set([1]));
    await victim.start();
    await eventually(() => applied(victim.name, cluster.edgeAt(victim)));
  }
});
