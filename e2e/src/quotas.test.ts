import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { createClient } from "@libsql/client";
import { Account, type Database } from "./support/account.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { assertError, ok, type Reply } from "./support/http.js";
import { eventually, sleep, times } from "./support/wait.js";

const SETUP =
  "CREATE TABLE t AS WITH n(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM n LIMIT 1000) SELECT x FROM n";
const SCAN = "SELECT sum(x) FROM t";
const INSERT = "INSERT INTO t VALUES (0)";
const ENDLESS = "SELECT count(*) FROM t a, t b, t c, t d";
const LAG_MS = 5_000;

const cluster = await Cluster.start("quotas");

interface Limited {
  database: Database;
  set: (limits: object) => Promise<Reply>;
}

function setOnAccount(account: Account, body: object): Promise<Reply> {
  return cluster.admin(`/organizations/${account.slug}`, { method: "PATCH", body });
}

async function limited(owner: "database" | "organization"): Promise<Limited> {
  const database = await cluster.newDatabase(SETUP);
  const { account } = database;
  const set = (body: object) =>
    owner === "organization"
      ? setOnAccount(account, body)
      : account.call(`/databases/${database.name}/configuration`, { method: "PATCH", body });
  return { database, set };
}

function assertRefused(reply: Reply, code: string): void {
  assertError(reply, 429);
  assert.equal((reply.body as { code: string }).code, code);
}

function soon(check: () => Promise<unknown>): Promise<unknown> {
  return eventually(check, LAG_MS);
}

/** How many queries succeed while a client of each database keeps asking. */
async function flood(databases: Database[], millis: number): Promise<number> {
  const end = Date.now() + millis;
  let answered = 0;
  await Promise.all(
    databases.map(async (database, index) => {
      while (Date.now() < end) {
        const reply = await database.probe(index % 3);
        if (reply.status === 200) {
          answered++;
        } else {
          assertRefused(reply, "RATE_LIMITED");
        }
        await sleep(10);
      }
    }),
  );
  return answered;
}

describe("limits on use", { concurrency: true }, () => {
  for (const owner of ["database", "organization"] as const) {
    it(`count the month's earlier rows against a new quota of the ${owner}`, async () => {
      const { database, set } = await limited(owner);
      await times(3, () => database.column(SCAN));
      await sleep(2_500);
      ok(await set({ quota: { rows_read: 2_500 } }));
      await soon(async () => {
        assertRefused(await database.probe(), "QUOTA_EXCEEDED");
      });
      await assert.rejects(database.column(INSERT, 1), /monthly quota of rows_read/);
      const headers = { authorization: `Bearer ${database.token}` };
      assert.match(await (await fetch(`${database.url()}dump`, { headers })).text(), /COMMIT/);

      ok(await set({ quota: null }));
      await soon(async () => {
        assert.deepEqual(await database.column("SELECT count(*) FROM t"), [1000]);
      });
    });

    it(`refuse only writes past the ${owner}'s rows_written, and let a transaction end`, async () => {
      const { database, set } = await limited(owner);
      const open = await database.client().transaction("write");
      await open.execute(INSERT);
      ok(await set({ quota: { rows_written: 0 } }));
      await sleep(2_500);
      await open.commit();
      await soon(async () => {
        assertRefused(await database.probe(0, "UPDATE t SET x = x"), "QUOTA_EXCEEDED");
      });
      await assert.rejects(database.client().batch([SCAN, INSERT]), /rows_written/);
      assert.deepEqual(await database.column("SELECT count(*) FROM t"), [1001]);
    });

    it(`end a request at the ${owner}'s request_millis, and bill its time`, async () => {
      const { database, set } = await limited(owner);
      ok(await set({ request_millis: 700, quota: { cpu_ms: 0 } }));
      await soon(async () => {
        assertRefused(await database.probe(), "QUOTA_EXCEEDED");
      });
      ok(await set({ quota: { cpu_ms: null } }));
      await soon(() => database.column(SCAN));
      await sleep(2_500);
      const before = await database.account.usage();
      await assert.rejects(database.column(ENDLESS), /running time is 700 ms/);
      const after = await database.account.assertUsage({ requests: before.requests + 1 });
      const billed = after.cpu_ms - before.cpu_ms;
      assert.ok(billed > 20 && billed < 800, `${String(billed)} ms were billed`);
    });

    it(`refuse what is no limit for a ${owner}`, async () => {
      const { set } = await limited(owner);
      assertError(await set({ requests_per_second: 0 }), 400, /1 or more/);
      assertError(await set({ quota: { rows: 1 } }), 400, /quota.rows/);
      assertError(await set({ quota: { cpu_ms: -1 } }), 400, /quota.cpu_ms/);
      assertError(await set({ quota: 5 }), 400, /quota/);
    });
  }

  it("meter requests and the bytes of their results", async () => {
    const database = await cluster.newDatabase();
    await times(5, (edge) => database.probe(edge % 3, "SELECT zeroblob(10000)"));
    await database.probe(0, "SELECT nothing");
    const usage = await database.account.assertUsage({ requests: 6 });
    assert.ok(usage.egress_bytes > 50_000 && usage.egress_bytes < 51_000);
  });

  it("hold an organization to one rate over all of its hosts", async () => {
    const account = await cluster.newAccount();
    const databases = await times(3, (edge) => account.create(`app-${String(edge)}`, "", edge));
    ok(await setOnAccount(account, { requests_per_second: 10 }));
    await flood(databases, LAG_MS);
    const answered = await flood(databases, 4_000);
    assert.ok(answered >= 28 && answered <= 55, `${String(answered)} were answered`);
  });

  it("hold a database to its rate, and spare its neighbour and its open transaction", async () => {
    const { database, set } = await limited("database");
    const neighbour = await database.account.create("neighbour");
    const socket = createClient({
      url: database.url().replace("http", "ws"),
      authToken: database.token,
    });
    const open = await socket.transaction("write");
    await open.execute(INSERT);
    ok(await set({ requests_per_second: 1 }));
    for (let row = 0; row < 5; row++) {
      await open.execute(INSERT);
    }
    await open.commit();
    await assert.rejects(socket.execute(SCAN), { code: "RATE_LIMITED" });
    await times(10, async () => ok(await neighbour.probe()));
    await eventually(() => socket.execute(SCAN));
    socket.close();
  });

  it("are set and shown by the command line", async () => {
    const { account } = await cluster.newDatabase();
    const target = ["--dir", cluster.dir, "--org", account.slug];
    const config = ["db", "config", "app", ...target];
    await flotilla(...config, "--requests-per-second", "7", "--quota", "egress_bytes=1MB");
    const shown = await flotilla(...config, "--requests-per-second", "none");
    assert.match(shown, /Quota of egress_bytes +1000000/);
    assert.doesNotMatch(shown, /Requests/);
    assert.match(
      await flotilla("org", "update", account.slug, "--suspended", ...target),
      /suspended/,
    );
    assert.match(
      await flotilla("org", "delete", account.slug, "--force", ...target),
      /being deleted/,
    );
  });
});

