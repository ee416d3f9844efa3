import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Account, Database, type Created } from "../support/account.js";
import { run } from "../support/command.js";
import { assertError, call, ok, type Call, type Reply } from "../support/http.js";
import { runJob } from "../support/jobs.js";
import { eventually } from "../support/wait.js";
import { cluster } from "./cluster.js";

const ORG = "/v1/organizations/{org}";
const DATABASE = `${ORG}/databases/{name}`;

/** The routes that each scope opens. Every other route of the edge must be closed to it. */
const OPENED: Record<string, string[]> = {
  read: [
    "GET /v1/locations",
    ...["", "/usage", "/usage/databases", "/usage/statements", "/databases"].map(
      (path) => `GET ${ORG}${path}`,
    ),
    ...["", "/{group}", "/{group}/usage"].map((path) => `GET ${ORG}/groups${path}`),
    ...["", "/branches", "/checkpoints", "/configuration", "/usage"].map(
      (path) => `GET ${DATABASE}${path}`,
    ),
    `GET ${ORG}/jobs`,
    `GET ${ORG}/jobs/{job}`,
  ],
  "db:create": [`POST ${ORG}/databases`, `POST ${DATABASE}/restore`],
  "db:delete": [`DELETE ${DATABASE}`],
  "db:configure": [
    `PATCH ${DATABASE}/configuration`,
    `POST ${DATABASE}/checkpoints`,
    `DELETE ${DATABASE}/checkpoints/{checkpoint}`,
  ],
  "db:mint-token": [
    `POST ${DATABASE}/auth/tokens`,
    ...["", "/{job}", "/{job}/results"].map((path) => `GET ${ORG}/jobs${path}`),
    ...["", "/{job}/cancel", "/{job}/retry", "/{job}/reduce"].map(
      (path) => `POST ${ORG}/jobs${path}`,
    ),
  ],
  "db:rotate-creds": [`POST ${DATABASE}/auth/rotate`],
  "group:configure": [],
  "group:mint-token": [`POST ${ORG}/groups/{group}/auth/tokens`],
  "group:rotate-creds": [`POST ${ORG}/groups/{group}/auth/rotate`],
  "group:create": [`POST ${ORG}/groups`],
  "group:delete": [`DELETE ${ORG}/groups/{group}`],
  "org:read": [`GET ${ORG}`, "GET /v1/auth/api-tokens"],
};
const ABOUT_ITSELF = ["/v1/organizations", "/v1/auth/validate", "/v1/auth/api-tokens/validate"];
const PUBLIC = ["/health", "/ready", "/openapi.yaml", "/console", "/console/{file}"];

/** A valid body for each route that needs one. */
const BODIES: Record<string, object> = {
  [`POST ${DATABASE}/checkpoints`]: { name: "mark" },
  [`POST ${DATABASE}/restore`]: { source: "own-a" },
  [`PATCH ${DATABASE}/configuration`]: { block_writes: true },
  [`POST ${ORG}/jobs/{job}/reduce`]: { sql: "SELECT * FROM results" },
};

async function guardedRoutes(): Promise<string[]> {
  const { routes } = ok(await cluster.admin<{ routes: string[] }>("/routes"));
  return routes.filter((route) => !PUBLIC.includes(route.replace("GET ", "")));
}

function send(as: Account, route: string, values: Record<string, string>, body?: unknown) {
  const [method = "", pattern = ""] = route.split(" ");
  const path = pattern.replace(/\{(\w+)\}/g, (_, name: string) =>
    name === "org" ? as.slug : (values[name] ?? "1"),
  );
  return call(`${cluster.edge(0)}${path}`, { method, token: as.token, body });
}

function tokens<T>(as: Account, path: string, request: Call = {}): Promise<Reply<T>> {
  return call<T>(`${cluster.edge(0)}/v1/auth/api-tokens${path}`, { token: as.token, ...request });
}

let minted = 0;

