// Times jobs against a client's script, on a cluster of `flotilla up`. See docs/use/jobs.md.
// Usage: node e2e/measure/jobs.mjs DIR DATABASES STEP...
// A step is `fill`, `verify`, or `job`, `script`, `beside` or `whole` with `:` and a kind of SCRIPTS.
import { readFileSync, writeFileSync } from "node:fs";
import http from "node:http";
import { join } from "node:path";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { isMainThread, Worker, workerData } from "node:worker_threads";

const THREADS = Number(process.env.THREADS ?? 4);
const CONNECTIONS_OF_THREAD = Number(process.env.CONNECTIONS ?? 64);
const STEPS_BEFORE_JOB = 3;

const [dir, size, ...steps] = process.argv.slice(2);
const databases = Number(size);
const cluster = JSON.parse(readFileSync(join(dir, "cluster.json")));
const tokensFile = `${dir}.tokens.json`;
const ORG = "/v1/organizations/platform";
const agent = new http.Agent({ keepAlive: true });

/** Six tables. No two databases have the same rows, and they differ in length. */
const SEED = `
  CREATE TABLE counter (n); INSERT INTO counter VALUES (0);
  CREATE TABLE users (id INTEGER PRIMARY KEY, email TEXT NOT NULL UNIQUE, name TEXT, visits INTEGER DEFAULT 0);
  CREATE TABLE posts (id INTEGER PRIMARY KEY, author INTEGER NOT NULL REFERENCES users, title TEXT, body TEXT);
  CREATE INDEX posts_by_author ON posts (author);
  CREATE TABLE comments (id INTEGER PRIMARY KEY, post INTEGER REFERENCES posts ON DELETE CASCADE, body TEXT);
  CREATE TABLE sessions (token TEXT PRIMARY KEY, user INTEGER REFERENCES users, expires INTEGER);
  CREATE TABLE settings (key TEXT PRIMARY KEY, value TEXT) WITHOUT ROWID;
  INSERT INTO users (email) SELECT hex(randomblob(12)) FROM generate_series(1, 1 + abs(random() % 20));
  INSERT INTO posts (author, body) SELECT 1, hex(randomblob(100)) FROM generate_series(1, abs(random() % 60))`;

const column = () => `ALTER TABLE users ADD COLUMN c${Date.now()} TEXT`;
const SCRIPTS = {
  column: () => `${column()}; UPDATE users SET visits = visits + 1 WHERE id = 1`,
  rows: () => "UPDATE users SET visits = visits + 1 WHERE id = 1",
  read: () => "SELECT visits FROM users WHERE id = 1",
};

async function call(turn, path, token, body) {
  const url = cluster.edges[turn % cluster.edges.length].url + path;
  const headers = { authorization: `Bearer ${token}` };
  const request = http.request(url, { agent, headers, method: body ? "POST" : "GET" });
  const [response] = await once(request.end(body && JSON.stringify(body)), "response");
  const answer = await json(response);
  if (response.statusCode === 429 || response.statusCode === 503) {
    await sleep(50);
    return call(turn, path, token, body);
  }
  if (response.statusCode !== 200) throw new Error(`${path}: ${JSON.stringify(answer)}`);
  return answer;
}

/** Visits one thread's share of the databases. Without `sql` it creates them. */
async function visitShare({ thread, token, sql }) {
  let next = thread;
  const visit = async (i) => {
    if (!sql) return call(i, `${ORG}/databases`, token, { name: `app-${i}`, group: "default" });
    const first = sql.startsWith("SELECT")
      ? { type: "execute", stmt: { sql } }
      : {
          type: "sequence",
          sql: `PRAGMA foreign_keys = OFF; BEGIN IMMEDIATE; ${sql}; PRAGMA foreign_key_check; COMMIT; PRAGMA foreign_keys = ON`,
        };
    const requests = [first, { type: "close" }];
    const { results } = await call(i, `/db/platform/app-${i}/v2/pipeline`, token, { requests });
    if (results[0].type !== "ok") throw new Error(JSON.stringify(results));
  };
  const connection = async () => {
    while (next < databases) await visit((next += THREADS) - THREADS);
  };
  await Promise.all(Array.from({ length: CONNECTIONS_OF_THREAD }, connection));
}

