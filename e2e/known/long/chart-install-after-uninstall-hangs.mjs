// Promise: `helm uninstall` keeps the volumes and the Secrets, and a new install with the same name goes on from them.
// Trigger: an upgrade that removes a host times out during the drain, and the release is then uninstalled. Both sets of values are tried for the new install.
// With --control that upgrade is given the time to end. See lib/kubernetes.mjs for what it needs.
import { CONTROL, repro, sleep, until } from "../lib/cluster.mjs";
import { account, helm, install, lastLine, pods, served } from "./lib/kubernetes.mjs";

const four = { sites: { a: { hosts: 2 } } },
  three = { sites: { a: { hosts: 1 } } };
async function uninstall() {
  await helm("uninstall");
  await sleep(3000);
  await until(30, async () => (await pods()).every((it) => !it.metadata.deletionTimestamp));
}

await repro(async () => {
  await install(four, 4);
  const org = await account("acme");
  if (
    !(await org.create("shop")).ok ||
    !(await org.sql("shop", "CREATE TABLE t AS SELECT 42 AS n")).rows
  )
    throw new Error("cannot create");

  const fewer = await helm("upgrade", three, "--timeout", CONTROL ? "120s" : "6s");
  console.log(
    `removing a host: exit status ${fewer.status}; the first job last said "${lastLine("db-prepare")}"`,
  );
  if (CONTROL ? fewer.status : !fewer.status)
    throw new Error(`that upgrade did not go as planned: ${fewer.text}`);

  let again;
  for (const [name, values] of Object.entries({ three, four })) {
    await uninstall();
    again = await helm("install", values, "--timeout", "60s");
    console.log(
      `an install with ${name} hosts: exit status ${again.status}; the first job last said "${lastLine("db-prepare")}"`,
    );
    if (!again.status) break;
  }
  const read = await until(
    again.status ? 1 : 20,
    async () => (await org.sql("shop", "SELECT n FROM t")).rows,
  );
  return [
    read?.[0][0] === "42",
    `the database ${read ? "answers" : "cannot be reached"}; the ready hosts are: ${
      served()
        .map((it) => it.pod.metadata.name)
        .join() || "none"
    }`,
  ];
});
