// Expected: a broken constraint has the number that Prisma makes P2002 of.
import { createClient } from "@libsql/client/http";
import { repro, up } from "./lib/cluster.mjs";
await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE t (x UNIQUE)");
  await org.must("app", "INSERT INTO t VALUES (1)");
  const client = createClient({ url: org.url("app"), authToken: org.jwt });
  const { rawCode } = await client.execute("INSERT INTO t SELECT x FROM t").catch((error) => error);
  return [rawCode === 2067, `rawCode is ${rawCode}`];
});
