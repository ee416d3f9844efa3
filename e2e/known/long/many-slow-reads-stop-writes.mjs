// Promise: "Readers and the writer never block each other" (docs/use/sql.md), and "Short requests go first".
// Trigger: 400 clients send short writes, which a worker runs as a batch. Then 45 slow single SELECTs arrive at once, and take all the
// workers that the database may have. The batch waits for a worker with the write lock held, so no write runs until a SELECT
// has ended. With --control, there are only 20 SELECTs.
import net from "node:net";
import { CONTROL, repro, sleep, up } from "../lib/cluster.mjs";

// A node has client loops only if it has several cores.
process.env.FLOTILLA_JAVA_OPTS = "-XX:ActiveProcessorCount=8";
const REPORT =
  "WITH RECURSIVE c (x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c LIMIT 1500000) SELECT count(*) FROM c";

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
  const encode = (sql) => {
    const body = JSON.stringify({
      requests: [{ type: "execute", stmt: { sql } }, { type: "close" }],
    });
    return `POST /db/app/db/v3/pipeline HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: Bearer ${org.jwt}\r\ncontent-length: ${body.length}\r\n\r\n${body}`;
  };
  const dial = (i) =>
    net
      .connect({ port: new URL(cluster.edges[i % 3].url).port, host: "127.0.0.1", noDelay: true })
      .on("error", () => {});
  const write = encode("UPDATE t SET n = n + 1"),
    report = encode(REPORT);
  const readers = Array.from({ length: CONTROL ? 20 : 45 }, (_, i) => dial(i));
  await Promise.all(
    readers.map(
      (socket) =>
        new Promise((done) => {
          socket.once("data", done).write(encode("SELECT 1"));
        }),
    ),
  );
  for (let i = 0; i < 400; i++) {
    const socket = dial(i);
    socket.write(write);
    socket.on("data", () => {
      longestGap = Math.max(longestGap, Date.now() - lastWrite);
      lastWrite = Date.now();
      if (going) socket.write(write);
      else socket.end();
    });
  }
  await sleep(3000);

  const stalls = [];
  let bursts = 0,
    worstGap = 0;
  for (
    const end = Date.now() + (CONTROL ? 45000 : 170000);
    Date.now() < end && stalls.length < 2;
    bursts++
  ) {
    const start = Date.now();
    longestGap = 0;
    const times = await Promise.all(
      readers.map(
        (socket) =>
          new Promise((done) => {
            socket.once("data", () => done(Date.now() - start)).write(report);
          }),
      ),
    );
    await sleep(500);
    worstGap = Math.max(worstGap, longestGap);
    const first = Math.min(...times);
    if (longestGap > Math.max(1000, 0.6 * first))
      stalls.push(`no write for ${longestGap} ms, and the first SELECT ended after ${first} ms`);
  }
  going = false;
  return [
    !stalls.length,
    `${stalls.length} of ${bursts} bursts of SELECTs stopped all writes (${stalls.join("; ") || `the longest gap was ${worstGap} ms`})`,
  ];
});
