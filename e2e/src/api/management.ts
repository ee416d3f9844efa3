import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Database, type Created } from "../support/account.js";
import type { Status } from "../support/cluster.js";
import { assertError, call, ok } from "../support/http.js";
import { times } from "../support/wait.js";
import { cluster } from "./cluster.js";

describe("accounts", () => {
  it("work at once on every edge", async () => {
    const account = await cluster.newAccount();
    await times(3, (edge) => account.create(`app-${edge}`, "SELECT 1", edge));
    const groups = await account.api(2).groups.list();
    assert.deepEqual(
      groups.map((group) => group.name),
      ["default"],
    );
  });

  it("need the admin token and a free, well-formed slug", async () => {
    const { slug, token } = await cluster.newAccount();
    const body = { slug: "other" };
    assertError(await cluster.admin("/organizations", { body, token: undefined }), 401);
    assertError(await cluster.admin("/organizations", { body, token }), [401, 403]);
    assertError(await cluster.admin("/organizations", { body: { slug } }), 409);
    assertError(await cluster.admin("/organizations", { body: { slug: "No Good" } }), 400);
    const patch = { method: "PATCH", body: { storage_limit_bytes: 1 } };
    assertError(await cluster.admin("/organizations/nobody", patch), 404);
  });
});

describe("creating a database", () => {
  it("makes it answer at once from every edge, by token and by name, as one object", async () => {
    const account = await cluster.newAccount();
    const groupToken = await account.groupToken();
    for (let i = 0; i < 15; i++) {
      const { id, name } = await account.api(i).databases.create(`app-${i}`, { group: "default" });
      const database = new Database(account, name, id, groupToken);
      await times(3, async (edge) => {
        const [reply, rows] = await Promise.all([
          database.probe(edge),
          database.column("SELECT 7", edge),
        ]);
        assert.equal(reply.headers.get("flotilla-database-id"), id);
        assert.deepEqual(rows, [7]);
      });
    }
  });

  it("gives its id, name and addresses, and a token if asked", async () => {
    const account = await cluster.newAccount();
    const { database, jwt } = ok(await account.tryCreate("app", undefined, 1));
    assert.equal(database.Name, "app");
    assert.equal(database.Url, `${cluster.edge(1)}/db/${account.slug}/app/`);
    assert.equal(`http://${database.Hostname}`, database.Url);
    assert.ok(jwt);
    await times(3, async (edge) => {
      const reply = await new Database(account, "app", database.DbId, jwt).probe(edge);
      assert.equal(reply.headers.get("flotilla-database-id"), database.DbId);
    });
    const body = { name: "plain", group: "default" };
    assert.equal(ok(await account.call<Created>("/databases", { body })).jwt, undefined);
  });

  it("has one winner among creates of one name", async () => {
    const account = await cluster.newAccount();
    const replies = await times(12, (edge) => account.tryCreate("app", undefined, edge));
    const losers = replies.filter((reply) => reply.status !== 200);
    assert.equal(losers.length, 11);
    for (const loser of losers) {
      assertError(loser, 409, /app/);
    }
  });

  it("gives the first answer to a repeat with the same idempotency key", async () => {
    const account = await cluster.newAccount();
    const replies = await times(6, (edge) => account.tryCreate("app", "key", edge));
    assert.equal(new Set(replies.map((reply) => ok(reply).database.DbId)).size, 1);
    assertError(await account.tryCreate("app", "another key"), 409);
    assert.deepEqual(await account.names(), ["app"]);
  });

  it("does not bring a deleted database back when its create is repeated", async () => {
    const account = await cluster.newAccount();
    const first = ok(await account.tryCreate("app", "key"));
    ok(await account.tryDelete("app"));
    assert.deepEqual(ok(await account.tryCreate("app", "key")).database, first.database);
    assert.deepEqual(await account.names(), []);
  });

  it("takes names of lower-case letters, digits and dashes, up to 64", async () => {
    const account = await cluster.newAccount();
    ok(await account.tryCreate("a".repeat(64)));
    for (const name of ["", "a".repeat(65), "Upper", "under_score", "a/b", "é"]) {
      assertError(await account.tryCreate(name), 400, /name/);
    }
  });

  it("names what is wrong with a bad request", async () => {
    const account = await cluster.newAccount();
    assertError(await account.call("/databases", { body: '{"name": ' }), 400, /JSON/);
    assertError(await account.call("/databases", { body: { group: "default" } }), 400, /name/);
    const body = { name: "app", group: "missing" };
    assertError(await account.call("/databases", { body }), [400, 404], /missing/);
    assertError(await call(`${cluster.edge(0)}/no/such/path`), 404);
    assert.deepEqual(await account.names(), []);
  });

  it("places it near the edge that took the call, or where its group says", async () => {
    const account = await cluster.newAccount();
    await account.api().groups.create("pinned", "site-2");
    for (const [edge, { site }] of cluster.file.edges.entries()) {
      const near = await account.create(`near-${edge}`, "", edge);
      assert.equal((await cluster.leaderOf(near)).entry.site, site);
      const { id, name } = await account
        .api(edge)
        .databases.create(`pinned-${edge}`, { group: "pinned" });
      const leader = await cluster.leaderOf(new Database(account, name, id, ""));
      assert.equal(leader.entry.site, "site-2");
    }
  });
});