async function narrow(as: Account, body: object, name = `agent-${minted++}`): Promise<Account> {
  const { token } = ok(await tokens<{ token: string }>(as, `/${name}`, { body }));
  return new Account(cluster, as.slug, token);
}

async function createIn(as: Account, group: string, name: string, more = {}): Promise<Database> {
  const body = { name, group, token: true, ...more };
  const { database, jwt = "" } = ok(await as.call<Created>("/databases", { body }));
  return new Database(as, name, database.DbId, jwt);
}

/** All that a token for `own-` or for the group `own` must not see has "secret" in its name. */
async function twoApps() {
  const owner = await cluster.newAccount();
  for (const name of ["own", "secret"]) {
    ok(await owner.call("/groups", { body: { name } }));
  }
  const secret = await createIn(owner, "secret", "secret-a");
  await secret.client().executeMultiple("CREATE TABLE t(x); INSERT INTO t VALUES (1)");
  await createIn(owner, "secret", "a-secret");
  await createIn(owner, "own", "own-a", { seed: { type: "database", name: "secret-a" } });
  await createIn(owner, "own", "own-b", { seed: { type: "database", name: "own-a" } });
  const job = await runJob(owner, { select: {}, sql: "SELECT 'secret'", read_only: true });
  await narrow(owner, {}, "secret");
  return { owner, secret, job };
}

function expiryOf(jwt: string): number {
  const claims = Buffer.from(jwt.split(".")[1] ?? "", "base64url").toString();
  return (JSON.parse(claims) as { exp: number }).exp;
}

