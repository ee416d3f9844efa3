import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Database, type Created } from "../support/account.js";
import { run } from "../support/command.js";
import { Listener } from "../support/events.js";
import { assertError, call, ok } from "../support/http.js";
import { eventually, times } from "../support/wait.js";
import { appKey, cluster, invoke, mint, OPERATIONS, rows, stored, user } from "./app.js";

const TODOS = `${OPERATIONS}
  CREATE TABLE todos (owner TEXT, id INT, title, PRIMARY KEY (owner, id));
  CREATE TABLE log (x);
  INSERT INTO todos VALUES ('ann', 1, 'milk'), ('bob', 1, 'SECRET');
  ${stored("get", "user", "SELECT title FROM todos WHERE owner = $uid AND id = :id")}
  ${stored("log", "user", "INSERT INTO log VALUES ($uid || :x)", "SELECT count(*) FROM log")}`;
const LOGGED = "SELECT count(*) FROM log";

async function todos(more = "") {
  const owner = await cluster.newDatabase(TODOS + more);
  return { owner, ann: await user(owner, "ann"), bob: await user(owner, "bob") };
}

describe("a stored operation", () => {
  it("runs as its caller, on any edge, and gives its last step's rows", async () => {
    const { ann, bob } = await todos();
    assert.deepEqual(ok(await invoke(ann, "get", { id: 1 })), {
      columns: ["title"],
      rows: [["milk"]],
      rows_affected: 0,
    });
    assert.deepEqual(
      await times(3, (edge) => rows(bob, "get", { id: 1 }, { edge })),
      Array(3).fill([["SECRET"]]),
    );
    assertError(await invoke(ann, "none"), 404, /no operation/);
    assertError(await invoke(await user(await cluster.newDatabase(), "ann"), "get"), 404);
  });

  it("lets no argument stand in for the user", async () => {
    const { ann } = await todos(stored("both", "user", "SELECT $uid, :uid, $claim_org"));
    assert.deepEqual(await rows(ann, "both", { uid: "bob" }), [["ann", "bob", null]]);
    for (const extra of ["uid", "$uid", ":id"]) {
      assertError(
        await invoke(ann, "get", { id: 1, [extra]: "bob" }),
        400,
        /exactly the arguments \[id]/,
      );
    }
  });

  it("takes every type of value and of claim, and refuses a body that it would have to guess at", async () => {
    const { owner, ann } = await todos(
      stored("echo", "anyone", "SELECT :v, typeof(:v)") +
        stored("claims", "user", {
          sql: "SELECT ?, ?, ?, ?, ?",
          args: ["$claim_a", "$claim_b", "$claim_c", "$claim_d", ":e"],
        }),
    );
    const cases = [
      [null, "null"],
      [7, "integer"],
      [0.5, "real"],
      ["'; --\0é", "text"],
      [{ base64: "AAEC" }, "blob"],
    ];
    for (const [v, type] of cases) {
      assert.deepEqual(await rows(ann, "echo", { v }), [[v, type]]);
    }
    const large = "x".repeat(500_000);
    assert.deepEqual(await rows(ann, "echo", { v: large }), [[large, "text"]]);
    const member = await user(owner, "eve", { a: "x", b: 2, c: true, d: ["y"] });
    assert.deepEqual(await rows(member, "claims", { e: 5 }), [["x", 2, 1, '["y"]', 5]]);
    for (const body of ["[", "[1]", "1", '{"v":1,"v":2}', { v: [1] }, { v: {} }, {}]) {
      assertError(await invoke(ann, "echo", body), 400);
    }
  });

  it("refuses arguments that its steps would multiply past a request's limit", async () => {
    const { ann } = await todos(
      stored("many", "anyone", ...Array<string>(100).fill("SELECT length(:v)")),
    );
    assertError(await invoke(ann, "many", { v: "x".repeat(1 << 20) }), 413);
  });

  it("changes nothing if a step fails, and tells only the code", async () => {
    const { owner, ann } = await todos(
      stored(
        "half",
        "user",
        "INSERT INTO log VALUES ($uid)",
        "SELECT json_extract('{}', title) FROM todos WHERE owner = 'bob'",
      ) +
        stored(
          "undone",
          "user",
          "INSERT INTO log VALUES (1)",
          "INSERT OR ROLLBACK INTO todos VALUES ($uid, 1, 1)",
          "INSERT INTO log VALUES (2)",
        ),
    );
    assert.match(
      (
        await owner
          .stream()
          .failure("SELECT json_extract('{}', title) FROM todos WHERE owner = 'bob'")
      ).message,
      /SECRET/,
    );
    assertError(
      await invoke(ann, "half"),
      400,
      /^the operation failed with SQLITE_ERROR, and changed nothing$/,
    );
    assertError(await invoke(ann, "undone"), 400, /SQLITE_CONSTRAINT/);
    assert.deepEqual(await owner.column(LOGGED), [0]);
  });

  it("ends with the message of an unmet requirement", async () => {
    const { owner, ann } = await todos(
      stored(
        "check",
        "user",
        "INSERT INTO log VALUES ($uid)",
        "SELECT (SELECT 1), require((SELECT :ok), 'not so')",
        "SELECT 1",
      ),
    );
    for (const falsy of [0, null, "text"]) {
      const reply = await invoke(ann, "check", { ok: falsy });
      assert.deepEqual(
        [reply.status, reply.body],
        [400, { error: "not so", message: "not so", code: "REQUIREMENT_FAILED" }],
      );
    }
    ok(await invoke(ann, "check", { ok: 0.5 }));
    assert.deepEqual(await owner.column(LOGGED), [1]);
  });

  it("says how to write a requirement that SQLite checks before it picks the row", async () => {
    const check =
      "SELECT require(value = 2, 'no') FROM json_each('[1, 2]') ORDER BY -value LIMIT 1";
    const { ann } = await todos(stored("check", "anyone", check));
    assertError(await invoke(ann, "check"), 400, /pick the row inside the condition/);
  });

  it("is refused before anything runs if it is malformed", async () => {
    const write = "INSERT INTO log VALUES ($uid)";
    const definitions = [
      stored("bad", "user", write, "/* */ ; COMMIT", write),
      stored("bad", "user", write, "END", "BEGIN"),
      stored("bad", "user", "INSERT INTO log VALUES (:x)"),
      stored("bad", "user", write, "SELECT $user"),
      stored("bad", "user", write, "SELECT ?"),
      stored("bad", "user", { sql: "INSERT INTO log VALUES (:x)", args: ["$uid"] }),
      stored("bad", "user", write, "SELECT 1; COMMIT"),
      stored("bad", "user", write, "DROP TABLE todos"),
      stored("bad", "user", write, "DELETE FROM libsql_operations"),
      stored("bad", "user", write, "SELECT count(*) FROM (SELECT require(0, 'no'))"),
      stored("bad", "user", `WITH unused AS (VALUES ((1)), ("Require"(0, 'no'))) ${write}`),
      stored("bad", "users", write),
      stored("bad", "user"),
      "REPLACE INTO libsql_operations VALUES ('bad', 'anyone', 'SECRET')",
    ];
    const { owner, ann } = await todos();
    for (const definition of definitions) {
      await owner.column(definition);
      const reply = await invoke(ann, "bad");
      assertError(reply, 400, /malformed|failed with/);
      assert.doesNotMatch(JSON.stringify(reply.body), /SECRET/);
      assert.deepEqual(await owner.column(LOGGED), [0], definition);
    }
  });

  it("is for an app key only if it says anyone, as of the call", async () => {
    const { owner } = await todos(stored("who", "anyone", "SELECT $uid"));
    const key = await appKey(owner);
    assertError(await invoke(key, "get", { id: 1 }), 403, /user's token/);
    for (let round = 0; round < 2; round++) {
      assert.deepEqual(await rows(key, "who"), [[null]]);
      await owner.column("UPDATE libsql_operations SET who = 'user' WHERE name = 'who'");
      assertError(await invoke(key, "who"), 403);
      await owner.column("UPDATE libsql_operations SET who = 'anyone' WHERE name = 'who'");
    }
    await owner.column("DROP TABLE libsql_operations");
    assertError(await invoke(key, "who"), 404);
  });

  it("is applied once under a key, even if it is edited or deleted in between", async () => {
    const { owner, ann, bob } = await todos();
    const once = { key: "k" };
    assert.deepEqual(await rows(ann, "log", { x: 1 }, once), [[1]]);
    await owner.column(
      stored("log", "user", "SELECT 1", "INSERT INTO log VALUES (:x || $uid)", LOGGED),
    );
    assert.deepEqual(
      await times(3, (edge) => rows(ann, "log", { x: 1 }, { ...once, edge })),
      Array(3).fill([[1]]),
    );
    assert.deepEqual(await rows(bob, "log", { x: 1 }, once), [[2]]);
    assert.deepEqual(await rows(ann, "log", { x: 2 }, once), [[3]]);
    await owner.column("DELETE FROM libsql_operations");
    assertError(await invoke(ann, "log", { x: 3 }, once), 404);
    assert.deepEqual(await rows(ann, "log", { x: 1 }, once), [[1]]);
  });

  it("is not applied by a held-up first try, once its repeat has got 404", async () => {
    const { owner, ann } = await todos();
    const edge = cluster.edgeAt(await cluster.leaderOf(owner));
    const far = cluster.withRole("edge").find((node) => cluster.edgeAt(node) !== edge);
    assert.ok(far);

    far.pause();
    const first = invoke(ann, "late", {}, { key: "k", edge: cluster.edgeAt(far) });
    try {
      await sleep(300);
      assertError(await invoke(ann, "late", {}, { key: "k", edge }), 404);
      await owner.column(stored("late", "user", "INSERT INTO log VALUES ($uid)"), edge);
    } finally {
      far.resume();
    }

    assertError(await first, 503);
    assert.deepEqual(await owner.column("SELECT count(*) FROM log"), [0]);
    await cluster.settled();
  });

  it("never runs an old definition on a new schema", async () => {
    const by = (column: string) => stored("own", "user", `SELECT x FROM s WHERE ${column} = $uid`);
    const { owner, ann } = await todos(
      `CREATE TABLE s (c0, other, x); INSERT INTO s VALUES ('ann', 'bob', 'right'), ('bob', 'ann', 'WRONG'); ${by("c0")}`,
    );
    const done = new AbortController();
    const callers = times(3, async (edge) => {
      let right = 0;
      while (!done.signal.aborted) {
        const reply = await invoke(ann, "own", {}, { edge });
        if (reply.status !== 503) {
          assert.deepEqual(ok(reply).rows, [["right"]]);
          right++;
        }
      }
      return right;
    });
    for (let i = 1; i <= 60; i++) {
      // The old column stays, with the other user's name in it.
      await owner
        .client()
        .executeMultiple(
          `BEGIN; ALTER TABLE s ADD c${i}; UPDATE s SET c${i} = c${i - 1}, c${i - 1} = other; ${by(`c${i}`)} COMMIT`,
        );
      assert.deepEqual(await rows(ann, "own"), [["right"]]);
    }
    done.abort();
    assert.ok((await callers).every((right) => right > 0));
  });

  it("goes along with a branch, also one without rows, which needs tokens of its own", async () => {
    const { owner, ann } = await todos();
    const seed = { type: "database", name: owner.name, schema_only: true };
    const { database } = ok(
      await owner.account.call<Created>("/databases", { body: { name: "bare", seed } }),
    );
    const bare = new Database(owner.account, "bare", database.DbId, ann.token);
    assertError(await invoke(bare, "get", { id: 1 }), 403);
    assert.deepEqual(await rows(await user(bare, "ann"), "get", { id: 1 }), []);
  });

  it("is copied once by such a branch beside a trigger of its table's name, and never left out", async () => {
    const bare = ({ account, name }: Database) =>
      account.call("/databases", {
        body: { name: "bare", seed: { type: "database", name, schema_only: true } },
      });
    const owner = await cluster.newDatabase(`CREATE TABLE libsql_operations (name, who, steps);
      INSERT INTO libsql_operations VALUES ('one', 'anyone', '["SELECT 1"]');
      CREATE TRIGGER libsql_operations AFTER DELETE ON libsql_operations BEGIN SELECT 1; END`);
    ok(await bare(owner));
    const env = { FLOTILLA_URL: cluster.edge(0), FLOTILLA_TOKEN: owner.account.token };
    const names = await run(["shell", "bare", "SELECT name FROM libsql_operations"], { env });
    assert.match(names.stdout, /-\none\n$/);

    const view =
      "CREATE TABLE mine (name, who, steps); CREATE VIEW libsql_operations AS SELECT * FROM mine";
    assertError(await bare(await cluster.newDatabase(view)), 400, /is a view/);
  });

  it("is held to its token's terms", async () => {
    const { owner, ann } = await todos();
    const reader = await mint(
      owner,
      { user: { sub: "ann" }, changes: ["Todos"] },
      "?authorization=read-only",
    );
    assertError(await invoke(reader, "log", { x: 1 }), [400, 403]);
    assert.deepEqual(await rows(reader, "get", { id: 1 }), [["milk"]]);

    await assert.rejects(Listener.open(ann), /403/);
    await assert.rejects(Listener.open(reader, "changes?tables=log"), /403/);
    const listener = await Listener.open(reader);
    await owner.column("INSERT INTO log VALUES (1)");
    await owner.column("DELETE FROM todos");
    assert.match(await listener.next(), /^change (?!.*log).*todos/);

    ok(await owner.account.call(`/databases/${owner.name}/auth/rotate`, { method: "POST" }));
    assertError(await invoke(ann, "get", { id: 1 }), 401, /rotated/);
    assertError(await invoke(ann, "get", {}), 401, /rotated/);
    await listener.ended();
  });

  it("takes and gives values of any size, with the same headers", async () => {
    const { ann } = await todos(stored("echo", "user", "SELECT $uid, :x, :x"));
    for (const x of [1, 40_000, 100_000].map((length) => "x".repeat(length))) {
      const reply = await invoke(ann, "echo", { x });
      assert.deepEqual(ok(reply).rows, [["ann", x, x]]);
      assert.match(reply.headers.get("content-type") ?? "", /^application\/json/);
      assert.match(reply.headers.get("flotilla-database-id") ?? "", /^[\da-f-]{36}$/);
    }
  });

  it("judges each call anew after the edge has learned its URL and token", async () => {
    const { owner, ann } = await todos();
    assert.deepEqual(await rows(ann, "get", { id: 1 }), [["milk"]]);
    const [url, request] = [`${ann.url()}call/get`, { token: ann.token, body: { id: 1 } }];
    assertError(await call(url, { ...request, headers: { "If-Match": "x" } }), 400, /If-Match/);
    assertError(await call(url, { ...request, method: "PUT" }), 405);
    assertError(await call(`${url}?x=1`, request), 400);

    const brief = await mint(owner, { user: { sub: "ann" } }, "?expiration=2s");
    await eventually(async () => {
      assertError(await invoke(brief, "get", { id: 1 }), 401, /expired/);
    }, 30_000);
  });

  it("is called from the command line", async () => {
    const { owner } = await todos();
    const env = { FLOTILLA_URL: cluster.edge(0), FLOTILLA_TOKEN: owner.account.token };
    const token = (await run(["app", "user", owner.name, "ann"], { env })).stdout.trim();
    const called = await run(["app", "call", owner.name, "get", '{"id": 1}', "--as", token], {
      env,
    });
    assert.equal(called.stdout, "title\nmilk\n", called.stderr);
  });

  it("gets the command line's numbers as they were typed", async () => {
    const { owner, ann } = await todos(
      stored("kind", "anyone", "SELECT typeof(:a) || typeof(:b) AS kinds"),
    );
    const env = { FLOTILLA_URL: cluster.edge(0), FLOTILLA_TOKEN: owner.account.token };
    const json = '{"a": 1e999, "b": 100.0}';
    const called = await run(["app", "call", owner.name, "kind", json, "--as", ann.token], { env });
    assert.equal(called.stdout, "kinds\nrealreal\n", called.stderr);
  });
});
