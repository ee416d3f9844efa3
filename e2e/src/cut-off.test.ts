import assert from "node:assert/strict";
import { it } from "node:test";
import { Account } from "./support/account.js";
import { Cluster } from "./support/cluster.js";
import { assertError, call, ok } from "./support/http.js";
import { eventually, sleep } from "./support/wait.js";

const cluster = await Cluster.start("cut-off");

/** Longer than an edge trusts what it last heard of an account's API tokens. */
const PAST_THE_BOUND_MS = 33_000;

it("API tokens outlast a central outage, but not an edge's isolation", async () => {
  const owner = await cluster.newAccount();
  const database = await owner.create("app");
  const leaked = new Account(cluster, owner.slug, (await owner.api().apiTokens.create("ci")).token);
  const mint = (account: Account) => account.call("/databases/app/auth/tokens", { method: "POST" });
  const validate = () => call(`${cluster.edge(0)}/v1/auth/validate`, { token: leaked.token });
  const [alone, ...others] = cluster.withRole("edge");
  const centre = cluster.withRole("control");
  assert.ok(alone && cluster.edgeAt(alone) === 0);

  await Promise.all(centre.map((node) => node.kill()));
  await sleep(PAST_THE_BOUND_MS);
  ok(await mint(leaked));
  await Promise.all(centre.map((node) => node.start()));
  await cluster.healthy();
  ok(await validate());

  // The edge and its routing replica miss the revocation, and then hear from nobody.
  await alone.kill();
  await eventually(() => owner.api(1).apiTokens.revoke("ci"));
  [...others, ...centre].forEach((node) => {
    node.pause();
  });
  await alone.start();
  await sleep(5_000);
  assertError(await validate(), 503, /whether the token is current/);

  others.forEach((node) => {
    node.resume();
  });
  await eventually(async () => {
    assertError(await mint(leaked), 401, /revoked/);
    ok(await mint(owner));
    assert.deepEqual(await database.column("SELECT 1"), [1]);
  });
});
