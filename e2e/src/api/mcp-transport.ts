import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { describe, it, type TestContext } from "node:test";
import { LAUNCHER } from "../support/cluster.js";
import { eventually } from "../support/wait.js";
import { cluster } from "./cluster.js";

interface Answer {
  id: number | null;
  result?: { isError?: boolean };
  error?: { code: number; message: string };
}

const request = (id: number, method: string, params = {}) => ({
  method,
  params,
  jsonrpc: "2.0",
  id,
});
const tool = (id: number, name: string, args: object) =>
  request(id, "tools/call", { name, arguments: args });

function startServer(test: TestContext, url: string, token: string, org: string) {
  const env = { ...process.env, FLOTILLA_URL: url, FLOTILLA_TOKEN: token, FLOTILLA_ORG: org };
  const child = spawn(LAUNCHER, ["mcp"], { env, stdio: ["pipe", "pipe", "inherit"] });
  test.after(() => child.kill());
  const exit = once(child, "exit");
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const send = (line: object | string) =>
    child.stdin.write(`${typeof line === "string" ? line : JSON.stringify(line)}\n`);
  const next = async () => JSON.parse(String((await lines.next()).value)) as Answer;
  const ask = (line: object | string) => {
    send(line);
    return next();
  };
  const end = async () => {
    child.stdin.end();
    assert.deepEqual(await exit, [0, null]);
  };
  return { send, next, ask, end };
}

async function startOnCluster(test: TestContext) {
  const { account, name } = await cluster.newDatabase("CREATE TABLE t (x)");
  return { ...startServer(test, cluster.edge(0), account.token, account.slug), database: name };
}

/** An edge that mints tokens, and leaves every other request open. */
async function startOnSilentEdge(test: TestContext) {
  const calls = { begun: 0, closed: 0 };
  const edge = createServer((asked, reply) => {
    if (asked.url?.includes("/auth/tokens")) {
      reply.end('{"jwt": "token"}');
    } else {
      calls.begun++;
      reply.on("close", () => calls.closed++);
    }
  });
  await once(edge.listen(0, "127.0.0.1"), "listening");
  test.after(() => edge.close());
  const url = `http://127.0.0.1:${(edge.address() as AddressInfo).port}`;
  const reach = (begun: number, closed: number) =>
    eventually(() => {
      assert.deepEqual(calls, { begun, closed });
      return Promise.resolve();
    });
  return { ...startServer(test, url, "token", "acme"), reach };
}

describe("the messages of flotilla mcp", () => {
  const write = { database: "shop", statements: [{ sql: "INSERT INTO t VALUES (1)" }] };

  it("a cancelled call hangs up, is not sent again, and gets no answer", async (test) => {
    const { send, ask, end, reach } = await startOnSilentEdge(test);
    const calls = [
      tool(0, "write", write),
      tool(1, "restore", { database: "shop", checkpoint: "a" }),
      tool(2, "branch", { database: "shop", name: "copy" }),
      tool(3, "checkpoint", { database: "shop", name: "a" }),
    ];
    for (const call of calls) {
      send(call);
      await reach(call.id + 1, call.id);
      send({ jsonrpc: "2.0", method: "notifications/cancelled", params: { requestId: call.id } });
      assert.equal((await ask(request(9, "ping"))).id, 9);
      await reach(call.id + 1, call.id + 1);
    }
    await end();
    await reach(calls.length, calls.length);
  });

  it("a call that outlasts the input is given up, and says so", async (test) => {
    const { send, next, end, reach } = await startOnSilentEdge(test);
    send(tool(1, "write", write));
    await reach(1, 0);
    const last = next();
    await end();
    assert.match((await last).error?.message ?? "", /outcome is not known/);
  });

  it("each odd line gets an answer or an error, also before a handshake", async (test) => {
    const { send, ask, end, database } = await startOnCluster(test);
    const insert = (text: string) => ({
      database,
      statements: [{ sql: "INSERT INTO t VALUES (?)", args: [text] }],
    });
    assert.equal((await ask(tool(1, "write", insert("early")))).result?.isError, false);
    send("");
    for (const line of ["{", "{} {}", "[]", "7", "\0\0\0{\0\0", '{"id": {}, "method": "ping"}']) {
      const { id, error } = await ask(line);
      assert.deepEqual([id, typeof error?.code], [null, "number"], line);
    }
    assert.equal((await ask(request(2, "no/such"))).error?.code, -32601);
    assert.ok((await ask(tool(3, "nothing", {}))).error);
    const long = await ask(tool(4, "write", insert("x".repeat(17 << 20))));
    assert.deepEqual([long.id, long.error?.message.includes("16 MiB")], [4, true]);
    const batch = await ask([request(5, "ping"), tool(6, "write", insert("last"))]);
    assert.deepEqual(
      (batch as unknown as Answer[]).map(({ id, error }) => [id, error]),
      [
        [5, undefined],
        [6, undefined],
      ],
    );
    await end();
  });

  it("many calls at once are all answered", async (test) => {
    const { send, next, database } = await startOnCluster(test);
    const ids = Array.from({ length: 300 }, (_, id) => id);
    ids.forEach((id) => send(tool(id, "read", { database, sql: "SELECT 1" })));
    const answered = new Set<number | null>();
    for (let left = ids.length; left > 0; left--) {
      const { id, result } = await next();
      assert.equal(result?.isError, false);
      answered.add(id);
    }
    assert.deepEqual(answered, new Set(ids));
  });
});
