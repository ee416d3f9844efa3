// Promise: the audit list has every management call but a GET.
// Trigger: the edge that took a delete loses its disk. Forgetting it has the same effect.
import { rmSync } from "node:fs";
import { CONTROL, repro, sleep, until, up } from "./lib/cluster.mjs";
await repro(async () => {
  const c = up();
  const org = await c.account("acme");
  await org.create("shop");
  await org.manage("DELETE", "/databases/shop");
  await sleep(1000);
  const audit = async () => {
    const list = await until(60, async () => {
      const { json } = await c.admin("GET", "/audit?database=shop");
      return json?.unreachable?.length === 0 && json;
    });
    return list.entries.map((entry) => entry.method).join();
  };
  const before = await audit();
  const edge = c.withRole("edge").find((node) => node.site === c.edges[0].site);
  await c.kill(edge);
  if (!CONTROL) rmSync(edge.data_dir, { recursive: true });
  c.restart(edge);
  const after = await audit();
  return [after === before, `the calls on shop were [${before}], and are now [${after}]`];
});
