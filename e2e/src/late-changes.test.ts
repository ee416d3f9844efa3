import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, type TLSSocket } from "node:tls";
import { Fleet } from "./support/fleet.js";
import { reservePorts } from "./support/ports.js";
import { eventually } from "./support/wait.js";

const ports = await reservePorts();
const fleet = await Fleet.create();
const node = { site: "site", region: "europe", http_port: ports.first, port: ports.first + 1 };
let token = "";

before(async () => {
  const roles = ["edge", "routing", "host", "control"];
  const nodes = [{ ...node, name: "a", roles, host: "127.0.0.1", metrics_port: ports.first + 2 }];
  const { status, stderr } = await fleet.configure("init", { nodes });
  assert.equal(status, 0, stderr);
  fleet.start("a");
  await eventually(() => fleet.succeeds("status"));
  const json = await readFile(join(fleet.dir, "fleet.json"), "utf8");
  token = (JSON.parse(json) as { secrets: { admin_token: string } }).secrets.admin_token;
  const created = await call("POST /admin/v1/organizations", { slug: "acme" });
  token = /"(?:api_)?token":"([^"]+)"/.exec(created)?.[1] ?? assert.fail(created);
});

after(async () => {
  await fleet.destroy();
  ports.release();
});

const DATABASES = "/v1/organizations/acme/databases";
const OK = /^HTTP\/1.1 200 /;

async function open(): Promise<TLSSocket> {
  const ca = await readFile(join(fleet.dir, "ca.crt"));
  const options = { host: "127.0.0.1", port: ports.first, ca, allowHalfOpen: true };
  const socket = connect(options);
  await once(socket, "secureConnect");
  return socket;
}

function request(line: string, body?: object, bearer = token): string {
  const json = body ? JSON.stringify(body) : "";
  return `${line} HTTP/1.1\r\nAuthorization: Bearer ${bearer}\r\nContent-Length: ${json.length}\r\n\r\n${json}`;
}

async function call(line: string, body?: object, bearer?: string): Promise<string> {
  return text((await open()).end(request(line, body, bearer)));
}

/** Creates a database, and gives its token. */
async function createWithToken(name: string): Promise<string> {
  const created = await call(`POST ${DATABASES}`, { name, token: true });
  return /"jwt":"([^"]+)"/.exec(created)?.[1] ?? assert.fail(created);
}

/** Creates a database, and gives a way to run SQL on it. */
async function create(name: string): Promise<(sql: string) => Promise<string>> {
  const jwt = await createWithToken(name);
  return (sql) => call(`POST /db/acme/${name}/v1/execute`, { stmt: { sql } }, jwt);
}

/** To the edge this is a request that the network held up until its client had gone. */
async function abandon(bytes: string, idleMillis: number): Promise<void> {
  const socket = await open();
  await sleep(idleMillis);
  await fleet.pause("a");
  await new Promise((written) => socket.write(bytes, written));
  await once(socket.destroy(), "close");
  fleet.signal("a", "SIGCONT");
  await sleep(3000);
}

describe("a change that comes late", () => {
  it("is on the audit list, though it is refused", async () => {
    await abandon(request(`DELETE ${DATABASES}/abandoned`), 1000);
    await eventually(async () => {
      assert.match(await fleet.succeeds("audit", "--json"), /databases\/abandoned/);
    }, 20_000);
  });

  it("is made for a client that has only shut down its sending side", async () => {
    await create("source");
    for (const bytes of [
      request(`POST ${DATABASES}/source/restore`, { source: "source" }),
      request(`DELETE ${DATABASES}/source`),
    ]) {
      const socket = await open();
      await sleep(3000);
      assert.match(await text(socket.end(bytes)), OK);
    }
  });

  it("is not made for a client that has closed its socket", async () => {
    await create("closed");
    await abandon(request(`DELETE ${DATABASES}/closed`), 1000);
    assert.match(await call(`GET ${DATABASES}/closed`), OK);
  });

  it("replaces nothing if it is a restore, however fresh", async () => {
    await create("empty");
    const sql = await create("restored");
    const restore = `POST ${DATABASES}/restored/restore`;
    for (let i = 0; i < 100; i++) {
      assert.match(await call(restore, { source: "empty" }), OK);
    }
    assert.match(await sql("CREATE TABLE t AS SELECT 'kept'"), OK);
    await abandon(request(restore, { source: "empty" }), 100);
    assert.match(await sql("SELECT * FROM t"), /"value":"'?kept/);
  });

  for (const [name, later] of [
    ["notified", ""],
    ["pipelined", request("GET /health")],
  ] as const) {
    it(`is no younger for the bytes that follow it (${name})`, async () => {
      await create(name);
      const socket = await open();
      await sleep(100);
      await fleet.pause("a");
      socket.write(request(`DELETE ${DATABASES}/${name}`));
      await sleep(3500);
      socket.end(later);
      await sleep(100);
      fleet.signal("a", "SIGCONT");
      assert.match(await text(socket), /^HTTP\/1.1 503 /);
      await eventually(async () => {
        assert.match(await call(`GET ${DATABASES}/${name}`), OK);
      });
    });
  }
});

describe("a write that waits for the lock, from a client that has finished sending", () => {
  it("is made only if that client is still there", async () => {
    const jwt = await createWithToken("locked");
    const line = "POST /db/acme/locked/v3/pipeline";
    const run = (sql: string) => ({ type: "execute", stmt: { sql } });
    const lone = (sql: string) => ({ requests: [run(sql), { type: "close" }] });
    assert.match(await call(line, lone("CREATE TABLE t (who)"), jwt), OK);
    const [leaving, staying] = [await open(), await open()];
    const begun = await call(line, { requests: [run("BEGIN IMMEDIATE")] }, jwt);
    const baton = /"baton":"([^"]+)"/.exec(begun)?.[1] ?? assert.fail(begun);
    leaving.end(request(line, lone("INSERT INTO t VALUES ('left')"), jwt)).resume();
    const answer = text(staying.end(request(line, lone("INSERT INTO t VALUES ('stayed')"), jwt)));

    await sleep(3000);
    await once(leaving.destroy(), "close");
    await sleep(200);
    await call(line, { baton, ...lone("COMMIT") }, jwt);

    assert.match(await answer, OK);
    const rows = await call(line, lone("DELETE FROM t RETURNING who"), jwt);
    assert.deepEqual(rows.match(/left|stayed/g), ["stayed"]);
  });
});
