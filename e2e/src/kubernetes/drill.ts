// What an operator does seldom. `bin/test drill` runs it, and the whole suite leaves it out.
import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { after, it } from "node:test";
import { startMinio } from "../support/minio.js";
import { Postgres } from "../support/postgres.js";
import { eventually } from "../support/wait.js";
import {
  CHART,
  create,
  createNamespace,
  createVolumes,
  FOLDER,
  helm,
  importImage,
  kubectl,
  report,
  secret,
} from "./cluster.js";
import { CheckedWrites, Service } from "./service.js";

const NODE = process.env.CLUSTER_DNS ?? "";
const IMAGE = process.env.FLOTILLA_IMAGE ?? "";
const ZONE = "topology.kubernetes.io/zone";

/** Lets pods reach a server that listens on the node's loopback. */
async function expose(port: number): Promise<string> {
  const server = createServer((outer) => {
    const inner = connect(port, "127.0.0.1");
    outer.on("error", () => inner.destroy()).pipe(inner);
    inner.on("error", () => outer.destroy()).pipe(outer);
    [outer, inner].forEach((it) => it.unref());
  });
  await once(server.listen(port, NODE).unref(), "listening");
  return `${NODE}:${port}`;
}

const bucket = await startMinio(9000);
const postgres = new Postgres(5432);
await postgres.create();
after(() => postgres.destroy());
const values = join(FOLDER, "values.json");
await writeFile(
  values,
  JSON.stringify({
    sites: { a: { zone: "here" }, b: { zone: "here" }, c: { zone: "here" } },
    separateSites: false,
    service: { clusterIP: "None" },
    host: { cpu: 1 },
    javaOptions: "-XX:TieredStopAtLevel=1",
    fleet: { backup: { s3: { ...bucket, endpoint: `http://${await expose(9000)}` } } },
  }),
);
const catalog = postgres.jdbcUrl.replace("127.0.0.1:5432", await expose(5432));

await importImage(process.env.FLOTILLA_EARLIER_IMAGE ?? IMAGE, "localhost/flotilla:earlier");
await importImage(IMAGE, "localhost/flotilla:later");
await createVolumes(16);
await createNamespace();
await kubectl("label", "node", "node1", `${ZONE}=here`);

const flotilla = (release: string, ...args: string[]) =>
  kubectl("exec", `deploy/${release}-admin`, "--", "flotilla", ...args);
const apply = (verb: string, release: string, settings: string) =>
  helm(verb, release, CHART, "-f", values, "--timeout=8m", "--set", settings);
const images = async () =>
  new Set(
    (
      await kubectl("get", "pods", "-l", "flotilla-node", "-o", "jsonpath={..containers[*].image}")
    ).split(" "),
  );

let writes: CheckedWrites | undefined;
after(() => writes?.stop());

it("a fleet changes its image, and comes back from its backup", async (test) => {
  try {
    await apply("install", "db", "image.tag=earlier");
    await eventually(() => flotilla("db", "org", "create", "acme"));
    const { manage, service } = await Service.of("db");
    const { jwt } = (await manage("groups/default/auth/tokens", {})) as { jwt: string };
    writes = new CheckedWrites(service, jwt);
    for (let i = 0; i < 12; i++) {
      await manage("databases", { name: `shop-${i}` });
      await writes.begin(`shop-${i}`);
    }

    for (const [tag, change] of [
      ["later", () => apply("upgrade", "db", "image.tag=later")],
      ["earlier", () => helm("rollback", "db", "--timeout=8m")],
    ] as const) {
      await change();
      assert.deepEqual(await images(), new Set([`localhost/flotilla:${tag}`]));
      test.diagnostic(`to the ${tag} image, the longest write took ${await writes.check()} ms`);
    }
    await writes.stop();
    const stoppedAt = Date.now();

    await flotilla("db", "backup", "restore", "shop-0", "again", "--org=acme");
    const count = (name: string) =>
      flotilla("db", "shell", name, "--org=acme", "SELECT count(*) FROM log");
    assert.equal(await count("again"), await count("shop-0"));
    await flotilla("db", "backup", "verify");
    await eventually(async () => {
      const status = JSON.parse(await flotilla("db", "status", "--json")) as Record<string, string>;
      assert.ok(Date.parse(status.backed_up_as_of ?? "") > stoppedAt);
    });

    const stringData = await secret("db-fleet");
    await create({ apiVersion: "v1", kind: "Secret", metadata: { name: "lost" }, stringData });
    await helm("uninstall", "db", "--wait");
    const restore = `image.tag=later,restoreFrom=lost,fleet.catalog_url=${catalog}`;
    await assert.rejects(apply("install", "db", restore));
    assert.match(await kubectl("logs", "job/db-prepare"), /this release's own fleet/);
    await helm("uninstall", "db");
    await kubectl("delete", "pvc,secrets", "-l", "app.kubernetes.io/instance=db");

    await apply("install", "db", restore);
    await writes.check((await Service.of("db")).service);
    await apply("upgrade", "db", restore);
    assert.match(await eventually(() => flotilla("db", "status")), /Nothing is stuck/);
    await helm("uninstall", "db", "--wait");
  } catch (error) {
    await report();
    throw error;
  }
});

it("the scheduler keeps each site in its zone, and off the others' machines", async () => {
  // These machines have no kubelet, so their pods are placed and never run.
  const capacity = { cpu: "16", memory: "64Gi", pods: "10" };
  for (const name of ["x-1", "y-1", "y-2"]) {
    const labels = { [ZONE]: name[0], "kubernetes.io/hostname": name };
    await create({
      apiVersion: "v1",
      kind: "Node",
      metadata: { name, labels },
      status: { capacity },
    });
  }
  await createVolumes(10);
  const settings = "sites.a.zone=x,sites.a.hosts=2,sites.b.zone=y,sites.c.zone=y";
  await helm(
    "install",
    "zoned",
    CHART,
    "--no-hooks",
    "--set",
    `${settings},tolerations[0].operator=Exists`,
  );

  await eventually(async () => {
    const pods = ["a-0", "a-1", "b-0", "c-0"].map((node) => `zoned-${node}-0`);
    assert.match(
      await kubectl("get", "pods", ...pods, "-o", "jsonpath={..nodeName}"),
      /^x-1 x-1 (y-1 y-2|y-2 y-1)$/,
    );
  });
});
