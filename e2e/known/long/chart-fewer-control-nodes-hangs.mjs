// Promise: a change of a setting replaces the pods that it concerns, removed nodes are drained, and `helm rollback` mends an upgrade.
// Trigger: one upgrade moves the central store to PostgreSQL with two control nodes, and `helm rollback` takes it back.
// With --control that upgrade keeps one control node. It needs PostgreSQL; see lib/kubernetes.mjs for the rest.
import { CONTROL, repro } from "../lib/cluster.mjs";
import { admin, helm, install, lastLine, postgres } from "./lib/kubernetes.mjs";

await repro(async () => {
  await install();
  const store = await postgres(5432);
  const upgraded = await helm(
    "upgrade",
    { control: { count: CONTROL ? 1 : 2 }, fleet: { catalog_url: store.url } },
    "--timeout",
    "90s",
  );
  if (upgraded.status) throw new Error(upgraded.text);

  let back;
  for (const timeout of ["70s", "40s"]) {
    back = await helm("rollback", null, "1", "--timeout", timeout);
    console.log(
      `helm rollback: exit status ${back.status}; the job last said "${lastLine("db-finish")}"`,
    );
    if (!back.status) break;
  }
  const controls = (await admin("GET", "/status")).json.nodes
    .filter((it) => it.roles.includes("control"))
    .map((it) => `${it.name} is ${it.state}`);
  return [
    back.status === 0,
    `the rollback ${back.status ? "never ends" : "ended"}; ${controls.join(", ")}`,
  ];
});
