// Promise: a site that is taken out of the values is drained and its pod deleted, and a change replaces the pods that it concerns.
// Trigger: a fourth site is added in a cluster of three machines, so its pod stays pending and Helm times out. The operator takes the site out again.
// With --control there is a fourth machine, so the first upgrade succeeds. See lib/kubernetes.mjs for what it needs.
import { CONTROL, repro } from "../lib/cluster.mjs";
import { addMachine, admin, helm, install, lastLine, pods } from "./lib/kubernetes.mjs";

// Helm would reuse the last values in place of empty ones.
const three = { separateSites: true };

await repro(async () => {
  await install(three);
  if (CONTROL) await addMachine("machine4");
  const added = await helm(
    "upgrade",
    { ...three, sites: { d: { hosts: 1, region: "main" } } },
    "--timeout",
    CONTROL ? "90s" : "20s",
  );
  console.log(
    `adding the site d: exit status ${added.status}; the job last said "${lastLine("db-finish")}"`,
  );
  if (CONTROL && added.status) throw new Error(added.text);

  // The earlier values again. If Helm times out, the manual says to repeat the command.
  let undone;
  for (const timeout of ["90s", "40s"]) {
    undone = await helm("upgrade", three, "--timeout", timeout);
    console.log(
      `without it again: exit status ${undone.status}; the job last said "${lastLine("db-finish")}"`,
    );
    if (!undone.status) break;
  }
  const left = (await pods())
    .filter((it) => it.metadata.labels["flotilla-site"] === "d")
    .map((it) => `${it.metadata.name} (${it.status.phase})`);
  const state =
    (await admin("GET", "/status")).json.nodes.find((it) => it.name === "d-0")?.state ??
    "forgotten";
  return [
    undone.status === 0 && !left.length,
    `the upgrade ${undone.status ? "never ends" : "ended"}; d-0 is ${state}, and its pods are: ${left.join() || "none"}`,
  ];
});
