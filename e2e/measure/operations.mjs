// Compares a node's CPU for a stored operation with that for its bare statement, and times checkpoints.
// Usage: node e2e/measure/operations.mjs URL ADMIN-TOKEN NODE-PID
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { performance } from "node:perf_hooks";

const [edge, adminToken, pid] = process.argv.slice(2);
const CALLERS = 16;
const ROWS = 1000;
const WARM_UPS = Number(process.env.WARM_UPS ?? 3);
const ROUNDS = Number(process.env.ROUNDS ?? 3);
const TURN_MS = Number(process.env.TURN_MS ?? 3000);
const ONLY = new RegExp(process.env.ONLY ?? "");
const READ = "SELECT id, title FROM todos WHERE owner = $uid AND id = :id";
const WRITE = "UPDATE todos SET edits = edits + 1 WHERE owner = $uid AND id = :id RETURNING id";

async function post(url, token, body) {
  const headers = { authorization: `Bearer ${token}` };
  const response = await fetch(url, { method: "POST", headers, body: JSON.stringify(body) });
  const text = await response.text();
  assert.ok(response.ok && !text.includes('"error"'), text);
  return JSON.parse(text);
}

const slug = `org-${Date.now()}`;
const { api_token } = await post(`${edge}/admin/v1/organizations`, adminToken, { slug });
const api = (path, body) => post(`${edge}/v1/organizations/${slug}${path}`, api_token, body);
await api("/databases", { name: "app", group: "default" });
const owner = (await api("/databases/app/auth/tokens", {})).jwt;
const user = (await api("/databases/app/auth/tokens", { user: { sub: "ann" } })).jwt;
const base = `/db/${slug}/app`;
const pipeline = (sql, args = []) => ({
  requests: [{ type: "execute", stmt: { sql, args } }, { type: "close" }],
});
const run = (sql) => post(`${edge}${base}/v2/pipeline`, owner, pipeline(sql));
const counting = (rows) => `WITH n (i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n LIMIT ${rows})`;

await run(
  "CREATE TABLE todos (owner TEXT, id INT, title TEXT, edits INT, PRIMARY KEY (owner, id))",
);
await run(`${counting(ROWS)} INSERT INTO todos SELECT 'ann', i, 'title ' || i, 0 FROM n`);
await run("CREATE TABLE libsql_operations (name TEXT PRIMARY KEY, who TEXT, steps TEXT)");
await run(
  `INSERT INTO libsql_operations VALUES ('read', 'user', '["${READ}"]'), ('write', 'user', '["${WRITE}"]')`,
);

function request(path, token, body) {
  const text = JSON.stringify(body);
  return `POST ${base}${path} HTTP/1.1\r\nhost: edge\r\nauthorization: Bearer ${token}\r\ncontent-length: ${text.length}\r\n\r\n${text}`;
}

/** Each gives the request for a row, and the text that its answer must have. */
const bare = (sql) => (id) => [
  request(
    "/v2/pipeline",
    owner,
    pipeline(sql, [
      { type: "text", value: "ann" },
      { type: "integer", value: String(id) },
    ]),
  ),
  `"rows":[[{"type":"integer","value":"${id}"}`,
];
const stored = (name) => (id) => [request(`/call/${name}`, user, { id }), `"rows":[[${id}`];

function cpuMicros() {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return (Number(fields[11]) + Number(fields[12])) * 10_000;
}

/** Node's own HTTP client would be slower than the server. */
async function caller(kind, until) {
  const { hostname, port } = new URL(edge);
  const socket = connect({ host: hostname, port, noDelay: true }).setEncoding("latin1");
  let calls = 0;
  let expected;
  const send = () => {
    const [bytes, answer] = kind(Math.floor(Math.random() * ROWS));
    expected = answer;
    socket.write(bytes);
  };
  send();
  for await (const response of socket) {
    assert.ok(response.includes(expected), response);
    calls++;
    if (performance.now() > until) break;
    send();
  }
  return calls;
}

async function microsPerCall(kind) {
  const before = cpuMicros();
  const until = performance.now() + TURN_MS;
  const calls = await Promise.all(Array.from({ length: CALLERS }, () => caller(kind, until)));
  return (cpuMicros() - before) / calls.reduce((sum, it) => sum + it);
}

for (let round = -WARM_UPS; round < ROUNDS; round++) {
  for (const [name, sql] of Object.entries({ read: READ, write: WRITE })) {
    if (!ONLY.test(name)) continue;
    const [alone, called] = [await microsPerCall(bare(sql)), await microsPerCall(stored(name))];
    if (round < 0) continue;
    console.log(
      `${name}: ${alone.toFixed(1)} µs bare, ${called.toFixed(1)} µs stored, ${(called / alone).toFixed(2)} times`,
    );
  }
}

if (ONLY.test("checkpoint")) {
  await run("CREATE TABLE bulk (v)");
  for (let mb = 0; mb < 50; mb += 5) {
    await run(`${counting(5000)} INSERT INTO bulk SELECT randomblob(1000) FROM n`);
  }
  const times = [];
  for (let i = 0; i < 100; i++) {
    await run(`UPDATE bulk SET v = randomblob(1000) WHERE rowid = ${1 + i * 499}`);
    const start = performance.now();
    await api("/databases/app/checkpoints", { name: `point-${i}` });
    times.push(performance.now() - start);
  }
  times.sort((a, b) => a - b);
  console.log(
    `checkpoint: median ${times[50].toFixed(1)} ms, slowest of 100 ${times[99].toFixed(1)} ms`,
  );
}
