import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { launchBrowser } from "../support/browser.js";
import { startExample } from "../support/example.js";
import { cluster, dice, invoke, user } from "./app.js";

const TEMPLATE = await readFile(
  join(import.meta.dirname, "../../../examples/todos/src/schema.sql"),
  "utf8",
);
const TITLES = ["milk", "eggs", "", "' OR 1 --", "bob", 7, null, "x".repeat(300)];
const IDS = [1, 2, 3, "1", "1 OR 1", null, 1.5, -1];

/** A call of one of the template's operations. */
function draw(roll: (bound: number) => number): [string, object] {
  const [id, title] = [IDS[roll(IDS.length)], TITLES[roll(TITLES.length)]];
  const calls: [string, object][] = [
    ["list", {}],
    ["add", { title }],
    ["add", { title }],
    ["mark", { id, done: roll(3) }],
    ["note", { id, text: title }],
    ["remove", { id }],
  ];
  return calls[roll(calls.length)] ?? ["list", {}];
}

async function play(as: Database, seed: number, calls: number): Promise<unknown[]> {
  const roll = dice(seed);
  const seen = [];
  for (let i = 0; i < calls; i++) {
    const { status, body } = await invoke(as, ...draw(roll));
    seen.push({ status, body });
  }
  return seen;
}

describe("the example's to-do list", () => {
  it("shows ann the same in two worlds that differ only in bob's rows, and leaves those alone", async () => {
    const account = await cluster.newAccount();
    const BOBS =
      "SELECT json_array(t.id, t.title, t.done, n.text) FROM todos t LEFT JOIN notes n ON (n.owner, n.todo) = (t.owner, t.id) WHERE t.owner = 'bob'";
    for (let seed = 1; seed <= 10; seed++) {
      const [alone, shared] = await Promise.all([
        account.create(`alone-${seed}`, TEMPLATE),
        account.create(`shared-${seed}`, TEMPLATE),
      ]);
      const bob = await user(shared, "bob");
      await play(bob, -seed, 40);
      await invoke(bob, "add", { title: "last" });
      const before = await shared.column(BOBS);
      assert.notDeepEqual(before, []);

      const [one, other] = await Promise.all(
        [alone, shared].map(async (world) => play(await user(world, "ann"), seed, 60)),
      );
      assert.deepEqual(one, other);
      assert.deepEqual(await shared.column(BOBS), before);
    }
  });

  it("keeps two users of Better Auth apart in a browser", async (test) => {
    const account = await cluster.newAccount();
    const todos = await account.create("todos");
    await account.create("accounts");
    const site = await startExample("todos", account, test);
    const browser = await launchBrowser();
    test.after(() => browser.close());
    const visit = async (name: string, button: string) => {
      const page = await (await browser.newContext()).newPage();
      page.setDefaultTimeout(60_000);
      await page.goto(site);
      await page.getByLabel("Email").fill(`${name}@example.test`);
      await page.getByLabel("Password").fill(`the password of ${name}`);
      await page.getByRole("button", { name: button }).click();
      await page.locator("main").waitFor();
      return page;
    };
    const [ann, bob] = [await visit("ann", "Sign up"), await visit("bob", "Sign up")];
    const annElsewhere = await visit("ann", "Sign in");
    for (const [page, title] of [
      [bob, "fish"],
      [ann, "<b>milk</b>"],
      [bob, "<b>milk</b>"],
    ] as const) {
      await page.getByLabel("To do").fill(title);
      await page.keyboard.press("Enter");
      await page.getByText(title).waitFor();
    }
    await annElsewhere.getByText("<b>milk</b>").waitFor();
    assert.deepEqual(await ann.locator("li span").allTextContents(), ["<b>milk</b>"]);

    await ann.getByRole("button", { name: "Remove" }).click();
    await annElsewhere.getByText("<b>milk</b>").waitFor({ state: "detached" });
    assert.deepEqual(await bob.locator("li span").allTextContents(), ["fish", "<b>milk</b>"]);
    assert.deepEqual(await todos.column("SELECT title FROM todos ORDER BY id"), [
      "fish",
      "<b>milk</b>",
    ]);
  });
});
