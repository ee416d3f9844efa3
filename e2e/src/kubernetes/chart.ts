import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { after, afterEach, it, type TestContext } from "node:test";
import { LAUNCHER } from "../support/cluster.js";
import { run } from "../support/command.js";
import { eventually, sleep } from "../support/wait.js";
import {
  CHART,
  create,
  createNamespace,
  createVolumes,
  helm,
  importImage,
  kubectl,
  NAMESPACE,
  report,
  secret,
} from "./cluster.js";
import { CheckedWrites, Service } from "./service.js";

const LONGEST_WAIT_MS = 2_000;
const DATABASES = 12;

interface Status {
  stuck: string[];
  nodes: { name: string; state: string }[];
  shards: { members: string[] }[];
}

await importImage(process.env.FLOTILLA_IMAGE ?? "");
await createVolumes(10);
await createNamespace();

const flotilla = (...args: string[]) =>
  kubectl("exec", "deploy/db-admin", "--", "flotilla", ...args);
const upgrade = (...values: string[]) =>
  helm(
    "upgrade",
    "db",
    CHART,
    "--reuse-values",
    "--timeout=8m",
    ...values.flatMap((it) => ["--set", it]),
  );
const podIds = async () =>
  (
    await kubectl("get", "pods", "-l", "flotilla-node", "-o", "jsonpath={.items[*].metadata.uid}")
  ).split(" ");
const evict = (pod: string) =>
  create(
    { apiVersion: "policy/v1", kind: "Eviction", metadata: { name: pod } },
    `--raw=/api/v1/namespaces/${NAMESPACE}/pods/${pod}/eviction`,
  );

let service: Service;
let writes: CheckedWrites | undefined;
let status: () => Promise<Status>;
let hasFailed = false;

/** The steps build on each other, so one that fails is the last. */
function step(name: string, act: () => Promise<void>): void {
  it(name, async (test: TestContext) => {
    assert.ok(!hasFailed, "an earlier step failed");
    hasFailed = true;
    await act();
    const longestMs = (await writes?.check()) ?? NaN;
    test.diagnostic(`the longest write took ${longestMs} ms`);
    assert.ok(longestMs <= LONGEST_WAIT_MS, `a write waited for ${longestMs} ms`);
    hasFailed = false;
  });
}

let hasReported = false;
afterEach(async () => {
  if (hasFailed && !hasReported) {
    hasReported = true;
    await report();
  }
});
after(() => writes?.stop());

step(
  "one install gives a fleet of three sites, in which each pod has only its own secrets",
  async () => {
    const values =
      "separateSites=false,service.clusterIP=None,host.cpu=1,javaOptions=-XX:TieredStopAtLevel=1";
    await helm("install", "db", CHART, "--set", values);
    assert.match(await eventually(() => flotilla("status")), /Nothing is stuck/);
    await flotilla("org", "create", "acme");

    const fleet = await Service.of("db");
    const { adminToken, manage } = fleet;
    const [host, control] = [await secret("db-a-0"), await secret("db-control-0")];
    assert.deepEqual(Object.keys(host), ["a-0.node.crt", "a-0.node.key", "ca.crt", "fleet.json"]);
    assert.ok(!JSON.stringify([host, control]).includes(adminToken));
    assert.doesNotMatch(host["fleet.json"] ?? "", /jdbc:/);
    assert.match(control["fleet.json"] ?? "", /"tokens" : \[ \]/);

    service = fleet.service;
    status = async () => (await service.call("/admin/v1/status", adminToken)) as Status;
    const { jwt } = (await manage("groups/default/auth/tokens", {})) as { jwt: string };
    writes = new CheckedWrites(service, jwt);
    for (let i = 0; i < DATABASES; i++) {
      await manage("databases", { name: `shop-${i}` });
      await writes.begin(`shop-${i}`);
    }
    await sleep(2_000);
  },
);

step("an upgrade replaces each pod whose settings have changed, one at a time", async () => {
  const before = await podIds();
  const stringData = { CATALOG: "jdbc:sqlite:file:/var/lib/flotilla/catalog.db" };
  await create({ apiVersion: "v1", kind: "Secret", metadata: { name: "mine" }, stringData });
  // The hosts' pods change, and of the control node only its Secret.
  const upgraded = upgrade(
    "host.memory=5Gi",
    "envFromSecret=mine",
    "fleet.catalog_url.env=CATALOG",
  ).then(() => true);
  while (!(await Promise.race([upgraded, sleep(100, false)]))) {
    assert.ok((await service.addresses()).length >= 2, "two hosts were away at once");
  }

  assert.deepEqual(
    (await podIds()).filter((id) => before.includes(id)),
    [],
  );
  assert.match((await secret("db-control-0"))["fleet.json"] ?? "", /jdbc:sqlite:file:/);
  const command = await kubectl("exec", "db-a-0-0", "--", "cat", "/proc/1/cmdline");
  assert.match(command, /flotilla\.memory\.mib=5120/);
  assert.doesNotMatch(await kubectl("logs", "db-a-0-0"), /No AOT cache fits|Cannot keep/);
});

