import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { createClient } from "@libsql/client";
import type { Database } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { run } from "./support/command.js";
import type { Pipeline } from "./support/hrana.js";
import { assertError, call, ok } from "./support/http.js";
import { eventually } from "./support/wait.js";

const SETUP = `
  CREATE TABLE users (id INTEGER PRIMARY KEY, hash); INSERT INTO users VALUES (1, 'hunter2');
  CREATE TABLE messages (id REFERENCES users, text);
  CREATE TABLE bulk AS
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30000) SELECT i FROM n`;
const RULES = [
  { t: ["messages"], a: ["data_read", "data_add"] },
  { t: ["bulk"], a: ["data_read"] },
];
const LEAKS = ["SELECT * FROM users", "SELECT text FROM messages NATURAL JOIN users"];

const cluster = await Cluster.start("table-tokens");

async function narrow(database: Database, owner = `databases/${database.name}`, query = "") {
  const body = { fine_grained_permissions: RULES };
  const path = `/${owner}/auth/tokens${query}`;
  return database.withToken(ok(await database.account.call<{ jwt: string }>(path, { body })).jwt);
}

async function assertKeepsToRules(browser: Database, edge: number): Promise<void> {
  for (const scheme of ["http", "ws"]) {
    const url = browser.url(edge).replace("http", scheme);
    const client = createClient({ url, authToken: browser.token });
    try {
      const transaction = await client.transaction("write");
      await transaction.execute({ sql: "INSERT INTO messages VALUES (1, ?)", args: [scheme] });
      for (const sql of [...LEAKS, "DELETE FROM messages"]) {
        await assert.rejects(transaction.execute(sql), { code: "SQLITE_AUTH" });
        await assert.rejects(client.batch([sql], "deferred"), { code: "SQLITE_AUTH" });
        await assert.rejects(client.executeMultiple(sql), { code: "SQLITE_AUTH" });
      }
      await transaction.commit();
      const { rows } = await client.execute("SELECT text FROM messages ORDER BY rowid DESC");
      assert.equal(rows[0]?.[0], scheme);
    } finally {
      client.close();
    }
  }
}

describe("a token for tables", () => {
  it("comes from both mints, and keeps to its rules over HTTP, cursors and WebSocket", async () => {
    const database = await cluster.newDatabase(SETUP);
    for (const browser of [await narrow(database), await narrow(database, "groups/default")]) {
      await assertKeepsToRules(browser, 1);
      const cursor = await fetch(`${browser.url()}v3/cursor`, {
        method: "POST",
        headers: { authorization: `Bearer ${browser.token}` },
        body: JSON.stringify({ batch: { steps: [{ stmt: { sql: LEAKS[0] } }] } }),
      });
      assert.match(await cursor.text(), /step_error.*SQLITE_AUTH/);
      const { token } = browser;
      assertError(await call(`${browser.url()}dump`, { token }), 403);
      assertError(await call(`${browser.url()}export`, { token }), 403);
      assertError(await call(`${browser.url()}v1/upload`, { token, body: "SELECT 1;" }), 403);
    }
    const reader = await narrow(database, undefined, "?authorization=read-only");
    await assert.rejects(reader.column("INSERT INTO messages VALUES (1, 1)"), /SQLITE_READONLY/);
  });

  it("is refused if its rules are unclear", async () => {
    const { account, name } = await cluster.newDatabase();
    const a = ["data_read"];
    const many = Array.from({ length: 500 }, (_, index) => `table${index}`);
    const rules = [null, {}, { t: [], a }, { t: [null], a }, { a: ["read"] }, { table: ["x"], a }];
    for (const rule of [...rules, { t: many, a }]) {
      const body = { fine_grained_permissions: [rule] };
      const reply = await account.call(`/databases/${name}/auth/tokens`, { body });
      assertError(reply, 400, /fine_grained_permissions/);
    }
  });

  it("comes from the command line", async () => {
    const database = await cluster.newDatabase(SETUP);
    const { slug, token } = database.account;
    const rules = ["-p", "messages,bulk:data_read", "-p", "all:data_add"];
    const { status, stdout, stderr } = await run(["token", "create", database.name, ...rules], {
      env: { FLOTILLA_URL: cluster.edge(0), FLOTILLA_ORG: slug, FLOTILLA_TOKEN: token },
    });
    assert.equal(status, 0, stderr);
    await assertKeepsToRules(database.withToken(stdout.trim()), 0);
  });

  it("gets no other token's transaction, stored SQL or stored answer", async () => {
    const database = await cluster.newDatabase(SETUP);
    const browser = await narrow(database);
    for (const request of [
      { type: "execute", stmt: { sql: "BEGIN" } },
      { type: "store_sql", sql_id: 1, sql: "SELECT 'hunter2'" },
    ]) {
      const [own, taken] = [database.stream(), browser.stream()];
      await own.request(request);
      taken.baton = own.baton;
      assertError(await taken.post([{ type: "execute", stmt: { sql_id: 1 } }]), 403);
      await own.close();
    }

    const begun = browser.stream();
    await begun.run("BEGIN");
    const renewed = (await narrow(database, undefined, "?expiration=1h")).stream();
    renewed.baton = begun.baton;
    await renewed.run("COMMIT");

    const send = async ({ token }: Database, sql: string) => {
      const body = { requests: [{ type: "execute", stmt: { sql } }, { type: "close" }] };
      const headers = { "Idempotency-Key": "shared" };
      const reply = await call<Pipeline>(`${database.url()}v3/pipeline`, { token, body, headers });
      return JSON.stringify(ok(reply).results);
    };
    const copy = "INSERT INTO messages SELECT * FROM users RETURNING text";
    assert.match(await send(database, copy), /hunter2/);
    assert.match(await send(browser, copy), /SQLITE_AUTH/);
    await send(browser, "INSERT INTO messages VALUES (1, 'once')");
    await send(browser, "INSERT INTO messages VALUES (1, 'once')");
    assert.deepEqual(
      await browser.column("SELECT count(*) FROM messages WHERE text = 'once'"),
      [1],
    );
  });

  it("keeps to its rules on a hot database's copies", async () => {
    const database = await cluster.newDatabase(SETUP);
    const browser = await narrow(database);
    const { leader } = await cluster.locate(database);
    const stop = new AbortController();
    const heat = [0, 1, 2].map(async (edge) => {
      while (!stop.signal.aborted) {
        await browser.probe(edge, "SELECT sum(i) FROM bulk");
      }
    });
    try {
      for (const sql of LEAKS) {
        const answers: string[] = [];
        await eventually(async () => {
          await database.probe(1, sql);
          const { headers, body } = await browser.probe(1, sql);
          answers.push(JSON.stringify(body));
          assert.notEqual(headers.get("flotilla-served-by") ?? leader, leader);
        });
        answers.forEach((answer) => {
          assert.match(answer, /SQLITE_AUTH/);
        });
      }
    } finally {
      stop.abort();
      await Promise.all(heat);
    }
  });

  it("keeps to its rules after a failover", async () => {
    const database = await cluster.newDatabase(SETUP);
    const browser = await narrow(database);
    const leader = await cluster.leaderOf(database);
    const edge = cluster.edgeAt(leader) + 1;
    await assertKeepsToRules(browser, edge);
    await leader.kill();
    await eventually(() => browser.column("SELECT 1", edge));
    await assertKeepsToRules(browser, edge);
    assert.deepEqual(await browser.column("SELECT count(*) FROM messages", edge), [4]);
  });
});
