import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Database } from "../support/account.js";
import { assertError, call, ok, type Call } from "../support/http.js";
import { cluster } from "./cluster.js";

const app = await cluster.newDatabase("CREATE TABLE t (a)");
const { account } = app;
const seed = { type: "database", name: "app" };
const ENCRYPTED = { "x-turso-encryption-key": "AAAA" };

/** Each is valid but for the thing that the error must name. */
const MISUNDERSTOOD: [string, Call, RegExp][] = [
  ["/databases/app/auth/tokens", { body: { authorization: "read-only" } }, /"authorization"/],
  ["/databases/app/auth/tokens", { body: { fine_grained_permissions: [] } }, /"fine_grained/],
  [
    "/groups/default/auth/tokens",
    { body: { permissions: { read_attach: { databases: ["app"] } } } },
    /"permissions"/,
  ],
  ["/databases/app/auth/tokens?expires=1h", { method: "POST" }, /"expires".*expiration/],
  ["/databases/app/auth/tokens?expiration=never&expiration=1h", { method: "POST" }, /twice/],
  ["/databases?schema=app", {}, /"schema"/],
  ["/usage?since=2027-01-01T00:00:00Z", {}, /"since"/],
  [
    "/databases",
    { body: { name: "b", seed: { ...seed, time: "2027" } } },
    /"seed.time".*timestamp/,
  ],
  ["/databases", { body: { name: "b", seed: { ...seed, value: "other" } } }, /one source/],
  ["/databases", { body: { name: "b", seed: { ...seed, type: "database_upload" } } }, /no other/],
  ["/databases", { body: { name: "b", location: "site-2" } }, /"location"/],
  ["/databases", { body: { name: "b", use_tursodb: true } }, /"use_tursodb"/],
  ["/databases", { body: '{"name": "b", "name": "c"}' }, /Duplicate/],
  ["/databases", { body: { name: "b" }, headers: { "If-None-Match": "*" } }, /If-None-Match/],
  ["/databases/app", { method: "DELETE", body: { dry_run: true } }, /"dry_run"/],
  ["/databases/app", { method: "DELETE", headers: { "If-Match": '"1"' } }, /If-Match/],
  [
    "/databases/app/configuration",
    { method: "PATCH", body: { block_write: true } },
    /block_writes/,
  ],
  ["/groups", { body: { name: "g", extensions: "all" } }, /"extensions"/],
  ["/groups", { body: { name: "g" }, headers: { "Idempotency-Key": "k" } }, /Idempotency-Key/],
];

describe("what a call does not understand", () => {
  it("is refused by name, and nothing is changed", async () => {
    for (const [path, request, cause] of MISUNDERSTOOD) {
      assertError(await account.call(path, request), 400, cause);
    }
    assert.deepEqual(await account.names(), ["app"]);
    assert.equal((await account.api().groups.list()).length, 1);
  });

  it("is refused in the operator's calls", async () => {
    const body = { slug: "typo", storage_limit: 1 };
    assertError(await cluster.admin("/organizations", { body }), 400, /storage_limit_bytes/);
    assertError(await cluster.admin("/organizations?order=fullest&prefix=a"), 400, /prefix/);
    assertError(await cluster.admin("/audit?org=acme"), 400, /"org"/);
  });

  it("is refused below a database's URL", async () => {
    const empty = await (await cluster.newAccount()).create("empty");
    const send = (path: string, request: Call) =>
      call(empty.url() + path, { token: empty.token, ...request });
    const body = "CREATE TABLE t (a);";
    assertError(await send("v1/upload", { body, headers: ENCRYPTED }), 400, /encryption/);
    assertError(await send("dump?table=t", {}), 400, /"table"/);
    const query = { body: { requests: [] }, headers: ENCRYPTED };
    assertError(await send("v2/pipeline", query), 400, /encryption/);
    assert.deepEqual(await empty.column("SELECT name FROM sqlite_schema"), []);
  });
});

describe("a call", () => {
  it("is understood as Turso's CLI makes it", async () => {
    const owner = await cluster.newAccount();
    const group = { Name: "eu", Location: "site-2", Version: "latest" };
    ok(await owner.call("/groups", { body: group }));
    const source = await owner.create("source", "CREATE TABLE t AS SELECT 7 AS a");
    const branch = { type: "database", value: "source" };
    const body = { name: "copy", location: "site-2", group: "eu", seed: branch };
    ok(await owner.call("/databases", { body }));
    const { jwt } = ok(
      await owner.call<{ jwt: string }>("/databases/copy/auth/tokens?expiration=never", {
        body: {},
      }),
    );
    const copy = new Database(owner, "copy", source.id, jwt);
    assert.deepEqual(await copy.column("SELECT a FROM t"), [7]);

    interface Page {
      databases: { Name: string }[];
      pagination: { next: string | null };
    }
    const first = ok(await owner.call<Page>("/databases?limit=1"));
    const cursor = first.pagination.next ?? "";
    const second = ok(await owner.call<Page>(`/databases?limit=1&cursor=${cursor}`));
    assert.deepEqual([second.databases[0]?.Name, second.pagination.next], ["source", null]);
  });

  it("takes a null history for the default, as the organization shows it", async () => {
    const path = `/organizations/${(await cluster.newAccount()).slug}`;
    const patch = async (body: object) =>
      ok(await cluster.admin<Record<string, unknown>>(path, { method: "PATCH", body }));
    await patch({ history_seconds: 5, storage_limit_bytes: 9 });
    const after = await patch({ history_seconds: null });
    assert.deepEqual([after.history_seconds, after.storage_limit_bytes], [86_400, 9]);
  });
});