step("a deleted pod comes back, and no other host can be evicted until it has", async () => {
  await kubectl("delete", "pod", "db-b-0-0");
  await assert.rejects(evict("db-c-0-0"), /disruption budget/);
  await eventually(() => kubectl("wait", "--for=condition=Ready", "pod/db-b-0-0"));
});

step(
  "one more host takes its share, and the others take new certificates as they run",
  async () => {
    const before = await podIds();
    await upgrade("sites.a.hosts=2");
    await eventually(async () => {
      assert.ok((await status()).shards.some(({ members }) => members.includes("a-1")));
    });

    assert.equal((await service.addresses()).length, 4);
    assert.equal((await podIds()).filter((id) => before.includes(id)).length, before.length);
    // A change of the pod spares the wait of up to a minute for the kubelet's next look at its Secret.
    await kubectl("annotate", "pod", "db-b-0-0", "look=now");
    const address = await kubectl("get", "pod", "db-b-0-0", "-o", "jsonpath={.status.podIP}");
    const renewed = new X509Certificate((await secret("db-b-0"))["b-0.node.crt"] ?? "");
    await eventually(async () => {
      assert.equal(await service.serialNumberAt(address), renewed.serialNumber);
    });
  },
);

step(
  "a host is drained before its pod and its volumes go, and never one of the last three",
  async () => {
    await assert.rejects(upgrade("sites.a.hosts=1", "sites.b.hosts=0"), /db-prepare/);
    assert.match(await kubectl("logs", "job/db-prepare"), /Nothing was changed/);
    await upgrade("sites.a.hosts=1", "sites.b.hosts=1");

    const names = (await status()).nodes.map(({ name }) => name);
    assert.deepEqual(names.sort(), ["a-0", "b-0", "c-0", "control-0"]);
    await eventually(async () => {
      assert.doesNotMatch(await kubectl("get", "pods,pvc,secrets"), /db-a-1/);
    });
    assert.match(await eventually(() => flotilla("status")), /Nothing is stuck/);
  },
);

it("keeps the marks' claims out of backups", async () => {
  const claims = (label: string) => kubectl("get", "pvc", "-l", label, "-o", "name");
  const excluded = await claims("velero.io/exclude-from-backup=true");
  assert.match(excluded, /db-a-0-mark/);
  assert.equal(excluded, await claims("flotilla-volume=mark"));
});

it("a signing key that is retired in the admin pod stops working", async () => {
  assert.ok(!hasFailed, "an earlier step failed");
  await writes?.stop();
  const key = (...args: string[]) => flotilla("token", "key", ...args);
  const listed = async (use: string) => new RegExp(`(\\w+) +${use}`).exec(await key("list"))?.[1];
  const list = (token: string) => service.call("/v1/organizations/acme/databases", token);
  const [old, token] = [await listed("signs"), (await flotilla("token", "api")).trim()];
  await list(token);

  await key("add");
  await key("promote", (await listed("is accepted")) ?? "");
  await key("retire", old ?? "", "--yes");
  await upgrade();

  for (let i = 0; i < 10; i++) {
    await assert.rejects(list(token), /401|UNAUTHORIZED/);
  }
  await list((await flotilla("token", "api")).trim());
  await assert.rejects(flotilla("fleet", "apply", "/tmp/fleet/fleet.json"), /helm upgrade/);
});

it("the status names a node that runs in two pods", async () => {
  assert.ok(!hasFailed, "an earlier step failed");
  await writes?.stop();
  const set = JSON.parse(await kubectl("get", "statefulset", "db-c-0", "-o", "json")) as {
    spec: { template: { spec: { volumes: { name: string }[] } } };
  };
  const { spec } = set.spec.template;
  const volumes = spec.volumes.map((it) => ("secret" in it ? it : { name: it.name, emptyDir: {} }));
  await create({
    apiVersion: "v1",
    kind: "Pod",
    metadata: { name: "twin" },
    spec: { ...spec, volumes },
  });

  await eventually(async () => {
    assert.match((await status()).stuck.join(), /node c-0 runs twice, at 10\.88\.\S+ and 10\.88\./);
  });
});

it("the budget follows a container's limit, under either version of cgroups", async () => {
  // In a mount namespace of its own, with a file that stands for the kernel's.
  const script = `mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory &&
    echo "$2" >"/sys/fs/cgroup/$1" && exec "$0" node --help`;
  const env = { FLOTILLA_MEMORY_MIB: "container", FLOTILLA_JAVA_OPTS: "-XshowSettings:properties" };
  for (const [file, limit, expected] of [
    ["memory.max", `${6 * 2 ** 30}`, /memory\.mib = 6144/],
    ["memory.max", "max", /memory\.mib = 4096/],
    ["memory.max", `${2 ** 30}`, /4096 or more/],
    ["memory/memory.limit_in_bytes", `${5 * 2 ** 30}`, /memory\.mib = 5120/],
    ["memory/memory.limit_in_bytes", "9223372036854771712", /memory\.mib = 4096/],
  ] as const) {
    const command = ["--mount", "sh", "-c", script, LAUNCHER, file, limit];
    assert.match((await run(command, { program: "unshare", env })).stderr, expected);
  }
});