describe("listing databases", () => {
  it("shows every acknowledged create and delete, on every edge", async () => {
    const account = await cluster.newAccount();
    for (let edge = 0; edge < 6; edge++) {
      const { id } = await account.api(edge).databases.create("app", { group: "default" });
      assert.deepEqual(await account.names(edge + 1), ["app"]);
      assert.equal((await account.api(edge + 2).databases.get("app")).id, id);
      assert.deepEqual(await account.api(edge).databases.delete("app"), { database: "app" });
      assert.deepEqual(await account.names(edge + 1), []);
      await assert.rejects(account.api(edge + 2).databases.get("app"), { status: 404 });
    }
  });

  it("gives the whole list, or pages of it", async () => {
    const account = await cluster.newAccount();
    const names = await times(
      25,
      async (i) => ok(await account.tryCreate(`app-${i}`)).database.Name,
    );
    assert.deepEqual(await account.names(), names.sort());

    interface Page {
      databases: { Name: string }[];
      next_cursor: string | null;
    }
    const pages: string[][] = [];
    for (let cursor: string | null = ""; cursor !== null;) {
      const query: string = cursor === "" ? "" : `&cursor=${encodeURIComponent(cursor)}`;
      const page: Page = ok(
        await account.call<Page>(`/databases?limit=10${query}`, {}, pages.length),
      );
      pages.push(page.databases.map((database) => database.Name));
      cursor = page.next_cursor;
    }
    assert.deepEqual(
      pages.map((page) => page.length),
      [10, 10, 5],
    );
    assert.deepEqual(pages.flat(), names);
    assertError(await account.call("/databases?limit=many"), 400, /limit/);
  });
});

describe("the operator", () => {
  it("sees where a database lives", async () => {
    const database = await cluster.newDatabase();
    const { id, leader, replicas } = await cluster.locate(database, 1);
    assert.equal(id, database.id);
    assert.ok(replicas.includes(leader));
    assert.equal(new Set(replicas.map((name) => cluster.node(name).entry.site)).size, 3);
    assertError(await cluster.admin(`/organizations/${database.account.slug}/databases/none`), 404);
  });

  it("sees the nodes and shards, with nothing stuck", async () => {
    const status = ok(await cluster.admin<Status>("/status"));
    assert.deepEqual(
      status.nodes.map((node) => node.name).sort(),
      cluster.nodes.map((node) => node.name).sort(),
    );
    assert.ok(status.shards.length >= 3);
    assert.deepEqual(status.stuck, []);
  });

  it("gets metrics from every node, with no secret in them", async () => {
    for (const node of cluster.nodes) {
      const metrics = await node.metrics();
      assert.match(metrics, /^flotilla_/m);
      assert.ok(!metrics.includes(cluster.file.admin_token));
    }
  });
});
