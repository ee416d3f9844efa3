// Expected: a push arrives though a trigger computes a column from itself, if twice gives the same.
// With --control, there is no trigger.
import { connect } from "@tursodatabase/sync";
import { CONTROL, repro, up, work } from "./lib/cluster.mjs";
await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE users (id INTEGER PRIMARY KEY, email)");
  const tidy = "UPDATE users SET email = lower(NEW.email) WHERE id = NEW.id";
  if (!CONTROL)
    await org.must("app", `CREATE TRIGGER tidy AFTER INSERT ON users BEGIN ${tidy}; END`);
  const db = await connect({ path: `${work}/local.db`, url: org.url("app"), authToken: org.jwt });
  await db.exec("INSERT INTO users VALUES (1, 'Ann@X')");
  const error = await db.push().then(
    () => "",
    (e) => e.message,
  );
  return [!error, `the push got ${error || "no error"}`];
});
