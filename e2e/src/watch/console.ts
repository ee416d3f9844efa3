import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Page, Route } from "playwright-core";
import type { Created, Database } from "../support/account.js";
import type { Status } from "../support/cluster.js";
import { inConsole, signIn } from "../support/browser.js";
import { ok } from "../support/http.js";
import { runJob } from "../support/jobs.js";
import { eventually, sleep } from "../support/wait.js";
import { cluster } from "./cluster.js";

const MARKUP = `<img src=x onerror="document.title='taken'"><script>alert(1)</script>`;

async function runSql(page: Page, sql: string): Promise<void> {
  await page.getByLabel("Statement").fill(sql);
  await page.keyboard.press("Control+Enter");
}

const loseAnswer = (route: Route) => route.fetch().then(() => route.abort());

/** A new database with a table t, whose SQL box is open and may write. */
async function openForWrites(page: Page): Promise<Database> {
  const database = await cluster.newDatabase("CREATE TABLE t (a)");
  await page.goto(
    `${cluster.edge(0)}/console#database?organization=${database.account.slug}&name=app`,
  );
  await signIn(page, cluster.file.admin_token);
  await page.getByLabel("Allow writes").check();
  return database;
}

describe("the console", () => {
  it("opens only for the admin token, and forgets it on signing out", () =>
    inConsole(cluster, async (page) => {
      for (const wrong of [(await cluster.newAccount()).token, "pässwörd…"]) {
        await page.reload();
        await signIn(page, wrong);
        assert.match(await page.getByRole("alert").innerText(), /not this fleet's admin token/);
      }
      await signIn(page, cluster.file.admin_token);
      await page.getByText("Nothing is stuck.").waitFor();
      await page.getByRole("button", { name: "Sign out" }).click();
      await page.getByLabel("Admin token").waitFor();
    }));

  it("shows the queries that are running, and their wait", () =>
    inConsole(cluster, async (page) => {
      const database = await cluster.newDatabase();
      const figure = (name: string) =>
        page.getByRole("region", { name }).locator(".figure").innerText();
      await signIn(page, cluster.file.admin_token);
      await eventually(async () => {
        ok(await database.probe(1));
        assert.match(await figure("Queries a second"), /^[1-9]/);
        assert.match(await figure("Wait of the slowest 1%"), /\d m?s$/);
      });
      assert.match(
        await page.getByRole("region", { name: "Store budget" }).innerText(),
        /of 3,000/,
      );
      assert.match(await figure("Feed lag"), /^\d+$/);
      assert.match(await figure("Usage lag"), /\d m?s$/);
    }));

  it("marks an account that is over its limit", () =>
    inConsole(cluster, async (page) => {
      const account = await cluster.newAccount(10_000);
      await account.create("app", "CREATE TABLE t AS SELECT zeroblob(50000)");
      await signIn(page, cluster.file.admin_token);
      await page.getByRole("link", { name: "Accounts" }).click();
      await page.getByLabel("Order").selectOption("fullest");
      await eventually(async () => {
        const first = await page.locator("tbody tr").first().innerText();
        assert.match(first, new RegExp(`^${account.slug}\\s+Over its limit`));
      });
      await page.goto(`${cluster.edge(0)}/console#database?organization=${account.slug}&name=app`);
      await page.getByText("Its account is over its storage limit.").waitFor();
    }));

  it("lists an account's jobs as they come, and their failures as text", () =>
    inConsole(cluster, async (page) => {
      const account = await cluster.newAccount();
      await account.create("sound", "CREATE TABLE t (a)");
      const broken = await account.create("broken", "CREATE TABLE t (a)");
      const raise = `SELECT raise(ABORT, '${MARKUP.replaceAll("'", "''")}')`;
      await broken.column(`CREATE TRIGGER refuse BEFORE INSERT ON t BEGIN ${raise}; END`, 0);
      await signIn(page, cluster.file.admin_token);
      await page.getByRole("link", { name: "Jobs" }).click();
      await page.getByLabel("Account, then Enter").fill(account.slug);
      await page.keyboard.press("Enter");

      const { id } = await runJob(account, { select: {}, sql: "INSERT INTO t VALUES (1)" });
      await eventually(async () => {
        const row = await page.getByRole("row", { name: id }).innerText();
        assert.match(row, /Migration\s+Done, with failures\s+2\s+1\s+1\s+0\s+INSERT INTO t/);
      });
      await page.getByRole("link", { name: id }).click();
      const failures = page.getByRole("region", { name: "Databases" });
      await failures.getByRole("link", { name: "broken" }).waitFor();
      const [name, code = "", ...rest] = await failures.getByRole("cell").allTextContents();
      assert.deepEqual([name, ...rest], ["broken", MARKUP]);
      assert.match(code, /^SQLITE_CONSTRAINT/);
      await page.getByLabel("Outcome").selectOption("skipped");
      await failures.getByText("None.").waitFor();
    }));

  it("goes by keyboard from a search to a database, its branches and its rows, shown as text", () =>
    inConsole(cluster, async (page) => {
      const account = await cluster.newAccount();
      const database = await account.create("harbour", `CREATE TABLE t ("<b>name</b>")`);
      await database.column("INSERT INTO t VALUES (?)", 0, [MARKUP]);
      const seed = { type: "database", name: "harbour" };
      ok(await account.call("/databases", { body: { name: "trial", seed } }));
      await eventually(async () => {
        assert.match(JSON.stringify(ok(await cluster.admin("/databases?prefix=trial"))), /harbour/);
      });
      await signIn(page, cluster.file.admin_token);
      await page.getByRole("heading", { name: "Overview" }).waitFor();

      await page.keyboard.type("/harb\n");
      await page.getByRole("link", { name: "harbour" }).press("Enter");
      await page.getByRole("region", { name: "Branches" }).getByText("trial").waitFor();
      await runSql(page, "SELECT * FROM t");

      const sql = page.getByRole("region", { name: "SQL" });
      assert.equal(await sql.locator("td").textContent(), `'${MARKUP.replaceAll("'", "''")}'`);
      assert.equal(await sql.locator("th").textContent(), "<b>name</b>");
      await runSql(page, `SELECT * FROM "<i>none</i>"`);
      assert.match(await sql.getByRole("alert").innerText(), /no such table: <i>none<\/i>/);
      assert.equal(await sql.locator("img, script, b, i").count(), 0);
    }));

  it("writes only when told that it may, and leaves a trace of each run", () =>
    inConsole(cluster, async (page) => {
      const database = await cluster.newDatabase("CREATE TABLE t (a)");
      const { slug } = database.account;
      await page.goto(`${cluster.edge(0)}/console#database?organization=${slug}&name=app`);
      await signIn(page, cluster.file.admin_token);

      await runSql(page, "INSERT INTO t VALUES (1)");
      await page.getByRole("alert").waitFor();
      await page.getByLabel("Allow writes").check();
      await runSql(page, "INSERT INTO t VALUES (2)");
      await page.getByText("1 row changed").waitFor();
      assert.deepEqual(await database.column("SELECT a FROM t"), [2]);

      await page.keyboard.press("Escape");
      await page.keyboard.press("6");
      await page.getByRole("heading", { name: "Audit" }).waitFor();
      await page.locator("td").first().waitFor();
      assert.deepEqual((await page.locator("td:nth-child(4) .note").allInnerTexts()).slice(0, 2), [
        "authorization=full-access expiration=5m",
        "authorization=read-only expiration=5m",
      ]);
    }));

  it("applies a write once, though Run is clicked twice or the answer is lost", () =>
    inConsole(cluster, async (page) => {
      const database = await cluster.newDatabase("CREATE TABLE t (a)");
      const { slug } = database.account;
      await page.goto(`${cluster.edge(0)}/console#database?organization=${slug}&name=app`);
      await signIn(page, cluster.file.admin_token);
      await page.getByLabel("Allow writes").check();
      await page.getByLabel("Statement").fill("INSERT INTO t VALUES (1)");
      const run = page.getByRole("button", { name: "Run" });
      await run.click();
      await page.getByText("1 row changed").waitFor();
      await run.click({ force: true });
      await sleep(500);
      assert.deepEqual(await database.column("SELECT a FROM t"), [1]);

      await page.route("**/pipeline", loseAnswer, { times: 1 });
      await runSql(page, "INSERT INTO t VALUES (2)");
      assert.match(await page.getByRole("alert").innerText(), /outcome is unknown/);
      await page.getByRole("button", { name: "Try again" }).click();
      await page.getByText("1 row changed").waitFor();
      assert.deepEqual(await database.column("SELECT a FROM t"), [1, 2]);
    }));

  it("does not write to a later database of the same name", () =>
    inConsole(cluster, async (page) => {
      const { account } = await openForWrites(page);
      await page.route("**/databases/app?", () => undefined); // The page is not refreshed.
      await sleep(500);
      ok(await account.tryDelete("app"));
      const later = await account.create("app", "CREATE TABLE t AS SELECT 1 AS a");

      await runSql(page, "DELETE FROM t");
      await page.getByText("a later one has its name").waitFor();
      assert.deepEqual(await later.column("SELECT a FROM t"), [1]);
    }));

  it("keeps a write that is in doubt under its key, whatever is touched or left", () =>
    inConsole(cluster, async (page) => {
      const database = await openForWrites(page);
      const [statement, writes] = [page.getByLabel("Statement"), page.getByLabel("Allow writes")];
      const tryAgain = page.getByRole("button", { name: "Try again" });
      await page.route("**/pipeline", loseAnswer, { times: 1 });
      await runSql(page, "INSERT INTO t VALUES (1)");
      await page.getByText("Trying again is safe").waitFor();
      await statement.fill("INSERT INTO t VALUES (2)");
      assert.match(await page.getByRole("alert").innerText(), /now is a new one[^]*VALUES \(1\)/);
      await statement.fill("INSERT INTO t VALUES (1)\n");
      await writes.uncheck();
      await writes.check();
      await tryAgain.click();
      await page.getByText("1 row changed").waitFor();

      await statement.fill("INSERT INTO t VALUES (3) RETURNING zeroblob(100000)");
      assert.ok(await page.getByText("1 row changed").isHidden());
      const committed = new Promise((resolve) => {
        void page.route("**/pipeline", (route) => route.fetch().then(resolve), { times: 1 });
      });
      await page.getByRole("button", { name: "Run" }).click();
      await committed;
      await page.getByRole("link", { name: "Nodes" }).click();
      await page.goBack();
      await page.getByText("The outcome is unknown.").waitFor();
      await writes.check();
      await tryAgain.click();
      await page.getByText("It was applied.").waitFor();
      assert.deepEqual(await database.column("SELECT a FROM t"), [1, 3]);
    }));

  it("forgets the SQL of a write in doubt at signing out, but not its key", () =>
    inConsole(cluster, async (page) => {
      const database = await openForWrites(page);
      const insert = "INSERT INTO t VALUES ('a secret')";
      await page.route("**/pipeline", loseAnswer, { times: 1 });
      await runSql(page, insert);
      await page.getByText("Trying again is safe").waitFor();
      await page.getByRole("button", { name: "Sign out" }).click();
      await page.getByLabel("Admin token").waitFor();
      assert.doesNotMatch(await page.evaluate("JSON.stringify(sessionStorage)"), /secret/);

      await signIn(page, cluster.file.admin_token);
      await page.getByLabel("Allow writes").check();
      await page.getByLabel("Statement").fill(insert);
      await page.getByRole("button", { name: "Try again" }).click();
      await page.getByText("1 row changed").waitFor();
      assert.deepEqual(await database.column("SELECT a FROM t"), ["a secret"]);
    }));

  it("spells out the characters that cannot be seen", () =>
    inConsole(cluster, async (page) => {
      await openForWrites(page);
      await runSql(page, "SELECT char(65279, 97, 8203, 98, 13) AS a");
      await page.getByText("''||char(65279)||'a'||char(8203)||'b'||char(13)||''").waitFor();
    }));

  it("stays below the database's last known facts in an outage", () =>
    inConsole(cluster, async (page) => {
      await openForWrites(page);
      await page.route("**/databases/app?", (route) => route.abort());
      await page.getByText("the last that were known").waitFor();
      assert.ok(await page.getByRole("region", { name: "Place" }).isVisible());
    }));

  it("takes an outage's error away as soon as the status has leaders again", () =>
    inConsole(cluster, async (page) => {
      await openForWrites(page);
      await page.route("**/status*", async (route) => {
        const status = (await (await route.fetch()).json()) as { shards: object[] };
        const shards = status.shards.map((shard) => ({ ...shard, leader: null }));
        await route.fulfill({ json: { ...status, shards } });
      });
      await page.route("**/databases/app?", async (route) => {
        await sleep(3000);
        await route.abort();
      });
      const stale = page.getByText("the last that were known");
      await stale.waitFor();
      await page.unrouteAll({ behavior: "wait" });
      await stale.waitFor({ state: "hidden", timeout: 12_000 });
    }));

  it("refuses what would not outlast its run", () =>
    inConsole(cluster, async (page) => {
      await openForWrites(page);
      for (const sql of [
        "/* a */ begin",
        "SAVEPOINT a",
        "PRAGMA foreign_keys = OFF",
        'PRAGMA "foreign_keys" = OFF',
        "pragma[main].'foreign_keys'(0)",
        'CREATE VIEW"temp".u AS SELECT 1',
        "CREATE TEMP TABLE u (a)",
        "CREATE TABLE IF NOT EXISTS temp.u (a)",
      ]) {
        await runSql(page, sql);
        await page.getByText("Each run commits by itself").waitFor();
      }
      await runSql(page, "CREATE TABLE z AS SELECT temp.a FROM t temp");
      await page.getByText("To run it again").waitFor();
      await runSql(page, 'PRAGMA main."table_info"(t)');
      await page.getByText("1 row in").waitFor();
      await runSql(page, "PRAGMA main.table_info(t)");
      await page.getByText("1 row in").waitFor();
      await runSql(page, "SELECT -0.0, 'a' || char(0) || 'b'");
      await page.getByText("'a'||char(0)||'b'", { exact: true }).waitFor();
      await page.getByText("-0.0", { exact: true }).last().waitFor();
      assert.equal(await page.locator(".sql td").first().innerText(), "-0.0");
    }));

  it("shows no figure that it lacks, and soon notices that its edge is silent", () =>
    inConsole(cluster, async (page) => {
      const json = ok(await cluster.admin<Status>("/status"));
      json.shards.forEach((shard) => Object.assign(shard, { leader: null }));
      await page.route("**/admin/v1/status?", (route) => route.fulfill({ json }));
      const usage = { storage_bytes: 500 };
      await page.route("**/organizations?order=fullest*", (route) => {
        const organizations = Array.from({ length: 200 }, (_, at) => ({
          slug: `a${at}`,
          storage_limit_bytes: 1000,
          usage,
        }));
        return route.fulfill({ json: { organizations, next_cursor: null } });
      });
      let signIns = 0;
      await page.route("**/admin/v1/routes", async (route) => {
        signIns++;
        await sleep(500);
        await route.continue();
      });
      await signIn(page, cluster.file.admin_token);
      await page.keyboard.press("Enter");
      await page.getByRole("region", { name: "Usage lag" }).getByText("Unknown").waitFor();
      assert.equal(signIns, 1);

      await page.getByText("50%").first().waitFor();
      usage.storage_bytes = 996;
      await page.getByText("99%").first().waitFor({ timeout: 20_000 });
      await page.getByRole("link", { name: "Accounts" }).click();
      await page.getByLabel("Order").selectOption("fullest");
      await page.getByText("Only the 200 closest").waitFor();

      await page.route(/\/(health|status\?)$/, () => undefined);
      await page.getByText("Not live").waitFor({ timeout: 9_000 });
    }));

  it("keeps each page fresh, and finds who deleted a database", () =>
    inConsole(cluster, async (page) => {
      const account = await cluster.newAccount();
      const go = (hash: string) => page.goto(`${cluster.edge(0)}/console#${hash}`);
      await go(`databases?q=${account.slug}/`);
      await signIn(page, cluster.file.admin_token);
      await page.getByText("No database matches.").waitFor();
      const shop = await account.create("shop");
      await page.getByRole("link", { name: "shop" }).click();
      await page.getByText("0 B", { exact: true }).first().waitFor();
      await shop.column("CREATE TABLE t (a)");
      await page.getByText("8.19 kB").first().waitFor();

      await page.getByRole("link", { name: "Calls" }).click();
      await page.getByLabel("Method").selectOption("DELETE");
      await page.getByText("No call matches.").waitFor();
      ok(await account.tryDelete("shop"));
      await page.getByText("token default").waitFor();
      assert.equal(await page.locator("tbody tr").count(), 1);

      await page.getByRole("link", { name: "Nodes" }).click();
      await go(`audit?method=DELETE&database=${account.slug}/shop`);
      await page.getByText("token default").waitFor();
    }));

  it("shows each value whole, and with its type", () =>
    inConsole(cluster, async (page) => {
      const { slug } = (await cluster.newDatabase()).account;
      await page.goto(`${cluster.edge(0)}/console#database?organization=${slug}&name=app`);
      await signIn(page, cluster.file.admin_token);
      await runSql(
        page,
        "SELECT x'deadbeef', 1, 1.0, '1', NULL, 'NULL', hex(zeroblob(400)) || 'z'",
      );
      await page.getByText("show all").click();
      const cells = await page.getByRole("region", { name: "SQL" }).locator("td").allInnerTexts();
      assert.deepEqual(cells.slice(0, -1), ["x'deadbeef'", "1", "1.0", "'1'", "NULL", "'NULL'"]);
      assert.match(cells.at(-1) ?? "", /'0{800}z'/);
    }));

  it("finds a pasted URL or id, and does not take a later database for a branch's source", () =>
    inConsole(cluster, async (page) => {
      const account = await cluster.newAccount();
      await account.create("source");
      const body = { name: "twig", seed: { type: "database", name: "source" } };
      const { DbId, Url } = ok(await account.call<Created>("/databases", { body })).database;
      ok(await account.tryDelete("source"));
      await account.create("source");
      await signIn(page, cluster.file.admin_token);
      for (const pasted of [
        `${Url}v2/pipeline`,
        `libsql://twig--${account.slug}.db.example`,
        DbId,
      ]) {
        await page.getByRole("link", { name: "Nodes" }).click();
        await page.getByLabel("Find a database").fill(pasted);
        await page.keyboard.press("Enter");
        await page.getByRole("link", { name: "twig" }).waitFor();
      }
      await page.getByRole("link", { name: "source" }).click();
      await page.getByText("This database has been deleted.").waitFor();
      assert.ok(await page.getByLabel("Statement").isHidden());

      await page.setViewportSize({ width: 390, height: 844 });
      await page.getByRole("link", { name: "a later database" }).click();
      const fact = await page.locator("dd").first().boundingBox();
      assert.ok(fact && fact.width > 180, "a phone has room for the facts");
    }));

  it("follows the system's theme until it is switched", () =>
    inConsole(cluster, async (page) => {
      const background = () => page.evaluate<string>("getComputedStyle(document.body).background");
      await signIn(page, cluster.file.admin_token);
      const light = await background();
      await page.emulateMedia({ colorScheme: "dark" });
      assert.notEqual(await background(), light);
      await page.getByRole("button", { name: "Switch theme" }).click();
      await page.reload();
      assert.equal(await background(), light);
    }));
});
