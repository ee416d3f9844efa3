import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import type { Database } from "../support/account.js";
import { run } from "../support/command.js";
import { assertError, call, ok } from "../support/http.js";
import { encode, ISSUER, ProviderKey } from "../support/provider.js";
import { times } from "../support/wait.js";
import {
  appKey,
  cluster,
  KEY_ORIGIN,
  keyServer,
  OPERATIONS,
  providerKey,
  rows,
  stored,
} from "./app.js";

const ME = OPERATIONS + stored("me", "user", "SELECT $uid, $claim_org, $claim_role");
const inSeconds = (seconds: number) => Math.floor(Date.now() / 1000) + seconds;

function signIn(key: Database, jwt: string) {
  return call<{ jwt: string; expires_at: string }>(`${key.url()}sign-in`, {
    token: key.token,
    body: { jwt },
  });
}

async function me(key: Database, jwt: string): Promise<unknown[] | undefined> {
  return (await rows(key.withToken(ok(await signIn(key, jwt)).jwt), "me"))[0];
}

describe("a sign-in", () => {
  it("takes each common kind of key, and passes on only the claims that were named", async () => {
    const keys = (["EdDSA", "ES256", "RS256"] as const).map((alg) => new ProviderKey(alg));
    const jwks = { keys: keys.map((it) => it.jwk) };
    const key = await appKey(await cluster.newDatabase(ME), {
      jwks,
      claims: ["org"],
      prefix: "id:",
    });
    for (const each of keys) {
      assert.deepEqual(await me(key, each.jwt({ org: 7, role: "admin" })), ["id:ann", 7, null]);
    }
  });

  it("tries each key for a JWT that names none", async () => {
    const keys = [new ProviderKey(), new ProviderKey()];
    const jwks = { keys: keys.map((it) => it.jwk) };
    const key = await appKey(await cluster.newDatabase(ME), { jwks });
    for (const each of keys) {
      ok(await signIn(key, each.jwt({}, { kid: undefined })));
    }
    assertError(await signIn(key, new ProviderKey().jwt({}, { kid: undefined })), 401);
  });

  it("lasts 15 minutes, or until the JWT expires", async () => {
    const key = await appKey(await cluster.newDatabase(ME));
    const end = async (exp: number) =>
      Date.parse(ok(await signIn(key, providerKey.jwt({ exp }))).expires_at) / 1000;
    const [soon, earliest] = [inSeconds(100), inSeconds(900)];
    assert.equal(await end(soon), soon);
    const usual = await end(inSeconds(10_000));
    assert.ok(usual >= earliest && usual <= inSeconds(900));
  });

  it("refuses every JWT that is not the provider's word for a user now", async () => {
    const rsa = new ProviderKey("RS256");
    const key = await appKey(await cluster.newDatabase(ME), {
      jwks: { keys: [providerKey.jwk, rsa.jwk] },
    });
    const [header = "", payload = "", signature = ""] = providerKey.jwt().split(".");
    const stranger = new ProviderKey();
    const keyed = `${encode({ alg: "HS256", kid: rsa.kid })}.${payload}`;
    const bad = [
      "",
      "a.b.c",
      `${encode({ alg: "none" })}.${payload}.`,
      `${keyed}.${createHmac("sha256", JSON.stringify(rsa.jwk)).update(keyed).digest("base64url")}`,
      `${header}.${providerKey.jwt({ sub: "bob" }).split(".")[1] ?? ""}.${signature}`,
      stranger.jwt(),
      stranger.jwt({}, { kid: providerKey.kid }),
      stranger.jwt({}, { kid: undefined, jwk: stranger.jwk }),
      providerKey.jwt({}, { kid: 7 }),
      key.token,
      ...[
        { iss: "https://other.test" },
        { iss: undefined },
        { aud: "other" },
        { aud: undefined },
        { exp: inSeconds(-1) },
        { exp: undefined },
        { nbf: inSeconds(600) },
        { sub: "" },
        { sub: 7 },
        { sub: undefined },
        { sub: "\ud800" },
      ].map((claims) => providerKey.jwt(claims)),
    ];
    for (const jwt of bad) {
      assertError(await signIn(key, jwt), 401);
    }
  });

  it("ends with the rotation of its database's tokens", async () => {
    const owner = await cluster.newDatabase(ME);
    const key = await appKey(owner);
    ok(await owner.account.call(`/databases/${owner.name}/auth/rotate`, { method: "POST" }));
    assertError(await signIn(key, providerKey.jwt()), 401, /rotated/);
  });

  it("fetches a provider's keys once, however many unknown ones are named", async () => {
    let fetches = 0;
    keyServer.once("request", (_, response) =>
      response.end(JSON.stringify({ keys: [providerKey.jwk] })),
    );
    keyServer.on("request", () => fetches++);
    const key = await appKey(await cluster.newDatabase(ME), {
      jwks: null,
      jwks_url: `${KEY_ORIGIN}/keys`,
    });
    await times(5, async () => {
      assert.deepEqual(await me(key, providerKey.jwt()), ["ann", null, null]);
      assertError(await signIn(key, new ProviderKey().jwt()), 401);
    });
    assert.equal(fetches, 1);
  });

  it("is made from the command line", async () => {
    const owner = await cluster.newDatabase(ME);
    const file = join(cluster.dir, "keys.json");
    await writeFile(file, JSON.stringify({ keys: [providerKey.jwk] }));
    const env = { FLOTILLA_URL: cluster.edge(0), FLOTILLA_TOKEN: owner.account.token };
    const app = async (...args: string[]) => (await run(["app", ...args], { env })).stdout.trim();
    const key = await app(
      "key",
      owner.name,
      "--issuer",
      ISSUER.issuer,
      "--audience",
      ISSUER.audience,
      "--jwks",
      file,
      "--claim",
      "org",
    );
    const token = await app("sign-in", owner.name, providerKey.jwt({ org: "x" }), "--as", key);
    assert.deepEqual(await rows(owner.withToken(token), "me"), [["ann", "x", null]]);
  });
});
