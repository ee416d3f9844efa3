import assert from "node:assert/strict";
import { readdir, readFile, stat } from "node:fs/promises";
import { join } from "node:path";
import { describe, it } from "node:test";
import { Account } from "./support/account.js";
import { Cluster, flotilla } from "./support/cluster.js";
import { run } from "./support/command.js";
import { assertError, call, ok } from "./support/http.js";
import { Raw } from "./support/raw.js";
import { eventually, times } from "./support/wait.js";

const PASSWORD = "the-catalog-password";

const cluster = await Cluster.plan("secrets", ["--sites", "2"]);
await cluster.postgres.create();
cluster.options.push("--catalog", `${cluster.postgres.jdbcUrl}&password=${PASSWORD}`);
const printed = [await cluster.up()];
const secrets = new Set([PASSWORD]);

async function noteFleetSecrets(): Promise<void> {
  const fleet = JSON.parse(await readFile(join(cluster.dir, "fleet.json"), "utf8")) as {
    secrets: Record<string, string | string[]>;
  };
  Object.values(fleet.secrets)
    .flat()
    .forEach((secret) => secrets.add(secret));
}

/** A token's signature is what makes it one. */
function noteToken(token: string): string {
  secrets.add(token.slice(token.lastIndexOf(".") + 1));
  return token;
}

async function key(...args: string[]): Promise<string> {
  const text = await flotilla("token", "key", ...args, "--dir", cluster.dir);
  printed.push(text);
  await noteFleetSecrets();
  return text;
}

async function restartEdge(index: number): Promise<void> {
  const node = cluster.withRole("edge")[index];
  assert.ok(node);
  await node.kill();
  await node.start();
  await cluster.healthy();
}

describe("the signing key", () => {
  it("is rotated with no live token refused, until the old one is retired", async () => {
    const account = await cluster.newAccount();
    const old = await account.create("app");
    const live = [old];
    const rollOut = async () => {
      for (const edge of [0, 1]) {
        await restartEdge(edge);
        const { jwt } = await account.api(edge).databases.createToken("app");
        live.push(old.withToken(noteToken(jwt)));
        await times(2, (at) => Promise.all(live.map((each) => each.column("SELECT 1", at))));
      }
    };
    const [oldKey = ""] = /\b[0-9a-f]{8}\b/.exec(await key("list")) ?? [];
    const [newKey = ""] = /\b[0-9a-f]{8}\b/.exec(await key("add")) ?? [];
    await rollOut();
    await key("promote", newKey);
    await rollOut();
    const used = new RegExp(`^flotilla_token_key_last_used_seconds.key="${oldKey}". [1-9]`, "m");
    assert.match(await cluster.node("site-1-a").metrics(), used);

    const inUse = await run(["token", "key", "retire", newKey, "--yes", "--dir", cluster.dir]);
    assert.match(inUse.stderr, /promote another first/);
    const path = `/organizations/${account.slug}/auth/tokens`;
    const { api_token } = ok(await cluster.admin<{ api_token: string }>(path, { method: "POST" }));
    await key("retire", oldKey, "--yes");
    await restartEdge(0);
    assertError(await old.probe(), 401, /not signed by a key that this fleet still has/);
    assertError(await account.call("/databases"), 401);
    assert.deepEqual(await live.at(-1)?.column("SELECT 1"), [1]);
    assert.deepEqual(await new Account(cluster, account.slug, api_token).names(), ["app"]);
  });
});

describe("no secret", () => {
  const heard: string[] = [];

  it("comes back in an answer, however it is misused", async () => {
    const account = await cluster.newAccount();
    const database = await account.create("app");
    const stream = database.stream();
    await stream.run("SELECT 1");
    secrets.add(stream.baton ?? assert.fail());
    const named = (await account.api().apiTokens.create("other")).token;
    const tokens = [account.token, named, database.token, await account.groupToken()].map(
      noteToken,
    );
    for (const token of [...tokens, cluster.file.admin_token]) {
      const replies = [
        await database.withToken(`${token}x`).probe(),
        await database.withToken(token).probe(1, "SELECT nonsense"),
        await account.call("/databases", { token, body: {} }),
        await cluster.admin("/organizations", { token, body: {} }),
        await call(`${database.url()}nowhere?authToken=${token}`),
        await account.call(`/groups/default/auth/tokens?jwt=${token}&%`, { method: "POST" }),
      ];
      const raw = await Raw.open(database.url());
      await raw.head("GET /health", [`Authorization: Bearer ${token}\0`]);
      heard.push(JSON.stringify(replies.map(({ body }) => body)), await raw.ended);
    }
    heard.push(JSON.stringify(ok(await cluster.admin("/audit"))));
    await cluster.postgres.kill();
    heard.push(JSON.stringify((await account.tryCreate("late")).body));
    await eventually(async () => {
      const status = JSON.stringify(ok(await cluster.admin("/status")));
      assert.match(status, /central store/);
      heard.push(status);
    });
    heard.forEach((text) => {
      assertClean(text, "an answer");
    });
  });

  it("is in a metric, a command line, a log, or a file that others can read", async () => {
    for (const node of cluster.nodes) {
      assertClean(await node.metrics(), `the metrics of ${node.name}`);
      assertClean(await readFile(`/proc/${node.pid}/cmdline`, "latin1"), "a command line");
    }
    printed.slice(1).forEach((text) => {
      assertClean(text, "what a command printed");
    });
    for (const name of await readdir(cluster.dir, { recursive: true })) {
      const path = join(cluster.dir, name);
      const file = await stat(path);
      if (["fleet.json", "cluster.json"].includes(name)) {
        assert.equal(file.mode & 0o077, 0, name);
      } else if (file.isFile()) {
        assertClean(await readFile(path, "latin1"), name);
      }
    }
    for (const node of cluster.nodes) {
      assert.equal((await stat(node.entry.data_dir)).mode & 0o077, 0, node.entry.data_dir);
    }
  });

  it("is logged with a catalog URL that the driver cannot read", async () => {
    const url = `jdbc:postgresql://127.0.0.1:${cluster.port + 20}/one/two?password=${PASSWORD}`;
    const { status, stdout, stderr } = await run([
      "up",
      "--dir",
      join(cluster.dir, "other"),
      "--port",
      String(cluster.port + 15),
      "--catalog",
      url,
      "--detach",
    ]);
    assert.equal(status, 1);
    assert.match(stderr, /catalog's URL/);
    assertClean(stdout + stderr, "what up printed");
  });
});

function assertClean(text: string, place: string): void {
  for (const secret of secrets) {
    const at = text.indexOf(secret);
    assert.ok(at < 0, `${place} has a secret after: ${text.slice(Math.max(0, at - 200), at)}`);
  }
}
