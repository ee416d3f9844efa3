// Promise: every change is made with `helm upgrade`, and the runbook ends a central outage by giving the control nodes another store.
// Trigger: PostgreSQL is lost. An upgrade that adds a control node fails, as it may. The next upgrade only names a new, empty store.
// With --control the upgrade that fails is left out. It needs PostgreSQL; see lib/kubernetes.mjs for the rest.
import { CONTROL, repro, until } from "../lib/cluster.mjs";
import { account, helm, kubernetes, lastLine, postgres } from "./lib/kubernetes.mjs";

await repro(async () => {
  await kubernetes();
  const [first, second] = [await postgres(5432), await postgres(5433)];
  const installed = await helm(
    "install",
    { fleet: { catalog_url: first.url } },
    "--timeout",
    "90s",
  );
  if (installed.status) throw new Error(installed.text);
  const org = await account("acme");
  if (!(await org.create("before")).ok) throw new Error("cannot create");

  first.stop();
  let n = 0;
  if (!(await until(30, async () => (await org.create(`during-${n++}`)).status === 503)))
    throw new Error("no outage");
  if (!CONTROL) {
    const more = await helm(
      "upgrade",
      { fleet: { catalog_url: first.url }, control: { count: 2 } },
      "--timeout",
      "40s",
    );
    console.log(
      `a second control node: exit status ${more.status}; the job last said "${lastLine("db-prepare")}"`,
    );
  }

  let mended;
  for (let i = 0; i < 2 && mended?.status !== 0; i++) {
    mended = await helm("upgrade", { fleet: { catalog_url: second.url } }, "--timeout", "70s");
    console.log(
      `the new store: exit status ${mended.status}${mended.status ? `; the job last said "${lastLine("db-prepare")}"` : ""}`,
    );
  }
  let made;
  await until(20, async () => (made = await org.create(`after-${n++}`)).ok);
  return [made.ok, `after the upgrade to a sound store, a create gets ${made.status}`];
});
