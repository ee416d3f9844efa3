import { it } from "node:test";
import { beside, servedAgain, setBudget, SMALL_MIB, startCluster } from "./floods/cluster.js";
import { Links } from "./support/links.js";
import { sleep, times } from "./support/wait.js";

const CLIENTS = 600;
const PHOTOS = `CREATE TABLE photos AS
  WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 20) SELECT randomblob(100000) FROM n`;

for (const guard of ["on", "watch"] as const) {
  it(`large answers that wait for slow links, with the guard set to ${guard}`, async () => {
    const cluster = await startCluster(guard, 3);
    cluster.withRole("host").forEach((node) => {
      setBudget(node, SMALL_MIB);
    });
    // Each client loop has links of its own.
    cluster
      .withRole("edge")
      .forEach(({ entry }) =>
        entry.command.splice(entry.command.indexOf("-cp"), 0, "-Dflotilla.fronts=7"),
      );
    const links = await Links.between(cluster);
    const heavy = await cluster.newDatabase(PHOTOS);
    const leader = await cluster.leaderOf(heavy);
    const home = cluster.edgeAt(leader);
    const neighbour = await cluster.newDatabase("CREATE TABLE t (v)", home);
    const far = (client: number) => home + 1 + (client % 2);
    for (let round = 0; round < 3; round++) {
      await times(CLIENTS, (client) => heavy.probe(far(client)));
    }
    for (const edge of cluster.withRole("edge").filter((node) => node !== leader)) {
      links.narrow(leader, edge, 2 << 20);
    }

    const over = AbortSignal.timeout(12_000);
    const read = async (client: number) => {
      while (!over.aborted) {
        await heavy.probe(far(client), "SELECT * FROM photos");
        await sleep(200);
      }
    };
    over.addEventListener("abort", () => {
      links.mend();
    });
    await beside([neighbour], () => times(CLIENTS, read), home);
    await servedAgain(heavy, far(0));
  });
}
