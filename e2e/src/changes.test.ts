import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { describe, it } from "node:test";
import type { Database } from "./support/account.js";
import { launchBrowser } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { run } from "./support/command.js";
import { Listener } from "./support/events.js";
import { startExample } from "./support/example.js";
import { assertError, call, ok } from "./support/http.js";
import { configure, minted, moveElsewhere, readerOf, restorePoint } from "./support/reshape.js";
import { eventually, times } from "./support/wait.js";

const SETUP = "CREATE TABLE messages (body); CREATE TABLE secrets (body)";
const POST = "INSERT INTO messages VALUES ('hello')";
const HIDE = "INSERT INTO secrets VALUES ('hush')";
const MESSAGES = 'change {"tables":["messages"]}';
const RESET = "reset {}";

const cluster = await Cluster.start("changes");

function assertGauge(name: string, expected: number): Promise<void> {
  return eventually(async () => {
    assert.equal(await cluster.node("site-1-a").metric(`flotilla_edge_${name}`), expected);
  }, 10_000);
}

describe("changes", () => {
  it("serves all of an edge's listeners from one subscription, and sees them leave", async () => {
    const database = await cluster.newDatabase(SETUP);
    const byName = database.withToken(await database.account.groupToken());
    const tabs = await times(100, (tab) => Listener.open(tab % 2 ? database : byName));
    await assertGauge("listeners", 100);
    await assertGauge("subscriptions", 1);
    await database.client(1).batch([POST, HIDE], "write");
    for (const tab of tabs) {
      assert.equal(await tab.next(), 'change {"tables":["messages","secrets"]}');
      tab.close();
    }
    await assertGauge("listeners", 0);
  });

  it("is printed by the command line", async () => {
    const database = await cluster.newDatabase(SETUP);
    const { slug, token } = database.account;
    const env = { FLOTILLA_URL: cluster.edge(0), FLOTILLA_ORG: slug, FLOTILLA_TOKEN: token };
    const outcome = run(["db", "changes", "app", "--tables", "messages"], { env });
    await eventually(() => assertGauge("listeners", 1));
    const witness = await Listener.open(database);
    await database.column(POST);
    await witness.next();
    ok(await database.account.tryDelete("app"));
    const { status, stdout, stderr } = await outcome;
    assert.deepEqual([status, stdout], [1, 'Changed: ["messages"]\n']);
    assert.match(stderr, /does not exist/);
  });

  it("tells only of the tables that are asked for, and that the token may read", async () => {
    const database = await cluster.newDatabase(SETUP);
    const reader = await readerOf(database, "messages");
    const listeners = [
      await Listener.open(database, "changes?tables=MESSAGES,later"),
      await Listener.open(reader),
    ];
    await database.column(HIDE);
    await database.client().batch([POST, HIDE], "write");
    for (const listener of listeners) {
      assert.equal(await listener.next(), MESSAGES);
      assert.deepEqual(listener.untaken, []);
    }
    for (const path of ["changes?tables=messages,secrets", "beta/listen?table=secrets"]) {
      assertError(await call(reader.url() + path, { token: reader.token }), 403, /secrets/);
    }
  });

  it("gives a token for tables ids that tell nothing, and from which it can go on", async () => {
    const database = await cluster.newDatabase(SETUP);
    const reader = await readerOf(database, "messages");
    const [first, twin] = [await Listener.open(reader), await Listener.open(reader)];
    assert.notEqual(first.lastId.slice(16, 32), twin.lastId.slice(16, 32));
    const { lastId } = first;
    await database.column(POST);
    assert.equal(await (await Listener.open(reader, "changes", 1, lastId)).next(), MESSAGES);
    assert.equal(await (await Listener.open(reader, "changes", 1, "0".repeat(48))).next(), RESET);
  });

  it("goes on from Last-Event-ID at any edge, and else says to query again", async () => {
    const database = await cluster.newDatabase(SETUP);
    const first = await Listener.open(database);
    first.close();
    await database.column(POST);
    const second = await Listener.open(database, "changes", 1, first.lastId);
    assert.equal(await second.next(), MESSAGES);
    assert.deepEqual((await Listener.open(database, "changes", 2, second.lastId)).untaken, []);

    ok(await database.account.tryDelete("app"));
    const heir = await database.account.create("app", `${SETUP}; ${HIDE}`);
    for (const id of [second.lastId, "nonsense"]) {
      assert.equal(await (await Listener.open(heir, "changes", 0, id)).next(), RESET);
    }
  });

  it("says to query again after an import and a restore, and follows a move", async () => {
    const database = await cluster.newDatabase();
    const listener = await Listener.open(database);
    const headers = { authorization: `Bearer ${database.token}` };
    assert.ok(
      (await fetch(`${database.url()}v1/upload`, { method: "POST", headers, body: `${SETUP};` }))
        .ok,
    );
    assert.equal(await listener.next(), RESET);
    const restore = await restorePoint(database);
    await database.column(POST);
    assert.equal(await listener.next(), MESSAGES);
    await restore();
    assert.equal(await listener.next(), RESET);
    await moveElsewhere(database);
    await database.column(POST);
    assert.equal(await listener.next(), MESSAGES);
  });

  it("refuses what it cannot honour", async () => {
    const database = await cluster.newDatabase(SETUP);
    const { token } = database;
    for (const path of [
      "changes?table=a",
      "changes?tables=a,,b",
      "beta/listen",
      "beta/listen?table=a&action=drop",
    ]) {
      assertError(await call(database.url() + path, { token }), 400, /parameter/);
    }
    assertError(await call(`${database.url()}changes?auth_token=x`), 401);
    assertError(await call(`${database.url()}changes`, { token, body: {} }), 405);
  });
});

