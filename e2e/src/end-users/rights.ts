import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { parse } from "yaml";
import { assertError, ok } from "../support/http.js";
import { ISSUER } from "../support/provider.js";
import {
  appKey,
  cluster,
  invoke,
  mint,
  OPERATIONS,
  providerKey,
  stored,
  tryMint,
  user,
} from "./app.js";

const BELOW = "/db/{org}/{name}";
const NEED_NO_TOKEN = /^GET (\/(health|ready|openapi.yaml|console.*)|.*}\/(v2|v3|v3-protobuf))$/;
const ALL_RIGHTS = [
  "data_read",
  "data_add",
  "data_update",
  "data_delete",
  "schema_add",
  "schema_update",
  "schema_delete",
];

/** The edge's own table, and the calls below a database's URL that its description has. */
async function everyRoute(): Promise<string[]> {
  const { routes } = ok(await cluster.admin<{ routes: string[] }>("/routes"));
  const file = await (await fetch(`${cluster.edge(0)}/openapi.yaml`)).text();
  const { paths } = parse(file) as { paths: Record<string, object> };
  const below = Object.entries(paths)
    .filter(([path]) => path.startsWith(BELOW))
    .flatMap(([path, methods]) => Object.keys(methods).map((it) => `${it.toUpperCase()} ${path}`));
  return [...routes, ...below, `POST ${BELOW}/`].filter((route) => !NEED_NO_TOKEN.test(route));
}

describe("a user token and an app key", () => {
  it("are refused on every route but their own", async () => {
    const owner = await cluster.newDatabase("CREATE TABLE t (x)");
    const changes = ["t"];
    const values: Record<string, string> = {
      org: owner.account.slug,
      name: owner.name,
      group: "default",
    };
    const own = [`POST ${BELOW}/call/{operation}`, `GET ${BELOW}/changes`];
    const cases = [
      { bearer: await mint(owner, { user: { sub: "ann" }, changes }), expected: own },
      { bearer: await appKey(owner, {}, { changes }), expected: [...own, `POST ${BELOW}/sign-in`] },
    ];
    for (const { bearer, expected } of cases) {
      const opened: string[] = [];
      for (const route of await everyRoute()) {
        const [method = "", pattern = ""] = route.split(" ");
        const path = pattern.replace(/\{(\w+)\}/g, (_, name: string) => values[name] ?? "1");
        const headers = { authorization: `Bearer ${bearer.token}` };
        const response = await fetch(cluster.edge(0) + path, { method, headers });
        await response.body?.cancel();
        if (![401, 403].includes(response.status)) {
          opened.push(route);
        }
      }
      assert.deepEqual(opened.sort(), expected.sort());
      const socket = createClient({
        url: owner.url().replace("http", "ws"),
        authToken: bearer.token,
      });
      await assert.rejects(socket.execute("SELECT 1"), /only call stored operations/);
      socket.close();
    }
    assertError(await invoke(owner, "any"), 403, /user token or an app key/);
  });

  it("are minted only on terms that can be honoured", async () => {
    const owner = await cluster.newDatabase();
    const jwks = { keys: [providerKey.jwk] };
    const secret = providerKey.privateKey.export({ format: "jwk" });
    for (const body of [
      { user: {} },
      { user: { sub: "" } },
      { user: { sub: 7 } },
      { user: { sub: "a\0b" } },
      { user: { sub: "\ud800" } },
      { user: { sub: "a", claims: [] } },
      { user: { sub: "a", claims: { "a-b": 1 } } },
      { user: { sub: "a", claims: { a: "x".repeat(8000) } } },
      { user: { sub: "a" }, fine_grained_permissions: [{ t: null, a: ["data_read"] }] },
      { user: { sub: "a" }, sign_in: { ...ISSUER, jwks } },
      { changes: ["t"] },
      { sign_in: ISSUER },
      { sign_in: { ...ISSUER, jwks, audience: "" } },
      { sign_in: { ...ISSUER, jwks: "text" } },
      { sign_in: { ...ISSUER, jwks: { keys: [1] } } },
      { sign_in: { ...ISSUER, jwks: { keys: [secret] } } },
      { sign_in: { ...ISSUER, jwks: { keys: [providerKey.jwk, { kty: "oct", k: "c2VjcmV0" }] } } },
      { sign_in: { ...ISSUER, jwks_url: "http://127.0.0.1:1/keys" } },
    ]) {
      assertError(await tryMint(owner, body), 400);
    }
    assertError(
      await owner.account.call("/groups/default/auth/tokens", { body: { user: { sub: "a" } } }),
      400,
    );
  });
});

describe("a token for tables", () => {
  it("cannot store an operation in any way", async () => {
    const rules = { fine_grained_permissions: [{ t: null, a: ALL_RIGHTS }] };
    const refuse = async (script: string, statements: string[]) => {
      const owner = await cluster.newDatabase(`CREATE TABLE t (name, who, steps); ${script}`);
      const limited = await mint(owner, rules);
      for (const sql of statements) {
        assert.equal((await limited.stream().failure(sql)).code, "SQLITE_AUTH", sql);
      }
      assertError(await invoke(await user(owner, "ann"), "mine"), 404);
    };
    await refuse("", [
      OPERATIONS,
      'CREATE TABLE main."LIBSQL_operations" AS SELECT * FROM t',
      "CREATE VIEW libsql_operations AS SELECT * FROM t",
      "ALTER TABLE t RENAME TO [Libsql_Operations]",
      "ALTER TABLE t RENAME TO 'libsql_operations'",
    ]);
    await refuse(OPERATIONS, [
      stored("mine", "anyone", "SELECT 1"),
      "UPDATE LIBSQL_OPERATIONS SET who = 'anyone'",
      "DELETE FROM libsql_operations",
      "DROP TABLE libsql_operations",
      "ALTER TABLE libsql_operations RENAME TO other",
      "CREATE TRIGGER a AFTER INSERT ON t BEGIN INSERT INTO libsql_operations SELECT * FROM t; END",
      "CREATE TRIGGER a AFTER INSERT ON libsql_operations BEGIN SELECT 1; END",
    ]);
  });
});
