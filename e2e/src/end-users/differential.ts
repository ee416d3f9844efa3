// Random operations through `call`, and the same statements by the owner's token on a twin.
import { LibsqlError, type InValue } from "@libsql/client";
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { ok } from "../support/http.js";
import { eventually, PATIENCE_MS, times } from "../support/wait.js";
import { cluster, dice, invoke, OPERATIONS, stored, user } from "./app.js";

const SCHEMA = `${OPERATIONS} CREATE TABLE t (owner TEXT, k, v CHECK (v IS NOT 13), PRIMARY KEY (owner, k));`;
const STEPS = [
  "INSERT INTO t (owner, k, v) VALUES ($uid, :a, :b) RETURNING k",
  "REPLACE INTO t (owner, k, v) VALUES ($uid, :b, :a)",
  "INSERT INTO t (owner, k, v) VALUES ($uid, :a, 0) ON CONFLICT DO UPDATE SET v = v + 1 RETURNING v",
  "UPDATE t SET v = :b WHERE owner = $uid AND k >= :a",
  "UPDATE OR FAIL t SET k = :b WHERE owner = $uid AND k <= :a",
  "DELETE FROM t WHERE k = :a AND owner = $uid RETURNING *",
  "SELECT * FROM t WHERE owner = $uid AND k IS NOT :a ORDER BY k, v",
  "WITH own AS (SELECT * FROM t WHERE owner = $uid) SELECT count(*), max(v), :b FROM own",
  "SELECT json_extract('{}', :a), $uid",
];
const VALUES = [1, 2, 13, 0.5, null, "", "$uid", "'); DELETE FROM t; --", "bob", "é\0"];
const USERS = ["ann", "bob"];
const NAMES = ["one", "two", "three"];

/** What an operation's steps give when the owner sends them: their last rows, or an error's code. */
async function onTwin(twin: Database, steps: string[], values: Record<string, unknown>) {
  const statements = steps.map((sql) => {
    const names = [...sql.matchAll(/[:$](\w+)/g)].map(([, name = ""]) => name);
    const bind = (value: unknown) =>
      (Number.isInteger(value) ? BigInt(value as number) : value) as InValue;
    return { sql, args: Object.fromEntries(names.map((name) => [name, bind(values[name])])) };
  });
  try {
    const last = (await twin.client().batch(statements, "write")).at(-1);
    return last?.rows.map((row) => Array.from(row));
  } catch (error) {
    assert.ok(error instanceof LibsqlError && error.code.startsWith("SQLITE_"), String(error));
    return error.code.split("_").slice(0, 2).join("_");
  }
}

async function dump(database: Database): Promise<string> {
  const headers = { authorization: `Bearer ${database.token}` };
  const response = await fetch(`${database.url()}dump`, { headers });
  assert.equal(response.status, 200);
  return response.text();
}

describe("calls beside the owner's own statements", () => {
  it("agree through edits, migrations, restores, repeats and a failover", async () => {
    const roll = dice(1);
    const pick = <T>(all: T[]) => all[roll(all.length)] as T;
    const account = await cluster.newAccount();
    const pair = [
      await account.create("app", SCHEMA),
      await account.create("twin", SCHEMA),
    ] as const;
    const [app, twin] = pair;
    const tokens = new Map(
      await Promise.all(USERS.map(async (it) => [it, await user(app, it)] as const)),
    );
    const onBoth = (sql: string) => Promise.all(pair.map((it) => it.client().executeMultiple(sql)));
    const manageBoth = (path: string, body: object) =>
      Promise.all(
        pair.map(async ({ name }) =>
          ok(await account.call(`/databases/${name}/${path}`, { body })),
        ),
      );
    let operations = new Map<string, string[]>();
    const edit = async (name: string) => {
      const steps = Array.from({ length: 1 + roll(3) }, () => pick(STEPS));
      operations.set(name, steps);
      await onBoth(stored(name, "user", ...steps));
    };
    for (const name of NAMES) {
      await edit(name);
    }
    await manageBoth("checkpoints", { name: "start" });
    const atStart = new Map(operations);

    for (let turn = 1; turn <= 500; turn++) {
      const [name, uid] = [pick(NAMES), pick(USERS)];
      const steps = operations.get(name) ?? [];
      const values = { a: pick(VALUES), b: pick(VALUES) };
      const args = Object.fromEntries(
        Object.entries(values).filter(([it]) => steps.some((sql) => sql.includes(`:${it}`))),
      );
      const send = async (key: string) => {
        const reply = await eventually(async () => {
          const tried = await invoke(tokens.get(uid) ?? app, name, args, { edge: roll(3), key });
          assert.ok(tried.status < 500, JSON.stringify(tried.body));
          return tried;
        });
        const { code = "" } = reply.body as { code?: string };
        return reply.status === 200 ? reply.body.rows : code.split("_").slice(0, 2).join("_");
      };
      const expected = await onTwin(twin, steps, { ...values, uid });
      const key = turn % 2 === 0 ? `key-${turn}` : "";
      assert.deepEqual(await send(key), expected, JSON.stringify({ turn, steps, args }));
      if (key) {
        assert.deepEqual(await send(key), expected, `the repeat of turn ${turn}`);
      }

      if (turn % 10 === 0) {
        await edit(pick(NAMES));
      }
      if (turn % 70 === 0) {
        await onBoth(`ALTER TABLE t ADD c${turn} DEFAULT ${turn}`);
      }
      if (turn % 160 === 0) {
        assert.equal(await dump(app), await dump(twin));
        await manageBoth("restore", { checkpoint: "start" });
        operations = new Map(atStart);
      }
      if (turn === 250) {
        const leader = await cluster.leaderOf(app);
        await leader.kill();
        await leader.start();
        await cluster.settled();
      }
    }
    assert.equal(await dump(app), await dump(twin));
  });

  it("agree when copies of a hot database answer, just after each edit", async () => {
    const by = (n: number) => stored("sum", "user", `SELECT sum(i) * 0 + ${n}, $uid FROM bulk`);
    const app = await cluster.newDatabase(
      `${OPERATIONS} ${by(0)} CREATE TABLE bulk AS SELECT value AS i FROM generate_series(1, 20000)`,
    );
    const ann = await user(app, "ann");
    const servers = new Set<string | null>();
    let edits = 0;
    const deadline = Date.now() + PATIENCE_MS;
    while (servers.size < 2 || edits < 4) {
      assert.ok(Date.now() < deadline, "no copy has answered");
      await app.column(by(++edits));
      await times(24, async (caller) => {
        for (let i = 0; i < 40; i++) {
          const reply = await invoke(ann, "sum", {}, { edge: caller % 3 });
          if (reply.status !== 429) {
            assert.deepEqual(ok(reply).rows, [[edits, "ann"]]);
            servers.add(reply.headers.get("flotilla-served-by"));
          }
        }
      });
    }
  });
});
