// Promise: a lost leader's databases answer within 2 s (guarantees.md), and one database's flood takes only its share of a node (platforms.md).
// Trigger: one organization overloads the fleet, and thousands of its writes wait at one database when that shard's leader is lost.
// Another organization's database in that shard then takes no write for many seconds after the new leader is elected.
// With --control the fleet is as overloaded and loses the same leader, but those clients read other databases. The script allows 6 s.
// It keeps itself and its cluster to three cores, which is one for each host. It needs 20,000 open files, and takes about a minute. SIGNAL=SIGKILL kills the leader, where the default pauses it.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { CONTROL, isAlive, repro, sleep, until, up } from "../lib/cluster.mjs";

const WRITERS = 6000,
  READERS = 4000,
  OTHERS = 30,
  ALLOWED_SECONDS = 6;
const WORK =
  "(WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 3000) SELECT count(*) FROM c)"; // About a millisecond.
let isOn = true;

/** One connection that sends the request again after each answer, and rests for half a second after a refusal. */
function client(edge, jwt, name, sql) {
  const body = JSON.stringify({
    requests: [{ type: "execute", stmt: { sql } }, { type: "close" }],
  });
  const request = `POST /db/busy/${name}/v2/pipeline HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer ${jwt}\r\nContent-Length: ${body.length}\r\n\r\n${body}`;
  const socket = connect(new URL(edge.url).port, "127.0.0.1").on("error", () => {});
  const send = () => (isOn ? socket.write(request) : socket.destroy());
  socket.on("connect", send).on("data", (bytes) => {
    const head = bytes.latin1Slice(0, 12);
    if (head === "HTTP/1.1 200") send();
    else if (head.startsWith("HTTP/1.1")) setTimeout(send, 500);
  });
}

await repro(async () => {
  const cores = /Cpus_allowed_list:\s*(\S+)/
    .exec(readFileSync("/proc/self/status", "utf8"))[1]
    .split(",")
    .flatMap((part) => {
      const [first, last = first] = part.split("-").map(Number);
      return Array.from({ length: last - first + 1 }, (_, i) => first + i);
    });
  execFileSync("taskset", ["-a", "-cp", cores.slice(0, 3).join(), String(process.pid)]);
  const c = up();
  await c.clean();
  const busy = await c.account("busy"),
    quiet = await c.account("quiet");
  const make = async (account, name, edge) => {
    await account.create(name, {}, edge);
    await account.sql(name, "CREATE TABLE t (x)");
    return account.place(name);
  };
  const { shard, leader } = await make(busy, "hot");
  for (let i = 0; i < OTHERS; i++) await make(busy, `o${i}`, c.edges[i % 3]);
  await make(quiet, "same");
  await c.admin("POST", "/organizations/quiet/databases/same/move", { shard });
  if (!(await until(30, async () => (await quiet.place("same")).shard === shard)))
    throw new Error("the move did not end");
  let beside; // In another shard of the same leader, to compare with.
  for (let i = 0; !beside && i < 100; i++) {
    const at = await make(quiet, `x${i}`);
    if (at.shard !== shard && at.leader === leader) beside = `x${i}`;
  }
  const victim = c.node(leader),
    edges = c.edges.filter((edge) => edge.site !== victim.site);

  for (let i = 0; i < WRITERS + READERS; i++) {
    if (i < WRITERS && !CONTROL)
      client(edges[i % 2], busy.jwt, "hot", `INSERT INTO t VALUES (${WORK})`);
    else client(edges[i % 2], busy.jwt, `o${(i >> 1) % OTHERS}`, `SELECT ${WORK}`);
    if (i % 100 === 0) await sleep(40);
  }
  await sleep(6000);

  /** The longest wait of five writes a second to each of the quiet organization's databases. A failed write counts as 99 s. */
  const watch = async (seconds) => {
    const longest = { same: 0, [beside]: 0 },
      sent = [];
    for (let i = 0; i < 5 * seconds; i++, await sleep(200))
      for (const name of ["same", beside]) {
        const began = performance.now();
        sent.push(
          quiet.sql(name, "INSERT INTO t VALUES (1)", edges[i % 2]).then((got) => {
            longest[name] = Math.max(
              longest[name],
              got.rows ? (performance.now() - began) / 1000 : 99,
            );
          }),
        );
      }
    await Promise.all(sent);
    return [longest.same, longest[beside]];
  };
  const [before] = await watch(3);
  if (before > ALLOWED_SECONDS / 2 || (await busy.place("hot")).leader !== leader)
    throw new Error(`too busy a machine: a write took ${before.toFixed(1)} s before the fault`);
  if (isAlive(victim.pid)) process.kill(victim.pid, process.env.SIGNAL ?? "SIGSTOP");
  const [same, other] = await watch(8);
  isOn = false;
  return [
    same <= ALLOWED_SECONDS,
    `the quiet organization's writes waited up to ${before.toFixed(1)} s before the leader's loss, and after it ${same.toFixed(1)} s in the flooded database's shard and ${other.toFixed(1)} s in another shard of that leader`,
  ];
});
