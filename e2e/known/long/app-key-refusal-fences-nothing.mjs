// Expected: once a keyed call has been refused, its first try, which lies at a paused edge, cannot write.
// Trigger: the caller has an app key, and the operation is stored only after the repeat's 404. With --control it has a user's token.
import { generateKeyPairSync } from "node:crypto";
import { CONTROL, repro, sleep, up } from "../lib/cluster.mjs";
import { define, mint, operation } from "./lib/operations.mjs";

await repro(async () => {
  const cluster = up();
  const account = await cluster.account("acme");
  await account.create("app");
  await account.must("app", "CREATE TABLE payments (v)");
  await define(account, "app", "later", "anyone", ["INSERT INTO payments VALUES (1)"]);
  const key = generateKeyPairSync("ec", { namedCurve: "P-256" }).publicKey;
  const jwks = { keys: [key.export({ format: "jwk" })] };
  const signIn = { issuer: "https://issuer.example", audience: "app", jwks };
  const token = await mint(
    account,
    "app",
    CONTROL ? { user: { sub: "ann" } } : { sign_in: signIn },
  );
  const { site } = cluster.node((await account.place("app")).leader);
  const near = cluster.edges.find((edge) => edge.site === site);
  const far = cluster.edges.find((edge) => edge !== near);
  const { pid } = cluster.withRole("edge").find((node) => node.site === far.site);
  const pay = (edge) =>
    operation(account, "app", token, "pay", {}, edge, { headers: { "idempotency-key": "k" } });

  process.kill(pid, "SIGSTOP");
  await sleep(20);
  const first = pay(far);
  await sleep(150);
  const repeat = await pay(near);
  await account.sql("app", "UPDATE libsql_operations SET name = 'pay'", near);
  process.kill(pid, "SIGCONT");
  const { status } = await first;

  if (repeat.status !== 404) throw new Error(`the repeat got ${repeat.status}`);
  const [[payments]] = await account.must("app", "SELECT count(*) FROM payments");
  return [
    payments === "0",
    `after the repeat's 404, the first try got ${status} and made ${payments} payments`,
  ];
});
