// Promise: "A running edge answers every call within 35 s" (docs/reference/guarantees.md), and "Every queue is bounded" (docs/internals/queries.md).
// Trigger: 5,000 clients that keep their streams read one database for a minute, and fill its host. The newest request is always served first,
// so some get no answer of any kind until the others stop. With --control, they close their streams. It needs three cores, and takes 90 s.
import { CONTROL, repro, sleep } from "../lib/cluster.mjs";
import { READ, client, crowd, smallFleet } from "./lib/crowds.mjs";

await repro(async () => {
  const { cluster, near, make, shareCores } = await smallFleet();
  const org = await cluster.account("org");
  const [name] = await make(org);
  shareCores();
  const reader = () => client(near, org, name, { keepsStream: !CONTROL });
  const first = await crowd(200, reader, READ),
    readers = await crowd(5000, reader, READ);
  first.start();
  await sleep(8000);
  readers.start();
  await sleep(60000);
  await Promise.all([first.stop(), readers.stop()]);
  const late = readers.tally.waits.filter((ms) => ms > 35000).length;
  return [late === 0, `${late} calls had no answer within 35 s. The readers got ${readers.tally}`];
});
