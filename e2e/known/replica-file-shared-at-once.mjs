// Expected: two connections that write through one libSQL replica's file at once get no errors.
// With --control, each has a file of its own.
import Database from "libsql";
import { once } from "node:events";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

const WRITES = 300;

if (isMainThread) {
  const { CONTROL, repro, up, work } = await import("./lib/cluster.mjs");
  await repro(async () => {
    const org = await up(["--sites", 1]).account("acme");
    await org.create("app");
    await org.must("app", "CREATE TABLE orders (n)");
    const options = { syncUrl: org.url("app"), authToken: org.jwt };
    const writers = [];
    for (const file of ["first", CONTROL ? "second" : "first"]) {
      const data = { path: `${work}/${file}.db`, options };
      writers.push(new Worker(new URL(import.meta.url), { workerData: data }));
      await once(writers.at(-1), "message");
    }
    for (const writer of writers) writer.postMessage("go");
    const [[first], [second]] = await Promise.all(writers.map((it) => once(it, "message")));
    const [[kept]] = await org.must("app", "SELECT count(*) FROM orders");
    const errors = first + second;
    return [!errors, `${errors} of ${2 * WRITES} writes threw, and the server has ${kept}`];
  });
} else {
  const db = new Database(workerData.path, workerData.options);
  parentPort.postMessage("open");
  await once(parentPort, "message");
  let errors = 0;
  for (let n = 0; n < WRITES; n++) {
    try {
      db.exec(`INSERT INTO orders VALUES (${n})`);
    } catch {
      errors++;
    }
  }
  parentPort.postMessage(errors);
}
