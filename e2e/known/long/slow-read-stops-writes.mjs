// Promise: "Readers and the writer never block each other" (docs/use/sql.md).
// Trigger: while 20 clients send short writes, another sends a report of a few seconds as a read-only `batch(..., 'read')` of
// @tursodatabase/serverless. If it arrives at the same moment as a write, it is given the write lock, and keeps it to its end.
// With --control, the same report is sent as one SELECT.
import net from "node:net";
import { CONTROL, repro, sleep, up } from "../lib/cluster.mjs";

// A node has client loops only if it has several cores.
process.env.FLOTILLA_JAVA_OPTS = "-XX:ActiveProcessorCount=8";
const REPORT =
  "WITH RECURSIVE c (x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c LIMIT 25000000) SELECT count(*) FROM c";
const { connect } = await import("@tursodatabase/serverless");

await repro(async () => {
  const cluster = up();
  await cluster.clean();
  const org = await cluster.account("app");
  await org.create("db");
  await org.sql("db", "CREATE TABLE t (n)");
  await org.sql("db", "INSERT INTO t VALUES (0)");

  let going = true,
    lastWrite = Date.now(),
    longestGap = 0;
  const body = JSON.stringify({
    requests: [{ type: "execute", stmt: { sql: "UPDATE t SET n = n + 1" } }, { type: "close" }],
  });
  const write = `POST /db/app/db/v3/pipeline HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: Bearer ${org.jwt}\r\ncontent-length: ${body.length}\r\n\r\n${body}`;
  for (let i = 0; i < 20; i++) {
    const socket = net.connect(new URL(cluster.edges[i % 3].url).port, "127.0.0.1", () =>
      socket.write(write),
    );
    socket
      .on("error", () => {})
      .on("data", () => {
        longestGap = Math.max(longestGap, Date.now() - lastWrite);
        lastWrite = Date.now();
        if (going) socket.write(write);
        else socket.end();
      });
  }
  await sleep(3000);

  const db = connect({ url: org.url("db").slice(0, -1), authToken: org.jwt });
  const blocking = [];
  let reports = 0,
    worstGap = 0;
  for (
    const end = Date.now() + (CONTROL ? 60000 : 170000);
    Date.now() < end && blocking.length < 2;
    reports++
  ) {
    const start = Date.now();
    longestGap = 0;
    await (CONTROL ? org.sql("db", REPORT) : db.batch([REPORT], "read"));
    const ms = Date.now() - start;
    await sleep(200);
    worstGap = Math.max(worstGap, longestGap);
    if (longestGap > 0.9 * ms)
      blocking.push(`no write for ${longestGap} ms beside a report of ${ms} ms`);
  }
  going = false;
  return [
    !blocking.length,
    `${blocking.length} of ${reports} reports stopped all writes (${blocking.join("; ") || `the longest gap was ${worstGap} ms`})`,
  ];
});
