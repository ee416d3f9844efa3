// Expected: if two replicas each insert a row with no id, the server keeps both, or a push throws.
// With --control, the rows have keys of their own.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app", { accept_pushes: true });
  await org.must("app", "CREATE TABLE carts (id INTEGER PRIMARY KEY, owner)");
  const replicas = [];
  for (const [at, owner] of ["ann", "bob"].entries()) {
    const db = await connect({ path: `${work}/${owner}`, url: org.url("app"), authToken: org.jwt });
    await db.exec(`INSERT INTO carts VALUES (${CONTROL ? at : "NULL"}, '${owner}')`);
    replicas.push(db);
  }
  try {
    for (const db of replicas) await db.push();
  } catch {
    return [true, "a push was refused"];
  }
  const owners = (await org.sql("app", "SELECT owner FROM carts ORDER BY 1")).rows.join();
  return [owners === "ann,bob", `both pushes succeeded, and the server has [${owners}]`];
});
