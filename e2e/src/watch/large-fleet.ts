import assert from "node:assert/strict";
import { it } from "node:test";
import type { Status } from "../generated/openapi.js";
import { column, inConsole, signIn } from "../support/browser.js";
import { ok } from "../support/http.js";
import { cluster } from "./cluster.js";

/** A real status, grown to 40 sites, 1,000 nodes and 5,000 shards. One node and one shard are down. */
function enlarge(real: Status): Status {
  const [site, node, shard] = [real.sites[0], real.nodes[0], real.shards.at(-1)];
  assert.ok(site && node && shard);
  return {
    ...real,
    quarantined: ["an-id (app) crashed node-777"],
    sites: Array.from({ length: 40 }, (_, n) => ({ ...site, name: `site-${n}` })),
    nodes: Array.from({ length: 1_000 }, (_, n) => ({
      ...node,
      name: `node-${n}`,
      site: `site-${n % 40}`,
      ...(n === 777 && { reachable: false, load: null }),
    })),
    shards: Array.from({ length: 5_000 }, (_, n) => ({
      ...shard,
      shard: 1_000 + n,
      databases: n,
      leader: n === 3_333 ? null : `node-${n % 1_000}`,
    })),
  };
}

it("the console shows a large fleet's trouble first, in a bounded page that keeps its focus", () =>
  inConsole(cluster, async (page) => {
    const json = enlarge(ok(await cluster.admin<Status>("/status")));
    await page.route("**/admin/v1/status?", (route) => route.fulfill({ json }));
    await signIn(page, cluster.file.admin_token);
    await page.getByRole("region", { name: "site-17" }).getByText("24 of 25 up").waitFor();
    await page.getByText("an-id (app) crashed node-777").waitFor();

    await page.keyboard.press("2");
    await page.getByText("100 of 1,000").waitFor();
    assert.equal((await column(page, 1))[0], "node-777");

    await page.keyboard.press("3");
    await page.getByText("100 of 5,000").waitFor();
    assert.equal((await column(page, 1))[0], "4333");
    await page.getByRole("button", { name: "Databases" }).press("Enter");
    const shards = await column(page, 1);
    assert.deepEqual([shards.length, shards[0]], [100, "5999"]);

    await page.getByRole("link", { name: "5999" }).focus();
    json.shards.forEach((shard) => (shard.requests_per_second = 1_234));
    await page.getByText("1,234").first().waitFor();
    assert.equal(await page.locator(":focus").innerText(), "5999");
  }));
