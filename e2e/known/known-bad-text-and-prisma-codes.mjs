// Expected: text is read as it was stored, and a broken constraint has the number that Prisma makes P2002 of.
import { createClient } from "@libsql/client/http";
import { repro, up } from "./lib/cluster.mjs";
await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE t (x UNIQUE)");
  await org.must("app", "INSERT INTO t VALUES (CAST(x'61ff' AS TEXT))");
  const client = createClient({ url: org.url("app"), authToken: org.jwt });
  const { x } = (await client.execute("SELECT x FROM t")).rows[0];
  const { rawCode } = await client.execute("INSERT INTO t SELECT x FROM t").catch((error) => error);
  const read = Buffer.from(x).toString("hex");
  return [read === "61ff" && rawCode === 2067, `61ff is read as ${read}; rawCode is ${rawCode}`];
});
