import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Page } from "playwright-core";
import type { Busiest, Status } from "../generated/openapi.js";
import type { Database } from "../support/account.js";
import { inConsole, signIn } from "../support/browser.js";
import { flotilla } from "../support/cluster.js";
import { ok } from "../support/http.js";
import { eventually, times } from "../support/wait.js";
import { auditedOnce } from "./audit.js";
import { cluster } from "./cluster.js";

const HEAVY = "SELECT sum(value) FROM generate_series(1, 3000000)";
const ENDLESS =
  "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";

/** Each client sends its statement again and again while `use` runs. */
async function under(clients: [Database, string][], use: () => Promise<void>): Promise<void> {
  const done = new AbortController();
  const sending = times(clients.length, async (n) => {
    const [database, sql] = clients[n] ?? assert.fail();
    while (!done.signal.aborted) {
      await database.probe(n % 3, sql);
    }
  });
  try {
    await use();
  } finally {
    done.abort();
    await sending;
  }
}

const firstRow = (page: Page, name: string) =>
  page.getByRole("region", { name }).locator("tbody tr").first();

describe("what is hot", () => {
  it("is named by the API, the command line and the console", async () => {
    const account = await cluster.newAccount();
    const [chatty, heavy] = [await account.create("chatty"), await account.create("heavy")];
    const clients: [Database, string][] = [
      [chatty, "SELECT 1"],
      [chatty, "SELECT 2"],
      [heavy, HEAVY],
    ];

    await under(clients, async () => {
      await eventually(async () => {
        const { by_requests, by_cpu } = ok(await cluster.admin<Busiest>("/busiest"));
        const [[most], [costliest]] = [by_requests, by_cpu];
        assert.deepEqual(
          [most?.organization, most?.name, costliest?.name],
          [account.slug, "chatty", "heavy"],
        );
        assert.ok(cluster.withRole("host").some(({ name }) => name === most?.leader));
        assert.ok((most?.mean_wait_millis ?? NaN) < (costliest?.mean_wait_millis ?? NaN));
      });
      assert.match(
        await flotilla("top", "--dir", cluster.dir),
        /MOST REQUESTS.*\n\S+\/chatty [^]*MOST CPU.*\n\S+\/heavy /,
      );
      await inConsole(cluster, async (page) => {
        await signIn(page, cluster.file.admin_token);
        await firstRow(page, "Most requests").getByText("/chatty").waitFor();
        await firstRow(page, "Most CPU").getByRole("link", { name: "/heavy" }).click();
        await page.getByRole("heading", { name: `${account.slug} / heavy` }).waitFor();
      });
    });
  });

  it("counts queries that have no answer yet", () =>
    inConsole(cluster, async (page) => {
      const database = await cluster.newDatabase();
      const streams = [0, 1, 2].map((edge) => {
        const hangUp = new AbortController();
        const body = JSON.stringify({ stmt: { sql: ENDLESS } });
        const headers = { authorization: `Bearer ${database.token}` };
        const request = { method: "POST", headers, body, signal: hangUp.signal };
        void fetch(`${database.url(edge)}v1/execute`, request).catch(() => undefined);
        return hangUp;
      });
      await signIn(page, cluster.file.admin_token);

      // Until then, slow answers of an earlier test may be what the percentile shows.
      await eventually(async () => {
        const { load, nodes } = ok(await cluster.admin<Status>("/status"));
        assert.ok(load.longest_wait_millis >= 4_000 && (load.p99_millis ?? 0) >= 3_000);
        assert.ok(load.running_queries > 0);
        assert.ok(nodes.some((node) => (node.load?.running_queries ?? 0) > 0));
      });
      await page
        .locator(".verdict .warn")
        .getByText(/slowest 1% of queries take [\d.]+ s, and 3 wait/)
        .waitFor();
      streams.forEach((hangUp) => {
        hangUp.abort();
      });
      await page.locator(".verdict .good").waitFor();
    }));
});

describe("the console", () => {
  it("marks an account that is suspended, or past its quota", () =>
    inConsole(cluster, async (page) => {
      const account = await cluster.newAccount();
      const change = async (body: object) =>
        ok(await cluster.admin(`/organizations/${account.slug}`, { method: "PATCH", body }));
      const row = page.getByRole("row", { name: account.slug });
      await page.goto(`${cluster.edge(0)}/console#accounts?prefix=${account.slug}`);
      await signIn(page, cluster.file.admin_token);

      await change({ quota: { rows_read: 0 } });
      await row.getByText("Past its quota of rows_read").waitFor();
      await change({ suspended: true });
      await row.getByText("Suspended").waitFor();
    }));

  it("says that queries fail only once a shard has stayed without a leader", () =>
    inConsole(cluster, async (page) => {
      const real = ok(await cluster.admin<Status>("/status"));
      const data = real.shards.filter(({ kind }) => kind === "data");
      let polls = 0;
      let step = 1;
      await page.route("**/admin/v1/status?", (route) => {
        const unled = data[(polls += step) % data.length];
        const shards = real.shards.map((it) => (it === unled ? { ...it, leader: null } : it));
        return route.fulfill({ json: { ...real, shards, stuck: ["a shard has no leader"] } });
      });
      await signIn(page, cluster.file.admin_token);

      while (polls < 3) {
        assert.match(await page.locator(".verdict").innerText(), /^Queries wait for a leader/);
      }
      step = 0;
      await page.locator(".verdict").getByText("Queries fail on 1 of").waitFor();
    }));

  it("fits the nodes' table into 1,280 pixels", () =>
    inConsole(cluster, async (page) => {
      await page.setViewportSize({ width: 1280, height: 800 });
      await page.goto(`${cluster.edge(0)}/console#nodes`);
      await signIn(page, cluster.file.admin_token);
      await page.getByText("sequencer").waitFor();

      const last = await page.getByRole("columnheader", { name: "Feed lag" }).boundingBox();
      assert.ok(last && last.x + last.width <= 1280 - 28, JSON.stringify(last));
    }));
});

it("the audit list has a delete for each database that went with its account", async () => {
  const { account } = await cluster.newDatabase();
  ok(await cluster.admin(`/organizations/${account.slug}?force=true`, { method: "DELETE" }));

  const [entry] = await auditedOnce(1, `organization=${account.slug}&database=app&method=DELETE`);
  assert.deepEqual([entry?.caller, entry?.details], ["expiry", { with_organization: "true" }]);
});
