import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { describe, it } from "node:test";
import type { AuditPage } from "../generated/openapi.js";
import { inConsole, signIn } from "../support/browser.js";
import { assertError, call, ok } from "../support/http.js";
import type { Node } from "../support/node.js";
import { eventually } from "../support/wait.js";
import { audited, auditedOnce, logOf } from "./audit.js";
import { cluster } from "./cluster.js";

function assertAnswers(node: Node, path: string, expected: RegExp): Promise<void> {
  return eventually(async () => {
    const response = await fetch(new URL(path, node.entry.metrics_url));
    assert.match(`${response.status} ${await response.text()}`, expected);
  });
}

describe("as nodes fail", () => {
  const [first, second, third] = cluster.withRole("edge") as [Node, Node, Node];

  it("the console shows which, and the audit list keeps an edge's calls while it is down", () =>
    inConsole(cluster, async (page) => {
      const account = await cluster.newAccount();
      ok(await account.tryCreate("app", undefined, 2));
      const query = `organization=${account.slug}&caller=account`;
      await auditedOnce(1, query);
      await signIn(page, cluster.file.admin_token);
      await third.kill();

      await page.getByText(`${third.name}: does not answer`).waitFor();
      await page.keyboard.press("3");
      await page.getByText("2 of 3 copies").first().waitFor();
      const { unreachable, unreported } = ok(await cluster.admin<AuditPage>("/audit"));
      assert.deepEqual(unreachable, []);
      assert.ok(unreported.includes(third.name));
      assert.equal((await audited(query)).length, 1);

      await third.start();
      await cluster.healthy();
      ok(await account.tryCreate("later", undefined, 2));
      const entries = await auditedOnce(2, query);
      assert.deepEqual(
        entries.map((it) => it.details.name),
        ["later", "app"],
      );
    }));

  it("the console says what is down for users, and when its own edge is", () =>
    inConsole(cluster, async (page) => {
      const centre = cluster.withRole("control");
      const headline = (text: string) => page.locator(".verdict").getByText(text).waitFor();
      await signIn(page, cluster.file.admin_token);
      await Promise.all(centre.map((node) => node.kill()));
      await headline("Creates are down; queries are fine");

      await first.kill();
      const warning = page.getByRole("alert").filter({ hasText: "Go to another edge" });
      const elsewhere = await warning.getByRole("link", { name: second.name }).getAttribute("href");
      assert.equal(elsewhere, `${cluster.edge(1)}/console`);
      assert.ok(await page.locator(".verdict").isHidden());
      await first.start();

      await Promise.all([second.kill(), third.kill()]);
      await headline("Every query fails");
      assert.match(await page.getByRole("region", { name: "Databases" }).innerText(), /Unknown/);
      await Promise.all([second, third, ...centre].map((node) => node.start()));
      await cluster.healthy();
    }));

  it("a write whose edge died is applied once, if it is repeated at the edge that is linked", () =>
    inConsole(cluster, async (page, follow) => {
      const database = await cluster.newDatabase("CREATE TABLE t (a)");
      const insert = "INSERT INTO t VALUES ('a secret')";
      const write = async (sql: string, button: string) => {
        await page.getByLabel("Allow writes").check();
        await page.getByLabel("Statement").fill(sql);
        await page.getByRole("button", { name: button }).click();
      };
      await page.goto(`${page.url()}#database?organization=${database.account.slug}&name=app`);
      await signIn(page, cluster.file.admin_token);
      await page.route(`${cluster.edge(0)}/**/pipeline`, async (route) => {
        await route.fetch();
        await first.kill();
        await route.abort();
      });
      await write(insert, "Run");
      await page.getByText("Trying again is safe").waitFor();

      const warning = page.getByRole("alert").filter({ hasText: "Go to another edge" });
      const link = warning.getByRole("link", { name: second.name });
      assert.doesNotMatch((await link.getAttribute("href")) ?? "", /secret/);
      await follow(link);
      await first.start();
      await cluster.healthy();
      await signIn(page, cluster.file.admin_token);
      await write(insert.toLowerCase(), "Run");
      await page.getByText("Nothing was run").waitFor();
      await write(insert, "Try again");
      await page.getByText(/1 row changed|It was applied/).waitFor();
      assert.deepEqual(await database.column("SELECT a FROM t"), ["a secret"]);
    }));

  it("a node without a majority is healthy but not ready, and logs each failure by its id", async () => {
    const database = await cluster.newDatabase();
    await assertAnswers(first, "/ready", /^200 ok/);
    await Promise.all([second.kill(), third.kill()]);

    await assertAnswers(first, "/ready", /^503 .*shard/);
    await assertAnswers(first, "/health", /^200 ok/);
    await eventually(async () => {
      assert.ok((await first.metric("flotilla_replicas_leaderless")) > 0);
    });
    const reply = await database.probe(0);
    assertError(reply, 503);
    const id = reply.headers.get("x-request-id");
    await eventually(async () => {
      const line = (await logOf(first.name)).find((it) => it.request_id === id);
      assert.deepEqual([line?.level, line?.status], ["WARN", 503]);
    });
  });

  it("an edge is not ready while no routing replica has the catalog", async () => {
    ok(await call(`${cluster.edge(0)}/ready`));
    await Promise.all([first, ...cluster.withRole("control")].map((node) => node.kill()));
    await rm(first.entry.data_dir, { recursive: true });
    await first.start();

    assertError(await call(`${cluster.edge(0)}/ready`), 503);
    ok(await call(`${cluster.edge(0)}/health`));
    await second.start();
    await eventually(async () => ok(await call(`${cluster.edge(0)}/ready`)));
  });
});
