// Expected: @libsql/hrana-client gets the true last rowid through a protobuf cursor.
// With --control, it uses no cursor.
import { openHttp, openWs } from "@libsql/hrana-client";
import { CONTROL, repro, up } from "./lib/cluster.mjs";

await repro(async () => {
  const app = await up(["--sites", 1]).account("app");
  await app.create("db");
  await app.sql("db", "CREATE TABLE t(id INTEGER PRIMARY KEY)");
  const told = [];
  for (const open of [
    () => openHttp(app.url("db"), app.jwt, undefined, undefined, 3),
    () => openWs(app.url("db").replace("http", "ws"), app.jwt, 3),
  ]) {
    const client = open();
    await client.getVersion();
    const batch = client.openStream().batch(!CONTROL);
    const result = batch.step().run("INSERT INTO t DEFAULT VALUES");
    await batch.execute();
    told.push((await result).lastInsertRowid);
    client.close();
  }
  const stored = (await app.sql("db", "SELECT id FROM t")).rows.join();
  return [
    told.join() === stored,
    `the rows got the ids ${stored}, and lastInsertRowid gave ${told}`,
  ];
});
