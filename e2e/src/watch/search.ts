import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { DatabasePage, OrganizationPage } from "../generated/openapi.js";
import { ok } from "../support/http.js";
import { eventually } from "../support/wait.js";
import { cluster } from "./cluster.js";

/** Follows the cursor, two databases at a time. */
async function found(path: string, cursor = ""): Promise<string[]> {
  const page = ok(await cluster.admin<DatabasePage>(`${path}&limit=2&cursor=${cursor}`));
  const names = page.databases.map((it) => `${it.organization}/${it.name}`);
  return page.next_cursor ? [...names, ...(await found(path, page.next_cursor))] : names;
}

function assertFinds(path: string, expected: string[]): Promise<void> {
  return eventually(async () => {
    assert.deepEqual(await found(path), expected);
  }, 10_000);
}

describe("an operator's search", () => {
  it("finds live databases by the start of their names, in one account or all", async () => {
    const [a, none, b] = [
      await cluster.newAccount(),
      await cluster.newAccount(),
      await cluster.newAccount(),
    ];
    for (const name of ["kel", "kelp", "kelp-1", "kelp-2", "kelp-gone", "kelq"]) {
      ok(await a.tryCreate(name));
    }
    ok(await none.tryCreate("a"));
    ok(await b.tryCreate("kelp-3"));
    ok(await a.tryDelete("kelp-gone"));

    const ofA = ["kelp", "kelp-1", "kelp-2"].map((name) => `${a.slug}/${name}`);
    await assertFinds("/databases?prefix=kelp", [...ofA, `${b.slug}/kelp-3`]);
    await assertFinds(`/databases?prefix=kelp&organization=${a.slug}`, ofA);
    await assertFinds(`/databases?prefix=kelp&organization=${none.slug}`, []);
  });

  it("leaves out the branches of an earlier database of the same name", async () => {
    const account = await cluster.newAccount();
    const branch = async (name: string) =>
      ok(
        await account.call("/databases", {
          body: { name, seed: { type: "database", name: "main" } },
        }),
      );
    ok(await account.tryCreate("main"));
    await branch("old");
    ok(await account.tryDelete("main"));
    ok(await account.tryCreate("main"));
    await branch("new");
    await assertFinds(`/organizations/${account.slug}/databases/main/branches?`, [
      `${account.slug}/new`,
    ]);
  });

  it("ranks accounts by the share of their limits that they have used", async () => {
    const [roomy, tight] = [await cluster.newAccount(1_000_000), await cluster.newAccount(20_000)];
    await roomy.create("app", "CREATE TABLE t AS SELECT zeroblob(100000)");
    await tight.create("app", "CREATE TABLE t (a)");
    await eventually(async () => {
      const page = ok(
        await cluster.admin<OrganizationPage>("/organizations?order=fullest&limit=2"),
      );
      assert.deepEqual(
        page.organizations.map(({ slug }) => slug),
        [tight.slug, roomy.slug],
      );
    }, 10_000);
  });
});
