// Starts a fleet of three nodes from each of two checkouts, and runs features.mjs on them.
// Usage: node e2e/measure/two-builds.mjs OLD-CHECKOUT NEW-CHECKOUT FIRST-PORT [tls]
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const [oldCheckout, newCheckout, firstPort, way] = process.argv.slice(2);
const tls = way === "tls";
const root = mkdtempSync(join(tmpdir(), "flotilla-builds-"));
const authorities = join(root, "authorities.crt");
const running = [];

/** Gives an edge's URL and the admin token. */
async function startFleet(checkout, port) {
  const launcher = join(checkout, "bin/flotilla");
  const dir = join(root, String(port));
  const nodes = ["a", "b", "c"].map((name, i) => ({
    name,
    site: name,
    region: "here",
    roles: ["edge", "routing", "host", ...(i === 0 ? ["control"] : [])],
    host: "127.0.0.1",
    http_port: port + 3 * i,
    port: port + 3 * i + 1,
    metrics_port: port + 3 * i + 2,
  }));
  writeFileSync(`${dir}.json`, JSON.stringify({ node_tls: tls, edge_tls: tls, nodes }));
  execFileSync(launcher, ["fleet", "init", `${dir}.json`, "--dir", dir]);
  appendFileSync(authorities, tls ? readFileSync(join(dir, "ca.crt")) : "");
  for (const { name } of nodes) {
    const fleet = join(dir, "nodes", name, "fleet.json");
    const options = ["--fleet", fleet, "--name", name, "--dir", `${dir}-${name}`];
    running.push(spawn(launcher, ["node", ...options], { stdio: "ignore" }));
  }
  const env = { ...process.env, ...(tls && { SSL_CERT_FILE: authorities }) };
  while (spawnSync(launcher, ["status", "--dir", dir], { env }).status !== 0) {
    await sleep(1000);
    if (running.some((node) => node.exitCode !== null)) throw new Error("A node has ended.");
  }
  const { secrets } = JSON.parse(readFileSync(join(dir, "fleet.json")));
  return [`${tls ? "https" : "http"}://127.0.0.1:${port}`, secrets.admin_token];
}

try {
  const fleets = [
    ...(await startFleet(oldCheckout, Number(firstPort))),
    ...(await startFleet(newCheckout, Number(firstPort) + 10)),
  ];
  execFileSync(process.execPath, [join(import.meta.dirname, "features.mjs"), ...fleets], {
    stdio: "inherit",
    env: { ...process.env, NODE_EXTRA_CA_CERTS: authorities },
  });
} finally {
  await Promise.all(running.map((node) => node.kill("SIGKILL") && once(node, "exit")));
  rmSync(root, { recursive: true });
}
