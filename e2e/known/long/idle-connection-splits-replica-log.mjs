// Expected: two connections to one libSQL replica's file can write in turn after one has idled for
// 300 generations. With --control, it idles for 200.
import Database from "libsql";
import { CONTROL, repro, up, work } from "../lib/cluster.mjs";

await repro(async () => {
  const org = await up(["--sites", 1]).account("acme");
  await org.create("app");
  await org.must("app", "CREATE TABLE large (id INTEGER PRIMARY KEY, body)");
  await org.must("app", "CREATE TABLE orders (n)");
  const options = { syncUrl: org.url("app"), authToken: org.jwt };
  const [busy, idle] = [1, 2].map(() => new Database(`${work}/local.db`, options));
  busy.exec("INSERT INTO orders VALUES (0)");
  idle.sync();
  // Each of these has over 1,000 frames, and so ends a generation.
  for (let n = 0; n < (CONTROL ? 200 : 300); n++) {
    busy.exec(`REPLACE INTO large VALUES (1, printf('%.4200000c', char(${65 + (n % 26)})))`);
  }
  busy.exec("DELETE FROM large");
  await org.must("app", "VACUUM");
  busy.sync();
  let errors = 0;
  for (let n = 0; n < 200; n++) {
    try {
      (n % 2 ? busy : idle).exec("INSERT INTO orders VALUES (1)");
    } catch {
      errors++;
    }
  }
  const [[kept]] = await org.must("app", "SELECT sum(n) FROM orders");
  return [!errors, `${errors} of 200 writes threw, and the server has ${kept}`];
});