describe("a narrow API token", () => {
  it("opens just the routes of its scopes", async () => {
    const owner = await cluster.newAccount();
    const routes = await guardedRoutes();
    for (const [scope, expected] of Object.entries(OPENED)) {
      const agent = await narrow(owner, { scopes: [scope] });
      const opened: string[] = [];
      for (const route of routes) {
        // The caller is judged before the body, so this changes nothing.
        const { status } = await send(agent, route, {}, route.startsWith("GET") ? undefined : "[");
        if (status !== (route.includes("/admin/") ? 401 : 403)) {
          opened.push(route);
        }
      }
      const always = ABOUT_ITSELF.map((path) => `GET ${path}`);
      assert.deepEqual(opened.sort(), [...expected, ...always].sort(), scope);
    }
  });

  for (const terms of [{ prefix: "own-" }, { group: "own", scopes: ["full-access"] }]) {
    describe(JSON.stringify(terms), () => {
      it("cannot tell on any route what lies outside it from what does not exist", async () => {
        const { owner, secret, job } = await twoApps();
        const agent = await narrow(owner, terms);
        const real = { name: "secret-a", group: "secret", job: job.id, token: "secret" };
        const unreal = { name: "absent-a", group: "absent", job: "0".repeat(16), token: "absent" };
        for (const route of await guardedRoutes()) {
          const reply = await send(agent, route, real, BODIES[route]);
          const text = JSON.stringify(reply.body);
          if (/\{(name|group|job|token)\}/.test(route)) {
            assertError(reply, [401, 403, 404]);
            const other = await send(agent, route, unreal, BODIES[route]);
            assert.equal(text, JSON.stringify(other.body).replaceAll("absent", "secret"), route);
          } else {
            assert.doesNotMatch(text, /secret/, route);
          }
        }
        assert.deepEqual(await secret.column("INSERT INTO t VALUES (2) RETURNING x"), [2]);
      });

      it("lists and sums only its own, also page by page", async () => {
        const { owner } = await twoApps();
        const agent = await narrow(owner, terms);
        assert.deepEqual(await agent.names(), ["own-a", "own-b"]);
        const page = async (query: string) =>
          ok(
            await agent.call<{
              databases: { parent: { name: string } | null }[];
              next_cursor: string | null;
            }>(`/databases?limit=1${query}`),
          );
        const [first, second] = [await page(""), await page("&cursor=own-a")];
        assert.deepEqual([first.next_cursor, first.databases[0]?.parent], ["own-a", null]);
        assert.deepEqual([second.next_cursor, second.databases[0]?.parent?.name], [null, "own-a"]);
        assert.equal((await agent.usage()).databases, 2);
      });

      it("takes no seed and no restore from outside", async () => {
        const agent = await narrow((await twoApps()).owner, terms);
        const seed = { type: "database", name: "secret-a" };
        assertError(await agent.call("/databases", { body: { name: "own-c", seed } }), [403, 404]);
        const body = { source: "secret-a" };
        assertError(await agent.call("/databases/own-a/restore", { body }), [403, 404]);
      });

      it("runs jobs on its own databases alone", async () => {
        const { owner, secret } = await twoApps();
        const agent = await narrow(owner, terms);
        const job = await runJob(agent, { select: {}, sql: "DROP TABLE t" });
        assert.deepEqual([job.total, job.done], [2, 2]);
        assert.deepEqual(await secret.column("SELECT x FROM t"), [1]);
        const { jobs } = ok(await agent.call<{ jobs: { id: string }[] }>("/jobs"));
        assert.deepEqual(
          jobs.map((it) => it.id),
          [job.id],
        );
        ok(await agent.call(`/jobs/${job.id}/results`));
        ok(await owner.call(`/jobs/${job.id}`));
      });

      it("does an app's work through Turso's client", async () => {
        const agent = await narrow((await twoApps()).owner, terms);
        const { databases } = agent.api(1);
        await databases.create("own-c", { seed: { type: "database", name: "own-a" } });
        const branch = new Database(agent, "own-c", "", (await databases.createToken("own-c")).jwt);
        assert.deepEqual(await branch.column("DELETE FROM t RETURNING x"), [1]);
        ok(await agent.call("/databases/own-c/restore", { body: { source: "own-a" } }));
        assert.deepEqual(await branch.column("SELECT x FROM t"), [1]);
        await databases.rotateTokens("own-c");
        await databases.delete("own-c");
        assert.deepEqual(await agent.names(2), ["own-a", "own-b"]);
      });
    });
  }

  it("gets no answer that was given under the same key to a wider token", async () => {
    const owner = await cluster.newAccount();
    ok(await owner.call("/groups", { body: { name: "own" } }));
    const agent = await narrow(owner, { group: "own", scopes: ["full-access"] });
    ok(await owner.tryCreate("app", "key"));
    const headers = { "Idempotency-Key": "key" };
    assertError(
      await agent.call("/databases", { body: { name: "app", token: true }, headers }),
      409,
    );
    assertError(await agent.tryCreate("other"), 403);
  });

  it("needs the scope of each thing that a call does", async () => {
    const owner = await cluster.newAccount();
    await owner.create("app");
    const maker = await narrow(owner, { scopes: ["db:create"] });
    assertError(await maker.tryCreate("other"), 403, /db:mint-token/);
    assertError(await maker.call("/databases/app/restore", { body: { source: "app" } }), 403);
    const setter = await narrow(owner, { scopes: ["db:configure"] });
    const patch = { method: "PATCH", body: { expiration: "1s" } };
    assertError(await setter.call("/databases/app/configuration", patch), 403, /db:delete/);
  });

  it("ends with its group, and a later group's token sees nothing of that one", async () => {
    const owner = await cluster.newAccount();
    const terms = { group: "own", scopes: ["full-access"] };
    ok(await owner.call("/groups", { body: { name: "own" } }));
    const early = await narrow(owner, terms);
    await (await createIn(early, "own", "secret")).column("CREATE TABLE t(x)");
    ok(await early.tryDelete("secret"));
    ok(await owner.call("/groups/own", { method: "DELETE" }));
    ok(await owner.call("/groups", { body: { name: "own" } }));
    await createIn(owner, "own", "app");
    assertError(await early.tryDelete("app"), [401, 404]);
    assertError(await early.call("/databases", { body: { name: "other" } }), [400, 401]);
    await eventually(async () => {
      assertError(await early.call("/databases"), 401, /revoked/);
    }, 10_000);
    const late = await narrow(owner, terms);
    const usage = ok(
      await late.call<{ databases: { name: string }[]; complete: boolean }>("/usage/databases"),
    );
    assert.equal(usage.complete, true);
    assert.deepEqual(
      usage.databases.map((it) => it.name),
      ["app"],
    );
  });

  it("mints nothing wider or longer-lived, and takes its offspring with it", async () => {
    const owner = await cluster.newAccount();
    const agent = await narrow(owner, { prefix: "own-", expiration: "1h" }, "agent");
    const end = expiryOf(agent.token);
    for (const body of [{}, { prefix: "own" }, { scopes: ["read"] }]) {
      assertError(await tokens(agent, "/wider", { body }), 403, /wider/);
    }
    assertError(await tokens(agent, "/default", { body: { prefix: "own-" } }), 400);
    const child = await narrow(agent, { prefix: "own-a", expiration: "2h" }, "child");
    const database = await createIn(child, "default", "own-a");
    const { jwt } = await child.api().databases.createToken("own-a", { expiration: "1d" });
    assert.deepEqual([child.token, database.token, jwt].map(expiryOf), [end, end, end]);
    assert.deepEqual(ok(await tokens(child, "/validate")), { exp: end });
    assert.deepEqual(
      (await agent.api().apiTokens.list()).map((it) => it.name),
      ["agent", "child"],
    );
    await owner.api().apiTokens.revoke("agent");
    assertError(await child.call("/databases"), 401, /revoked/);
  });

  it("expires, and frees its name", async () => {
    const owner = await cluster.newAccount();
    const brief = await narrow(owner, { expiration: "1s" }, "brief");
    await eventually(async () => {
      assertError(await brief.call("/databases"), 401, /expired/);
    });
    assert.equal((await owner.api().apiTokens.list()).length, 1);
    await narrow(owner, {}, "brief");
  });

  it("is refused on terms that cannot be honoured", async () => {
    const owner = await cluster.newAccount();
    for (const body of [
      { scopes: [] },
      { scopes: [null] },
      { scopes: [""] },
      { group: "default" },
      { group: "default", scopes: ["org:read"] },
      { prefix: "a", scopes: ["group:mint-token"] },
      { prefix: "" },
      { prefix: "A" },
      { expiration: "soon" },
    ]) {
      assertError(await tokens(owner, "/bad", { body }), 400);
    }
    assertError(await tokens(owner, "/bad", { body: { group: "none", scopes: ["read"] } }), 404);
  });

  it("is made and used from the command line", async () => {
    const { owner } = await twoApps();
    const flotilla = async (token: string, ...args: string[]) =>
      (await run(args, { env: { FLOTILLA_URL: cluster.edge(0), FLOTILLA_TOKEN: token } })).stdout;
    const terms = ["--group", "own", "--prefix", "own-b", "--scope", "read,db:create"];
    const token = (await flotilla(owner.token, "token", "api", "create", "ci", ...terms)).trim();
    assert.match(await flotilla(token, "db", "list"), /^NAME.*\nown-b .*\n$/);
    assert.match(
      await flotilla(owner.token, "token", "api", "list"),
      /own +own-b +read, db:create/,
    );
  });
});

describe("the parameter prefix", () => {
  it("narrows lists and usage", async () => {
    const { owner } = await twoApps();
    const names = async (query: string) =>
      ok(await owner.call<{ databases: { Name: string }[] }>(`/databases?${query}`)).databases.map(
        (it) => it.Name,
      );
    assert.deepEqual(await names("prefix=own-"), ["own-a", "own-b"]);
    assert.deepEqual(await names("prefix=own-a"), ["own-a"]);
    assert.deepEqual(await names("prefix=own-&cursor=zzz"), []);
    const { organization } = ok(
      await owner.call<{ organization: { usage: { databases: number }; complete: boolean } }>(
        "/usage?prefix=secret-",
      ),
    );
    assert.deepEqual([organization.usage.databases, organization.complete], [1, true]);
    assertError(await owner.call("/databases?prefix=A"), 400, /prefix/);
  });
});
