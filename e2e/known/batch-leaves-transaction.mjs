// Promise: an acknowledged write commits. Trigger: before it, a step fails in a batch of
// @tursodatabase/serverless that has the app's own BEGIN. In the control, the client adds the BEGIN.
import { rejects } from "node:assert/strict";
import { connect } from "@tursodatabase/serverless";
import { CONTROL, repro, up } from "./lib/cluster.mjs";

const FAILS = "INSERT INTO t VALUES (1), (1)";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE t (x UNIQUE)");
  const db = connect({ url: org.url("app").slice(0, -1), authToken: org.jwt });
  await rejects(
    CONTROL ? db.batch([FAILS], "write") : db.batch(["BEGIN", FAILS, "COMMIT"]),
    /UNIQUE/,
  );
  await db.exec("INSERT INTO t VALUES (2)");
  await db.close();
  const [[rows]] = await org.must("app", "SELECT count(*) FROM t");
  return [rows === "1", `1 row was acknowledged, and the server has ${rows}`];
});
