import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, type Socket } from "node:net";
import { text } from "node:stream/consumers";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import type { SqlError, StmtResult } from "../support/hrana.js";
import { assertError, call, ok } from "../support/http.js";
import { sleep } from "../support/wait.js";
import { cluster } from "./cluster.js";

type Outcome = { results?: { columns: string[]; rows: unknown[][] }; error?: string } | null;

const post = <T>(database: Database, path: string, body: unknown) =>
  call<T>(database.url() + path, { token: database.token, body });

async function sendRaw(database: Database, sql: string): Promise<Socket> {
  const url = new URL(`${database.url()}v2/pipeline`);
  const body = JSON.stringify({
    requests: [{ type: "execute", stmt: { sql } }, { type: "close" }],
  });
  const socket = connect({ host: url.hostname, port: Number(url.port), allowHalfOpen: true });
  await once(socket, "connect");
  socket.write(
    `POST ${url.pathname} HTTP/1.1\r\nAuthorization: Bearer ${database.token}\r\n` +
      `Content-Length: ${body.length}\r\n\r\n${body}`,
  );
  return socket;
}

describe("libSQL's older APIs", () => {
  it("answer probes with no token", async () => {
    const database = await cluster.newDatabase();
    assert.match(await (await fetch(`${database.url()}version`)).text(), /^flotilla \S+$/);
    assert.equal((await fetch(`${database.url()}health`)).status, 200);
    assert.equal((await fetch(`${cluster.edge(0)}/health`, { method: "HEAD" })).status, 200);
  });

  it("run a statement or a batch", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x UNIQUE)");
    const stmt = {
      sql: "INSERT INTO t VALUES (?) RETURNING x",
      args: [{ type: "text", value: "é" }],
    };
    const { result } = ok(await post<{ result: StmtResult }>(database, "v1/execute", { stmt }));
    assert.deepEqual(result.rows, [stmt.args]);
    assertError(await post(database, "v1/execute", { stmt }), 400, /UNIQUE/);

    const steps = [{ stmt }, { stmt: { sql: "SELECT 1" } }];
    const batch = ok(
      await post<{ result: { step_results: unknown[]; step_errors: (SqlError | null)[] } }>(
        database,
        "v1/batch",
        { batch: { steps } },
      ),
    ).result;
    assert.deepEqual(batch.step_results.map(Boolean), [false, true]);
    assert.deepEqual(batch.step_errors.map(Boolean), [true, false]);
  });

  it("run a list of statements with plain values", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x UNIQUE)");
    const run = (...statements: unknown[]) => post<Outcome[]>(database, "", { statements });
    const values = [1, 2.5, "é", null, { base64: "AP8" }];
    const [listed, named] = ok(
      await run(
        { q: "SELECT ?, ?, ?, ?, ?", params: values },
        { q: "SELECT :a AS a, typeof(@b) AS b", params: { a: true, "@b": 7 } },
      ),
    );
    assert.deepEqual(listed?.results?.rows, [values]);
    assert.deepEqual(named?.results?.columns, ["a", "b"]);
    assert.deepEqual(named.results.rows, [[1, "integer"]]);

    const insert = "INSERT INTO t VALUES (1)";
    const failed = ok(await run("BEGIN", insert, insert, "COMMIT"));
    assert.match(failed[2]?.error ?? "", /UNIQUE/);
    assert.equal(failed[3], null);
    assertError(await run("BEGIN", insert), 400, /left a transaction open/);
    assert.deepEqual(await database.column("SELECT count(*) FROM t"), [0]);
    ok(await run("BEGIN", insert, "COMMIT"));
    assert.deepEqual(await database.column("SELECT count(*) FROM t"), [1]);
  });
});

it("a client that has finished sending gets an answer too large for its socket", async () => {
  const socket = await sendRaw(
    await cluster.newDatabase(),
    "SELECT zeroblob(4000000) FROM json_each('[1,2,3,4,5]')",
  );
  socket.end();
  await sleep(1_000);
  const [head = "", body = ""] = (await text(socket)).split("\r\n\r\n");
  assert.ok(body.length > 20_000_000, `${body.length} bytes after ${head}`);
  assert.match(head, new RegExp(`^HTTP/1.1 200 OK.*content-length: ${body.length}`, "s"));
});

describe("a write that waits for the lock", () => {
  it("is answered if its client has only finished sending, and dropped if it has hung up", async () => {
    const database = await cluster.newDatabase("CREATE TABLE t (x)");
    const holder = database.stream();
    await holder.run("BEGIN IMMEDIATE");
    const patient = await sendRaw(database, "INSERT INTO t VALUES (1)");
    const gone = await sendRaw(database, "INSERT INTO t VALUES (10)");
    patient.end();
    await sleep(100);
    gone.destroy();
    await sleep(3_000);
    await holder.run("COMMIT");

    assert.match(await text(patient), /^HTTP\/1\.1 200 OK.*"affected_row_count":1/s);
    assert.deepEqual(await database.column("SELECT sum(x) FROM t"), [1]);
  });
});
