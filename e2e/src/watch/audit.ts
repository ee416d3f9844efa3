import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import type { AuditPage } from "../generated/openapi.js";
import { flotilla } from "../support/cluster.js";
import { call, ok } from "../support/http.js";
import { eventually, times } from "../support/wait.js";
import { cluster } from "./cluster.js";

export async function audited(query: string, cursor = ""): Promise<AuditPage["entries"]> {
  const page = ok(
    await cluster.admin<AuditPage>(`/audit?${query}${cursor && `&cursor=${cursor}`}`),
  );
  return [...page.entries, ...(page.next_cursor ? await audited(query, page.next_cursor) : [])];
}

/** The entries, once so many have reached the ledger. */
export async function auditedOnce(count: number, query: string): Promise<AuditPage["entries"]> {
  await eventually(async () => {
    assert.ok((await audited(query)).length >= count);
  });
  return audited(query);
}

export async function logOf(node: string): Promise<Record<string, unknown>[]> {
  const text = await readFile(join(cluster.dir, "logs", `${node}.log`), "utf8");
  return text
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line) as Record<string, unknown>);
}

describe("the audit list", () => {
  it("has each change and refusal from every edge, under the id that its caller saw", async () => {
    const account = await cluster.newAccount(5_000);
    const replies = [
      await account.tryCreate("app", undefined, 1),
      await account.tryCreate("app", undefined, 2),
      await account.call("/databases/app", { method: "DELETE", token: "wrong" }),
      await account.call(
        "/databases/app",
        { method: "DELETE", headers: { "X-Request-Id": "mine-1" } },
        1,
      ),
    ];
    await account.names();

    const entries = (await auditedOnce(5, `organization=${account.slug}`)).reverse();
    const base = `/v1/organizations/${account.slug}/databases`;
    const create = { name: "app", group: "default" };
    assert.deepEqual(
      entries.map((it) => [it.caller, it.method, it.path, it.details, it.status]),
      [
        [
          "operator",
          "POST",
          "/admin/v1/organizations",
          { slug: account.slug, storage_limit_bytes: "5000" },
          200,
        ],
        ["account", "POST", base, create, 200],
        ["account", "POST", base, create, 409],
        ["denied", "DELETE", `${base}/app`, {}, 401],
        ["account", "DELETE", `${base}/app`, {}, 200],
      ],
    );
    assert.deepEqual(
      entries.slice(1).map((it) => it.request_id),
      replies.map((reply) => reply.headers.get("x-request-id")),
    );
    assert.match(
      await flotilla("audit", account.slug, "--dir", cluster.dir),
      /^TIME.*\n.* account:default +200 +DELETE .* mine-1\n/,
    );
  });

  it("puts a call down to its token's account if the path names none", async () => {
    const { slug, token } = await cluster.newAccount();
    ok(await call(`${cluster.edge(0)}/v1/auth/api-tokens/deploy`, { method: "POST", token }));
    const entries = await auditedOnce(1, `organization=${slug}&caller=account`);
    assert.deepEqual(
      entries.map((it) => it.path),
      ["/v1/auth/api-tokens/deploy"],
    );
  });

  it("says who deleted a database: the operator, or which API token", async () => {
    const account = await cluster.newAccount();
    const { token } = await account.api().apiTokens.create("deploys");
    await account.create("other");
    await account.create("shop");
    await flotilla("db", "delete", "shop", "--yes", "--org", account.slug, "--dir", cluster.dir);
    await account.create("shop");
    ok(await account.call("/databases/shop", { method: "DELETE", token }, 1));
    ok(await account.tryDelete("other"));

    const entries = await auditedOnce(
      2,
      `organization=${account.slug}&database=shop&method=DELETE`,
    );
    assert.deepEqual(
      entries.map((it) => [it.caller, it.api_token?.name]),
      [
        ["account", "deploys"],
        ["operator", undefined],
      ],
    );
  });

  it("tells a replayed delete from a real one, and shows a name that is a hash", async () => {
    const account = await cluster.newAccount();
    const name = "0123456789abcdef".repeat(4);
    for (let round = 0; round < 2; round++) {
      ok(await account.tryCreate(name));
      ok(await account.tryDelete(name, "the-same-key"));
    }
    const entries = await auditedOnce(4, `organization=${account.slug}&database=${name}`);
    assert.deepEqual(
      entries.map((it) => [it.method, it.details.name, it.details.replayed]),
      [
        ["DELETE", undefined, "true"],
        ["POST", name, undefined],
        ["DELETE", undefined, undefined],
        ["POST", name, undefined],
      ],
    );
  });

  it("has the expiry of a database", async () => {
    const account = await cluster.newAccount();
    const body = { name: "brief", group: "default", expiration: "1s" };
    ok(await account.call("/databases", { method: "POST", body }));
    const entries = await auditedOnce(
      1,
      `organization=${account.slug}&database=brief&method=DELETE`,
    );
    assert.deepEqual(
      entries.map((it) => [it.caller, it.status]),
      [["expiry", 200]],
    );
    assert.deepEqual(await audited(`organization=${account.slug}&caller=expiry`), entries);
  });

  it("shows rate limits, quotas, a suspension and a job's databases", async () => {
    const account = await cluster.newAccount();
    ok(await account.call("/jobs", { body: { select: { names: ["app"] }, sql: "SELECT 1" } }));
    const body = { requests_per_second: 7, quota: { rows_read: 9, cpu_ms: null }, suspended: true };
    ok(await cluster.admin(`/organizations/${account.slug}`, { method: "PATCH", body }));

    const [change] = await auditedOnce(1, `organization=${account.slug}&method=PATCH`);
    assert.deepEqual(change?.details, {
      requests_per_second: "7",
      "quota.rows_read": "9",
      "quota.cpu_ms": "null",
      suspended: "true",
    });
    const [job] = await auditedOnce(1, `organization=${account.slug}&caller=account`);
    assert.deepEqual(job?.details, { "select.names.0": "app" });
  });

  it("gives each entry once, however it is cut into pages", async () => {
    const account = await cluster.newAccount();
    await times(60, (n) => account.tryCreate(`db-${n}`, undefined, n));
    const entries = await auditedOnce(60, `organization=${account.slug}&caller=account&limit=7`);
    assert.equal(entries.length, 60);
    assert.equal(new Set(entries.map((it) => it.details.name)).size, 60);
  });

  it("holds no secret, nor does a log, even one that strays into a path or a body", async () => {
    const account = await cluster.newAccount();
    const secrets = [cluster.file.admin_token, account.token];
    for (const secret of secrets) {
      await account.call(`/databases/${secret}/auth/tokens?expiration=${secret}`, {
        method: "POST",
      });
      await cluster.admin(`/organizations/${secret}`, { method: "PATCH", body: { name: secret } });
    }
    await auditedOnce(secrets.length, `organization=${account.slug}&caller=account`);
    const logs = await Promise.all(cluster.nodes.map((node) => logOf(node.name)));
    const kept = JSON.stringify([await audited("limit=200"), logs]);
    assert.ok(kept.includes("/admin/v1/organizations/*"));
    assert.deepEqual(
      secrets.filter((secret) => kept.includes(secret)),
      [],
    );
  });
});