function visitAll(token, sql) {
  const start = (_, thread) =>
    new Worker(import.meta.filename, { argv: [dir, size], workerData: { thread, token, sql } });
  return Promise.all(Array.from({ length: THREADS }, start).map((it) => once(it, "exit")));
}

async function runJob(token, sql) {
  const wanted = { select: {}, sql, read_only: sql.startsWith("SELECT") };
  let { job } = await call(0, `${ORG}/jobs`, token, wanted);
  while (job.status === "running") {
    await sleep(50);
    ({ job } = await call(0, `${ORG}/jobs/${job.id}`, token));
  }
  if (job.done !== databases) throw new Error(JSON.stringify(job));
  return job;
}

async function fill() {
  const made = await call(0, "/admin/v1/organizations", cluster.admin_token, { slug: "platform" });
  const api = made.api_token;
  const { jwt } = await call(0, `${ORG}/groups/default/auth/tokens`, api, {});
  writeFileSync(tokensFile, JSON.stringify({ api, jwt }));
  await visitAll(api);
  await runJob(api, SEED);
}

/** Each script that wrote has added one visit, so all databases must have the same number. */
async function verify(api) {
  const { id } = await runJob(api, SCRIPTS.read());
  const sql = "SELECT visits FROM results GROUP BY visits";
  const { rows } = await call(0, `${ORG}/jobs/${id}/reduce`, api, { sql });
  if (rows.length !== 1) throw new Error(`the databases differ: ${JSON.stringify(rows)}`);
  console.log(`Every database has had ${rows[0][0].value} scripts.`);
}

/** Reads the output of `bin/load`, and has a job running in every other one of its steps. */
async function besideLoad(api, script) {
  let job;
  for await (const line of createInterface(process.stdin)) {
    if (!line.startsWith("rate")) {
      console.log(line);
    } else if (job) {
      const ended = await call(0, `${ORG}/jobs/${job.id}/cancel`, api, {});
      console.log(`${ended.job.done} migrated: ${line}`);
      job = undefined;
    } else {
      console.log(`no job: ${line}`);
      ({ job } = await call(0, `${ORG}/jobs`, api, { select: {}, sql: script() }));
    }
  }
}

/** Reads the output of `bin/load`, and runs one job to its end once that has warmed up. */
async function wholeBesideLoad(api, script) {
  let job;
  let taken = 0;
  for await (const line of createInterface(process.stdin)) {
    if (job) ({ job } = await call(0, `${ORG}/jobs/${job.id}`, api));
    console.log(`${job ? `${job.done} migrated` : "no job"}: ${line}`);
    if (line.startsWith("rate") && ++taken === STEPS_BEFORE_JOB) {
      ({ job } = await call(0, `${ORG}/jobs`, api, { select: {}, sql: script() }));
    }
  }
}

function take(step) {
  if (step === "fill") return fill();
  const { api, jwt } = JSON.parse(readFileSync(tokensFile));
  if (step === "verify") return verify(api);
  const [way, kind] = step.split(":");
  if (way === "beside") return besideLoad(api, SCRIPTS[kind]);
  if (way === "whole") return wholeBesideLoad(api, SCRIPTS[kind]);
  return way === "job" ? runJob(api, SCRIPTS[kind]()) : visitAll(jwt, SCRIPTS[kind]());
}

function nodesCpuMicros() {
  const ticks = cluster.nodes.flatMap(({ pid }) =>
    readFileSync(`/proc/${pid}/stat`, "utf8").split(") ").at(-1).split(" ").slice(11, 13),
  );
  return ticks.reduce((sum, each) => sum + each * 10_000, 0);
}

if (!isMainThread) await visitShare(workerData);
for (const step of steps) {
  const [start, cpu] = [Date.now(), nodesCpuMicros()];
  await take(step);
  const each = Math.round((nodesCpuMicros() - cpu) / databases);
  console.log(`${step}: ${Date.now() - start} ms, ${each} µs of CPU each`);
}
