import { Client } from "@modelcontextprotocol/sdk/client/index.js";
import { StdioClientTransport } from "@modelcontextprotocol/sdk/client/stdio.js";
import assert from "node:assert/strict";
import { describe, it, type TestContext } from "node:test";
import { LAUNCHER } from "../support/cluster.js";
import { run } from "../support/command.js";
import { call, ok } from "../support/http.js";
import { cluster } from "./cluster.js";

const SHOP = `CREATE TABLE users (id INTEGER PRIMARY KEY, name);
  CREATE TABLE orders (user REFERENCES users ON DELETE CASCADE);
  INSERT INTO users VALUES (1, 'ann'); INSERT INTO orders VALUES (1)`;

/** An agent whose token reaches `shop-main`, and not `other`. */
async function startAgent(test: TestContext) {
  const owner = await cluster.newAccount();
  const [shop, other] = [await owner.create("shop-main", SHOP), await owner.create("other", SHOP)];
  const mint = { token: owner.token, body: { prefix: "shop-" } };
  const { token } = ok(
    await call<{ token: string }>(`${cluster.edge(0)}/v1/auth/api-tokens/agent`, mint),
  );
  const env = {
    ...(process.env as Record<string, string>),
    FLOTILLA_URL: cluster.edge(0),
    FLOTILLA_TOKEN: token,
  };
  const client = new Client({ name: "test", version: "1" });
  await client.connect(new StdioClientTransport({ command: LAUNCHER, args: ["mcp"], env }));
  test.after(() => client.close());
  const send = async (name: string, args: object) => {
    const { content, isError } = await client.callTool({ name, arguments: { ...args } });
    return { text: (content as { text: string }[])[0]?.text ?? "", isError };
  };
  const use = async (name: string, args: object = {}): Promise<unknown> => {
    const { text, isError } = await send(name, args);
    assert.ok(!isError, text);
    return JSON.parse(text);
  };
  const refused = async (name: string, args: object, message: RegExp) => {
    const { text, isError } = await send(name, args);
    assert.ok(isError, text);
    assert.match(text, message);
  };
  return { client, shop, other, use, refused };
}

describe("flotilla mcp", () => {
  const database = "shop-main";

  it("lets an agent try a migration on a branch, apply it and undo it", async (test) => {
    const { client, shop, use } = await startAgent(test);
    const { tools } = await client.listTools();
    assert.deepEqual(
      tools.filter((it) => it.annotations?.readOnlyHint).map((it) => it.name),
      ["describe", "read"],
    );
    await use("branch", { database, name: "shop-try", expiration: "1h" });
    assert.deepEqual(await use("describe"), { databases: ["shop-main", "shop-try"] });

    const sql = `CREATE TABLE new (id INTEGER PRIMARY KEY, name, email); INSERT INTO new SELECT *, NULL FROM users;
      DROP TABLE users; ALTER TABLE new RENAME TO users; PRAGMA user_version = 1`;
    await use("migrate", { database: "shop-try", sql });
    assert.deepEqual(await use("migrate", { database, sql, dry_run: true }), { applied: false });
    await use("checkpoint", { database, name: "before" });
    assert.deepEqual(await use("migrate", { database, sql, if_user_version: 0 }), {
      applied: true,
    });
    assert.deepEqual(await shop.column("SELECT count(*) FROM orders"), [1]);
    const statements = [
      { sql: "UPDATE users SET email = ? RETURNING id, email, x'01'", args: ["é@x"] },
    ];
    assert.deepEqual(await use("write", { database, statements }), {
      results: [
        {
          columns: ["id", "email", "x'01'"],
          rows: [[1, "é@x", { base64: "AQ==" }]],
          rows_affected: 1,
        },
      ],
    });
    assert.match(
      JSON.stringify(await use("describe", { database })),
      /"user_version":1.*email.*"before"/,
    );

    await use("restore", { database, checkpoint: "before" });
    assert.deepEqual(
      await use("read", { database, sql: "SELECT * FROM users WHERE id = ?", args: [1] }),
      {
        columns: ["id", "name"],
        rows: [[1, "ann"]],
      },
    );
  });

  it("reaches no second app with any tool, and changes nothing when it refuses", async (test) => {
    const { shop, other, use, refused } = await startAgent(test);
    const sql = "DELETE FROM users";
    const outside = /names start with shop-/;
    const foreign = { database: "other" };
    await refused("describe", foreign, outside);
    await refused("read", { ...foreign, sql: "SELECT 1" }, outside);
    await refused("write", { ...foreign, statements: [{ sql }] }, outside);
    await refused("migrate", { ...foreign, sql }, outside);
    await refused("branch", { ...foreign, name: "shop-copy" }, outside);
    await refused("checkpoint", { ...foreign, name: "mark" }, outside);
    await refused("restore", { ...foreign, source: database }, outside);
    await refused("restore", { database, source: "other" }, outside);

    await refused("read", { database, sql }, /Nothing was changed/);
    await refused(
      "write",
      { database, statements: [{ sql }, { sql: "SELECT nothing" }] },
      /SQLITE_ERROR/,
    );
    await refused(
      "write",
      { database, statements: [{ sql }, { sql: "COMMIT" }] },
      /one transaction/,
    );
    await refused("write", { database, statements: [{ sql, arguments: [] }] }, /arguments/);
    for (const pragma of ["PRAGMA foreign_keys = OFF", "pragma main.recursive_triggers(1)"]) {
      await refused("read", { database, sql: pragma }, /would end with this call/);
      await refused("write", { database, statements: [{ sql: pragma }] }, /would end with/);
      await refused("migrate", { database, sql: pragma }, /would end with this call/);
    }
    const write = (...texts: string[]) => ({ database, statements: texts.map((sql) => ({ sql })) });
    await refused("write", write("PRAGMA foreign_keys = 0", "SELECT 1"), /the tool migrate/);
    await use("write", write("PRAGMA query_only = 1", "SELECT 1", "PRAGMA query_only = 0"));
    await refused("migrate", { database, sql }, /not applied.*(FOREIGN|foreign)/);
    await refused("migrate", { database, sql, if_user_version: 3 }, /not applied/);
    await refused("migrate", { database: "shop-none", sql }, /no database/);
    for (const each of [shop, other]) {
      assert.deepEqual(await each.column("SELECT name FROM users"), ["ann"]);
    }
    const long = await use("read", {
      database,
      sql: "SELECT value FROM generate_series(1, 100000)",
    });
    const { rows, rows_left_out } = long as { rows: unknown[]; rows_left_out: number };
    assert.ok(rows_left_out > 0 && rows.length + rows_left_out === 100_000);
  });

  it("does not serve with the admin token, and ends with its input", async () => {
    const { status, stderr } = await run(["mcp", "--dir", cluster.dir]);
    assert.deepEqual([status, stderr.includes("never gets the admin token")], [1, true]);
    const env = {
      FLOTILLA_URL: cluster.edge(0),
      FLOTILLA_TOKEN: (await cluster.newAccount()).token,
    };
    assert.equal((await run(["mcp"], { env })).status, 0);
  });
});
