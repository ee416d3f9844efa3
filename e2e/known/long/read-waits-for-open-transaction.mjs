// Promise: "Readers and the writer never block each other" (docs/use/sql.md).
// Trigger: 100 clients send short writes while a client now and then keeps a write transaction open for 3 s. A read-only
// `batch(..., 'read')` of @tursodatabase/serverless is then put in the queue for the write lock, and waits for the whole
// transaction. With --control, there are no short writes.
import net from "node:net";
import { CONTROL, repro, sleep, up } from "../lib/cluster.mjs";
import { stream } from "../lib/streams-hrana.mjs";

// A node has client loops only if it has several cores.
process.env.FLOTILLA_JAVA_OPTS = "-XX:ActiveProcessorCount=8";
const OPEN_MS = 3000;
const { connect } = await import("@tursodatabase/serverless");

await repro(async () => {
  const cluster = up();
  await cluster.clean();
  const org = await cluster.account("app");
  await org.create("db");
  await org.sql("db", "CREATE TABLE t (n)");
  await org.sql("db", "INSERT INTO t VALUES (0)");

  let going = true,
    reads = 0,
    rounds = 0,
    error;
  const tasks = [],
    blocked = [],
    slowest = { batch: 0, select: 0 };
  const repeat = (step) =>
    tasks.push(
      (async () => {
        while (going) await step();
      })().catch((e) => {
        error = e;
      }),
    );
  const timed = async (kind, read) => {
    const start = Date.now();
    await read();
    const ms = Date.now() - start;
    if (rounds > 0) slowest[kind] = Math.max(slowest[kind], ms);
    if (rounds > 0 && kind === "batch" && ms > 0.9 * OPEN_MS) blocked.push(ms);
    reads++;
  };
  const body = JSON.stringify({
    requests: [{ type: "execute", stmt: { sql: "UPDATE t SET n = n + 1" } }, { type: "close" }],
  });
  const write = `POST /db/app/db/v3/pipeline HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: Bearer ${org.jwt}\r\ncontent-length: ${body.length}\r\n\r\n${body}`;
  for (let i = 0; i < (CONTROL ? 0 : 100); i++) {
    const socket = net.connect(new URL(cluster.edges[i % 3].url).port, "127.0.0.1", () =>
      socket.write(write),
    );
    socket.on("error", () => {}).on("data", () => (going ? socket.write(write) : socket.end()));
  }
  for (let i = 0; i < 6; i++) {
    const db = connect({
      url: org.url("db", cluster.edges[i % 3]).slice(0, -1),
      authToken: org.jwt,
    });
    repeat(() =>
      timed("batch", () => db.batch(["SELECT n FROM t", "SELECT count(*) FROM t"], "read")),
    );
  }
  // If this is slow too, the machine is.
  repeat(() => timed("select", () => org.sql("db", "SELECT n FROM t")));

  await sleep(3000);
  while (rounds < (CONTROL ? 15 : 50) && blocked.length < 2) {
    rounds++;
    const transaction = stream(org, "db");
    await transaction.run("BEGIN IMMEDIATE");
    await sleep(OPEN_MS);
    await transaction.finish("COMMIT");
    await sleep(300);
  }
  going = false;
  await Promise.all(tasks);
  if (error) throw error;
  if (slowest.select > OPEN_MS / 2)
    throw new Error(`even a single SELECT took ${slowest.select} ms`);
  return [
    !blocked.length,
    `beside ${rounds} transactions of ${OPEN_MS} ms, ${blocked.length} read-only batches waited for a whole one; of ${reads} reads the slowest batch took ${slowest.batch} ms, and the slowest single SELECT ${slowest.select} ms`,
  ];
});
