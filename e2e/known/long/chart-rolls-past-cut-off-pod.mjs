// Promise: a pod is replaced only once its node may restart, so every shard keeps a majority, and an update whose first pod fails leaves the rest as they are.
// Trigger: during a `helm upgrade`, the new pod of the first host cannot talk to the other nodes on port 7100. Clients and probes still reach it.
// Helm times out, and the command is repeated, as the manual says. With --control nothing is cut. It needs iptables; see lib/kubernetes.mjs for the rest.
import { execFileSync } from "node:child_process";
import { CONTROL, repro, sleep } from "../lib/cluster.mjs";
import { account, helm, hooks, install, logOf, runOf, served } from "./lib/kubernetes.mjs";

await repro(async () => {
  await install();
  const org = await account("acme");
  if (!(await org.create("shop")).ok || !(await org.sql("shop", "CREATE TABLE t (n)")).rows)
    throw new Error("cannot create");

  let cut = null;
  hooks.onStart = async (pod, net) => {
    if (pod.metadata.labels["flotilla-node"]) await sleep(6000); // Pulling an image and attaching volumes take some seconds.
    if (
      CONTROL ||
      pod.metadata.labels["app.kubernetes.io/component"] !== "host" ||
      (cut ??= pod.metadata.name) !== pod.metadata.name
    )
      return;
    for (const chain of ["INPUT", "OUTPUT"])
      execFileSync("ip", [
        "netns",
        "exec",
        net,
        "iptables",
        "-A",
        chain,
        "-p",
        "tcp",
        "--dport",
        "7100",
        "-j",
        "DROP",
      ]);
  };
  const old = ["db-a-0-0", "db-b-0-0", "db-c-0-0"].map(runOf);

  // Writes go only to the ready pods that are not cut off.
  let done = false,
    lastWrite = Date.now(),
    longestGap = 0,
    failed = 0;
  const writer = (async () => {
    for (; !done; await sleep(50)) {
      const sound = served().filter((it) => it.pod.metadata.name !== cut);
      if (
        sound.length &&
        (await org.sql("shop", "INSERT INTO t VALUES (1)", sound[0].ip, { timeoutMs: 2000 })).rows
      )
        lastWrite = Date.now();
      else failed++;
      longestGap = Math.max(longestGap, Date.now() - lastWrite);
    }
  })();
  let upgraded;
  for (const timeout of ["70s", "100s"]) {
    upgraded = await helm("upgrade", { podAnnotations: { changed: "yes" } }, "--timeout", timeout);
    console.log(
      `helm exited with ${upgraded.status}, and its job said: ${logOf("db-finish").trim().replaceAll("\n", "; ")}`,
    );
    if (!upgraded.status) break;
  }
  done = true;
  await writer;

  const others = old.filter((it) => it.stopping && it.pod.metadata.name !== cut).length;
  return [
    longestGap < 4000 && (!CONTROL || upgraded.status === 0),
    `helm exited with ${upgraded.status}; ${cut ? `${others} other hosts were stopped while ${cut} was cut off; ` : ""}${failed} writes failed, and the longest time with none was ${longestGap} ms`,
  ];
});
