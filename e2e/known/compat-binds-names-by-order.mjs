// Expected: the client of @tursodatabase/serverless/compat binds arguments by their names.
// With --control, the object has them in the statement's order.
import { createClient } from "@tursodatabase/serverless/compat";
import { CONTROL, repro, up } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "SELECT 1");
  const db = createClient({ url: org.url("app"), authToken: org.jwt });
  const args = CONTROL ? { a: 3, b: 1 } : { b: 1, a: 3 };
  const { rows } = await db.execute({ sql: "SELECT :a - :b", args });
  return [rows[0][0] === 2, `3 - 1 gave ${rows[0][0]}`];
});