describe("a stream ends", { concurrency: true }, () => {
  const same = (it: Database) => Promise.resolve(it);
  const ofGroup = async (it: Database) => it.withToken(await it.account.groupToken());
  const rotate = (owner: string) => (it: Database) =>
    it.account.call(`/${owner}/auth/rotate`, { method: "POST" });
  const endings: [string, string, typeof same, (it: Database) => Promise<unknown>][] = [
    ["with its token", "UNAUTHORIZED", (it) => minted(it, "?expiration=5s"), same],
    ["at a rotation", "UNAUTHORIZED", same, rotate("databases/app")],
    ["at its group's rotation", "UNAUTHORIZED", ofGroup, rotate("groups/default")],
    ["at block_reads", "BLOCKED", same, (it) => configure(it, { block_reads: true })],
    ["with its database", "NOT_FOUND", ofGroup, (it) => it.account.tryDelete("app")],
  ];
  for (const [when, code, authorize, end] of endings) {
    it(when, async () => {
      const owner = await cluster.newDatabase(SETUP);
      const database = await authorize(owner);
      const listener = await Listener.open(database, "changes", 1);
      await end(database);
      await eventually(async () => {
        assert.notEqual((await database.probe(1)).status, 200);
      });
      // If this write is let in, it comes too late to be heard of.
      await owner.probe(0, POST);
      assert.match(await listener.next(), new RegExp(`^error .*"code":"${code}"`));
      await listener.ended();
      await assert.rejects(
        Listener.open(database, "changes", 1, listener.lastId),
        new RegExp(code),
      );
    });
  }
});

describe("/beta/listen", () => {
  it("counts each commit's rows, and selects commits by action", async () => {
    const database = await cluster.newDatabase(SETUP);
    const all = await Listener.open(database, "beta/listen?table=messages");
    const some = await Listener.open(
      database,
      "beta/listen?table=messages&action=update&action=delete",
      1,
    );
    await database.client().executeMultiple(`${POST}; ${HIDE};
      BEGIN; ${POST}; UPDATE messages SET body = 1; COMMIT; DELETE FROM messages`);
    assert.equal(await all.next(), 'changes {"insert":1}');
    for (const listener of [all, some]) {
      assert.equal(await listener.next(), 'changes {"insert":1,"update":2}');
      assert.equal(await listener.next(), 'changes {"delete":2}');
    }
  });
});

describe("EventSource in a browser", () => {
  it("shows the example chat's messages and memories in a second tab", async (test) => {
    const database = await (await cluster.newAccount()).create("chat");
    const site = await startExample("chat", database.account, test);
    const browser = await launchBrowser();
    test.after(() => browser.close());
    const [writer, reader] = [await browser.newPage(), await browser.newPage()];
    await Promise.all([writer.goto(site), reader.goto(site)]);
    for (const message of ["My <b>cat</b> likes fish", "It rains today", "What does my cat eat?"]) {
      await writer.getByLabel("Message").fill(message);
      await writer.keyboard.press("Enter");
      await reader.getByText(`you: ${message}`).waitFor();
    }
    assert.equal(
      await reader.locator("li").last().textContent(),
      "bot: You once said: My <b>cat</b> likes fish",
    );
    const { token } = ok(await call<{ token: string }>(`${site}/session`, { method: "POST" }));
    await assert.rejects(
      database.withToken(token).column("SELECT body FROM memories"),
      /data_read/,
    );
  });

  it("keeps a page of another origin right at every edge, while the leader's node is killed", async (test) => {
    const database = await cluster.newDatabase(SETUP);
    const { token } = await readerOf(database, "messages");
    const html = `<body><script>
      for (const url of ${JSON.stringify([0, 1, 2].map((edge) => database.url(edge)))}) {
        const count = document.body.appendChild(document.createElement("p"));
        const show = () => fetch(url + "v2/pipeline", {
          method: "POST",
          headers: { authorization: "Bearer ${token}" },
          body: '{"requests":[{"type":"execute","stmt":{"sql":"SELECT count(*) FROM messages"}},{"type":"close"}]}',
        }).then((it) => it.json()).then((it) => count.textContent = it.results[0].response.result.rows[0][0].value);
        const events = new EventSource(url + "changes?auth_token=${token}");
        events.addEventListener("open", show, { once: true });
        events.addEventListener("change", show);
        events.addEventListener("reset", show);
      }</script>`;
    const site = createServer((_, response) =>
      response.setHeader("content-type", "text/html").end(html),
    );
    await once(site.listen(0, "127.0.0.1"), "listening");
    const browser = await launchBrowser();
    test.after(() => browser.close().then(() => site.close()));
    const page = await browser.newPage();
    const assertShows = (count: string) =>
      eventually(async () => {
        assert.deepEqual(await page.locator("p").allTextContents(), [count, count, count]);
      });

    await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}`);
    await assertShows("0");
    await database.column(POST);
    await assertShows("1");

    const leader = await cluster.leaderOf(database);
    const edge = cluster.file.edges.findIndex(({ site }) => site !== leader.entry.site);
    const survivor = await Listener.open(database, "changes", edge);
    await leader.kill();
    await database.column(POST, edge);
    assert.ok([MESSAGES, RESET].includes(await survivor.next()));
    await database.column(POST, edge);
    assert.equal(await survivor.next(), MESSAGES);
    await leader.start();
    await assertShows("3");
  });
});
