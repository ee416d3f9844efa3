import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { Account } from "../support/account.js";
import { run } from "../support/command.js";
import { assertError, call, ok } from "../support/http.js";
import { eventually, times } from "../support/wait.js";
import { cluster } from "./cluster.js";

async function withNamedToken(owner: Account, name: string): Promise<Account> {
  return new Account(cluster, owner.slug, (await owner.api().apiTokens.create(name)).token);
}

async function tokenNames(account: Account, edge = 0): Promise<string[]> {
  return (await account.api(edge).apiTokens.list()).map((token) => token.name);
}

describe("API tokens", () => {
  it("work at once on every edge, also one that remembers the account without them", async () => {
    const owner = await cluster.newAccount();
    await times(3, (edge) => owner.names(edge));
    const deploys = await withNamedToken(owner, "deploys");
    await times(3, (edge) => deploys.create(`app-${edge}`, "", edge));
    assert.deepEqual(await tokenNames(deploys, 1), ["default", "deploys"]);
    assert.deepEqual(await tokenNames(await cluster.newAccount()), ["default"]);
  });

  it("end on every edge when revoked, and are not revived by a new one of their name", async () => {
    const owner = await cluster.newAccount();
    const leaked = await withNamedToken(owner, "deploys");
    const database = await leaked.create("app");
    await times(3, (edge) => leaked.names(edge));

    assert.deepEqual(await owner.api().apiTokens.revoke("deploys"), { token: "deploys" });
    assertError(await leaked.call("/databases"), 401, /revoked/);
    const successor = await withNamedToken(owner, "deploys");
    await times(3, async (edge) => {
      await eventually(async () => {
        assertError(await leaked.call("/databases", {}, edge), 401, /revoked/);
      }, 10_000);
      const url = `${cluster.edge(edge)}/v1/auth`;
      assertError(
        await call(`${url}/api-tokens/back`, { method: "POST", token: leaked.token }),
        401,
      );
      assertError(await call(`${url}/validate`, { token: leaked.token }), 401);
      assert.deepEqual(ok(await call(`${url}/validate`, { token: successor.token })), { exp: -1 });
      assert.deepEqual(await database.column("SELECT 1", edge), [1]);
    });
  });

  it("can all be revoked, and then the operator makes a new one", async () => {
    const owner = await cluster.newAccount();
    await owner.api().apiTokens.revoke("default");
    const path = `/organizations/${owner.slug}/auth/tokens`;
    for (const minted of await times(3, () =>
      cluster.admin<{ api_token: string }>(path, { method: "POST" }),
    )) {
      const account = new Account(cluster, owner.slug, ok(minted).api_token);
      assert.deepEqual(await tokenNames(account), ["default"]);
    }
    assertError(await owner.call("/databases"), 401, /revoked/);
  });

  it("are refused on a taken or bad name, an unknown scope, or past 100", async () => {
    const owner = await cluster.newAccount();
    const send = (method: string, name: string, body?: object) =>
      call(`${cluster.edge(0)}/v1/auth/api-tokens/${name}`, { method, token: owner.token, body });
    assertError(await send("POST", "default"), 409);
    assertError(await send("POST", "Upper"), 400, /name/);
    assertError(await send("POST", "reader", { scopes: ["write"] }), 400, /scopes/);
    assertError(await send("DELETE", "none"), 404);
    await times(99, async (index) => ok(await send("POST", `token-${index}`)));
    assertError(await send("POST", "more"), 403, /100 API tokens/);
  });

  it("are made, listed and revoked from the command line", async () => {
    const owner = await cluster.newAccount();
    const api = (token: string, ...args: string[]) =>
      run(["token", "api", ...args], {
        env: { FLOTILLA_URL: cluster.edge(0), FLOTILLA_TOKEN: token },
      });
    const made = (await api(owner.token, "create", "ci")).stdout.trim();
    assert.match((await api(made, "list")).stdout, /default .*\nci /);
    assert.equal((await api(made, "revoke", "ci", "--yes")).status, 0);
    assert.match((await api(made, "list")).stderr, /revoked/);
    assert.equal((await api(owner.token)).stdout.trim(), owner.token);
  });
});
