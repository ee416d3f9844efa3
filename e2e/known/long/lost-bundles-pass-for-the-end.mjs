// Promise: a restore "gives all that was confirmed before `backed_up_as_of`, or refuses and says what is missing".
// Trigger: the bucket loses every bundle of one host, and the fleet is lost. With --control, it loses none.
import { spawn, spawnSync } from "node:child_process";
import { mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { CONTROL, repro, sleep, up, work } from "../lib/cluster.mjs";
import { backedUp } from "../lib/lost-fleet.mjs";

const BUCKET = join(work, "s3", "bucket");

function startBucket() {
  mkdirSync(BUCKET, { recursive: true });
  const address = `127.0.0.1:${Number(process.env.PORT ?? 9600) + 90}`;
  const [user, password] = ["flotilla", "flotilla-secret"];
  const minio = spawn("minio", ["server", "--address", address, join(work, "s3")], {
    stdio: "ignore",
    env: {
      PATH: process.env.PATH,
      HOME: work,
      MINIO_ROOT_USER: user,
      MINIO_ROOT_PASSWORD: password,
      MINIO_BROWSER: "off",
      MINIO_UPDATE: "off",
    },
  });
  process.on("exit", () => minio.kill("SIGKILL"));
  const endpoint = `http://${address}`;
  return { bucket: "bucket", endpoint, access_key_id: user, secret_access_key: password };
}

await repro(async () => {
  const s3 = startBucket();
  const old = up();
  const killAll = () => Promise.all(old.nodes.map((node) => old.kill(node)));
  await killAll();
  const file = join(old.dir, "fleet.json");
  const fleet = JSON.parse(readFileSync(file));
  writeFileSync(file, JSON.stringify({ ...fleet, backup: { s3 } }));
  old.nodes.forEach((node) => old.restart(node));
  await old.clean();

  const org = await old.account("acme");
  const names = Array.from({ length: 24 }, (_, i) => `db-${i}`);
  for (const [i, name] of names.entries()) {
    await org.create(name, {}, old.edges[i % old.edges.length]);
    await org.must(name, "CREATE TABLE IF NOT EXISTS t (x)");
  }
  await backedUp(old);
  let isOver = false;
  const confirmed = [];
  const writers = names.map(async (name) => {
    for (let x = 1; !isOver; x++, await sleep(500)) {
      const { rows } = await org.sql(name, `INSERT INTO t VALUES (${x})`);
      if (rows) confirmed.push({ name, x, time: Date.now() });
    }
  });
  await sleep(35_000);
  const claimed = Date.parse((await old.admin("GET", "/status")).json.backed_up_as_of);
  isOver = true;
  await killAll();
  await Promise.all(writers);

  // MinIO keeps each object in a folder of its name, which here is WRITER-NUMBER.
  const folder = join(BUCKET, fleet.id, "bundles");
  const bundles = readdirSync(folder);
  const lost = CONTROL ? [] : bundles.filter((it) => it.startsWith(bundles[0].split("-")[0]));
  for (const name of lost) rmSync(join(folder, name), { recursive: true });

  rmSync(join(old.dir, "nodes"), { recursive: true });
  const restored = join(work, "restored");
  try {
    up(["--restore", old.dir], restored);
  } catch {
    spawnSync("bin/flotilla", ["down", "--dir", restored]);
    return [!CONTROL, "the restore refused"];
  }
  let missing = 0;
  for (const name of names) {
    const last = Number((await org.must(name, "SELECT max(x) FROM t"))[0][0]);
    missing += confirmed.filter(
      (it) => it.name === name && it.x > last && it.time < claimed,
    ).length;
  }
  return [
    missing === 0,
    `${lost.length} objects were lost, and the restore lacks ${missing} writes from before backed_up_as_of`,
  ];
});