describe("an organization", { concurrency: true }, () => {
  it("that is suspended can neither query nor change, and loses nothing", async () => {
    const { database, set } = await limited("organization");
    ok(await set({ suspended: true }));
    await times(3, (edge) =>
      soon(async () => {
        assertError(await database.probe(edge), 403, /suspended/);
        assertError(await database.account.tryDelete("absent", undefined, edge), 403, /suspended/);
      }),
    );
    assert.deepEqual(await database.account.names(), ["app"]);
    const job = {
      body: { select: {}, sql: "DROP TABLE t" },
      headers: { "Idempotency-Key": "refused" },
    };
    assertError(await database.account.tryDelete("app", "refused"), 403, /suspended/);
    assertError(await database.account.call("/jobs", job), 403, /suspended/);
    ok(await set({ suspended: false }));
    await soon(async () => {
      assert.deepEqual(await database.column(SCAN), [500_500]);
    });
    assertError(await database.account.tryDelete("app", "refused"), 403, /suspended/);
    assertError(await database.account.call("/jobs", job), 403, /suspended/);
  });

  it("that is suspended has its running requests ended", async () => {
    const { database, set } = await limited("organization");
    const running = database.probe(0, `INSERT INTO t ${ENDLESS}`);
    await sleep(1_000);
    ok(await set({ suspended: true }));
    assertError(await running, 403, /suspended/);
  });

  it("that is deleted frees its name, and its tokens open nothing of the next", async () => {
    const { database, set } = await limited("database");
    const { account } = database;
    const path = `/organizations/${account.slug}`;
    ok(await set({ delete_protection: true }));
    ok(await account.call("/groups", { method: "POST", body: { name: "customers" } }));
    await times(120, (index) => account.create(`db-${String(index)}`));
    const byGroup = database.withToken(await account.groupToken());
    assertError(await cluster.admin(path, { method: "DELETE" }), 409, /still has databases/);
    ok(await database.probe());

    ok(await cluster.admin(`${path}?force=true`, { method: "DELETE" }));
    assertError(await database.probe(0), 403);
    assertError(await byGroup.probe(0), 403);
    assertError(await account.call("", {}, 0), 401);
    assertError(await account.tryCreate("late"), [401, 403, 404]);
    await eventually(async () => {
      assertError(await cluster.admin(path), 404);
    }, 30_000);
    assert.doesNotMatch(
      JSON.stringify(ok(await cluster.admin("/organizations"))),
      new RegExp(`"${account.slug}"`),
    );
    const body = { slug: account.slug };
    const made = ok(
      await cluster.admin<{ api_token: string }>("/organizations", { method: "POST", body }),
    );
    const next = new Account(cluster, account.slug, made.api_token);
    await next.create("app");
    assert.deepEqual(await next.names(), ["app"]);
    await times(3, async (edge) => {
      assertError(await database.probe(edge), [403, 404]);
      assertError(await byGroup.probe(edge), [403, 404]);
      assertError(await account.call("", {}, edge), 401);
    });
  });
});
