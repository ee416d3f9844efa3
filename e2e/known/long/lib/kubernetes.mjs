// Runs the Helm chart with the real helm, API server, scheduler and controllers, on three machines that exist only as objects.
// In place of a kubelet, this file runs each pod as a plain process of the checkout, with its own address, volumes, probes and token.
// It needs root, `ip`, and the programs that .ci/run installs: helm, etcd, kube-apiserver, kube-controller-manager and kube-scheduler.
// KUBE_BIN may name their folders. All of it runs in namespaces of its own, with no route out, so it takes no port of the machine.
import { execFileSync, spawn } from "node:child_process";
import {
  appendFileSync,
  existsSync,
  mkdirSync,
  openSync,
  readdirSync,
  readFileSync,
  renameSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { request as plain } from "node:http";
import { request as secure } from "node:https";
import { homedir } from "node:os";
import { join, resolve } from "node:path";
import { call, sleep, until, work } from "../../lib/cluster.mjs";

if (process.pid !== 1) {
  const flags = [
    "--net",
    "--ipc",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
    "--propagation",
    "private",
  ];
  const inner = spawn("unshare", [...flags, process.execPath, ...process.argv.slice(1)], {
    stdio: "inherit",
    env: { ...process.env, TMPDIR: work, KEEP: "1" },
  });
  for (const signal of ["SIGTERM", "SIGINT"]) process.on(signal, () => inner.kill("SIGKILL"));
  const status = await new Promise((done) => inner.on("close", done).on("error", () => done(2)));
  if (!process.env.KEEP) rmSync(work, { recursive: true, force: true, maxRetries: 10 });
  process.exit(status ?? 2);
}
process.env.PATH += `:${process.env.KUBE_BIN ?? join(homedir(), ".cache/flotilla/kubernetes/bin")}`;
process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";
process.removeAllListeners("warning");
for (const name of Object.keys(process.env))
  if (/_proxy$/i.test(name)) Reflect.deleteProperty(process.env, name);

const API = "10.88.0.1",
  NS = "data",
  PODS = `/api/v1/namespaces/${NS}/pods`;
const at = (...parts) => join(work, ...parts);
const folder = (...parts) => (mkdirSync(at(...parts), { recursive: true }), at(...parts));
const sh = (script) =>
  execFileSync("bash", ["-ec", script], { stdio: ["ignore", "pipe", "inherit"] });

function http(url, { method = "GET", headers = {}, body } = {}) {
  return new Promise((done) => {
    const req = (url.startsWith("https") ? secure : plain)(
      url,
      { method, headers, timeout: 6000, agent: url.includes(`//${API}/`) ? undefined : false },
      async (res) => {
        let text = "";
        try {
          for await (const piece of res) text += piece;
        } catch {
          /* cut short */
        }
        done({ status: res.statusCode, text });
      },
    );
    req
      .on("timeout", () => req.destroy())
      .on("error", () => done({ status: 0, text: "" }))
      .end(body);
  });
}
/** One call of the Kubernetes API. It gives null if that fails. */
export async function api(method, path, body) {
  const type = method === "PATCH" ? "application/merge-patch+json" : "application/json",
    text = body && JSON.stringify(body);
  const res = await http(`https://${API}${path}`, {
    method,
    body: text,
    headers: {
      authorization: "Bearer test",
      "content-type": type,
      "content-length": text ? Buffer.byteLength(text) : 0,
    },
  });
  return res.status >= 200 && res.status < 300 ? JSON.parse(res.text) : null;
}
export const pods = async () => (await api("GET", PODS))?.items ?? [];
export async function secret(name) {
  const found = await api("GET", `/api/v1/namespaces/${NS}/secrets/${name}`);
  return (
    found &&
    Object.fromEntries(
      Object.entries(found.data ?? {}).map(([key, value]) => [
        key,
        Buffer.from(value, "base64").toString(),
      ]),
    )
  );
}
export const createSecret = (name, stringData) =>
  api("POST", `/api/v1/namespaces/${NS}/secrets`, { metadata: { name }, stringData });

/** `helm VERB db [the chart] ARGS`, with these values. Gives {status, text}. */
export function helm(verb, values, ...args) {
  if (values) writeFileSync(at("values.json"), JSON.stringify(values));
  return new Promise((done) => {
    const child = spawn(
      "helm",
      [
        "-n",
        NS,
        verb,
        "db",
        ...(values ? [resolve("deploy/helm"), "-f", at("values.json")] : []),
        ...args,
      ],
      {
        env: { ...process.env, HOME: work, KUBECONFIG: at("kubeconfig") },
        stdio: ["ignore", "pipe", "pipe"],
      },
    );
    let text = "";
    for (const stream of [child.stdout, child.stderr]) stream.on("data", (d) => (text += d));
    child.on("close", (status) => done({ status, text }));
  });
}

const running = new Map();
/** What the latest pod of that StatefulSet or job has printed. */
export const logOf = (owner) =>
  existsSync(at("logs", owner)) ? readFileSync(at("logs", owner), "utf8") : "";
export const lastLine = (owner) => logOf(owner).trim().split("\n").at(-1);
/** The pods that the Service sends clients to. */
export const served = () =>
  [...running.values()].filter(
    (it) =>
      it.ready && !it.stopping && it.pod.metadata.labels["app.kubernetes.io/component"] === "host",
  );
export const runOf = (name) => [...running.values()].find((it) => it.pod.metadata.name === name);

let hosts = "";
function writeHosts() {
  const named = [...running.values()]
    .filter((it) => it.ip && it.pod.spec.subdomain)
    .map(
      (it) => `${it.ip} ${it.pod.spec.hostname}.${it.pod.spec.subdomain}.${NS}.svc.cluster.local`,
    );
  const next = [
    "127.0.0.1 localhost",
    ...named,
    ...served()
      .slice(0, 1)
      .map((it) => `${it.ip} db.${NS}.svc.cluster.local db.example.com`),
    "",
  ]
    .join("\n")
    .padEnd(4096, "\n");
  if (next !== hosts) writeFileSync("/etc/hosts", (hosts = next), { flag: "r+" });
}

/** Fills a volume's folder, or brings it up to date. Gives null while its source is missing. */
async function volume(run, { name, ...source }) {
  const { metadata, spec } = run.pod;
  if (source.persistentVolumeClaim) {
    const claim = await api(
      "GET",
      `/api/v1/namespaces/${NS}/persistentvolumeclaims/${source.persistentVolumeClaim.claimName}`,
    );
    return claim && folder("volumes", claim.metadata.uid);
  }
  const dir = folder("pods", metadata.uid, name);
  let files = {};
  if (source.secret) {
    const all = await secret(source.secret.secretName);
    if (!all && !source.secret.optional) return null;
    files = source.secret.items
      ? Object.fromEntries(
          source.secret.items.filter((it) => all?.[it.key]).map((it) => [it.path, all[it.key]]),
        )
      : (all ?? {});
  } else if (source.downwardAPI) {
    for (const it of source.downwardAPI.items)
      files[it.path] = metadata.annotations[it.fieldRef.fieldPath.split("'")[1]];
  } else if (source.projected && !existsSync(join(dir, "token"))) {
    const token = await api(
      "POST",
      `/api/v1/namespaces/${NS}/serviceaccounts/${spec.serviceAccountName}/token`,
      { spec: {} },
    );
    if (!token) return null;
    files = {
      token: token.status.token,
      namespace: NS,
      "ca.crt": readFileSync(at("pki/apiserver.crt"), "utf8"),
    };
  }
  for (const [file, text] of Object.entries(files)) {
    if (existsSync(join(dir, file)) && readFileSync(join(dir, file), "utf8") === text) continue;
    writeFileSync(join(dir, ".next"), text, { mode: 0o400 });
    renameSync(join(dir, ".next"), join(dir, file));
  }
  return dir;
}

/** `onStart` is told each new pod, and the name of its network, before its program starts. */
export const hooks = { onStart() {} };
let addresses = 1;
async function runPod(run) {
  const { metadata, spec } = run.pod,
    [container] = spec.containers,
    owner = metadata.ownerReferences?.[0].name ?? metadata.name;
  const report = (phase, ready, more = {}) =>
    api("PATCH", `${PODS}/${metadata.name}/status`, {
      metadata: { uid: metadata.uid },
      status: {
        phase,
        conditions: [
          {
            type: "Ready",
            status: ready ? "True" : "False",
            lastTransitionTime: new Date().toISOString(),
          },
        ],
        ...more,
      },
    });
  const mountAll = async () =>
    Object.fromEntries(
      await Promise.all((spec.volumes ?? []).map(async (it) => [it.name, await volume(run, it)])),
    );
  let dirs;
  while (!run.stopping && Object.values((dirs = await mountAll())).includes(null)) await sleep(500);
  const net = `pod${++addresses}`;
  sh(`ip netns add ${net}; ip link add ${net} type veth peer name eth0 netns ${net}; ip link set ${net} master pods up
      ip -n ${net} address add 10.88.0.${addresses}/24 dev eth0; ip -n ${net} link set eth0 up; ip -n ${net} link set lo up; mkdir /run/${net}`);
  run.ip = `10.88.0.${addresses}`;
  writeHosts();
  await hooks.onStart(run.pod, (run.net = net));
  const env = {
    HOME: "/tmp",
    PATH: "/mnt/flotilla/bin:/usr/bin:/usr/sbin",
    JAVA_HOME: run.java,
    FLOTILLA_MARK_DIR: "/var/lib/flotilla-marks",
    KUBERNETES_SERVICE_HOST: API,
    KUBERNETES_SERVICE_PORT: "443",
  };
  for (const from of container.envFrom ?? []) Object.assign(env, await secret(from.secretRef.name));
  for (const it of container.env ?? []) env[it.name] = it.value ?? "4096";
  env.FLOTILLA_JAVA_OPTS = `-XX:TieredStopAtLevel=1 ${env.FLOTILLA_JAVA_OPTS ?? ""}`;
  // The volume /tmp may hide the others' folders, so it comes last.
  const mounts = container.volumeMounts
    .toSorted((a, b) => (a.mountPath === "/tmp") - (b.mountPath === "/tmp"))
    .map(
      (it) =>
        `mkdir -p ${it.mountPath}; mount --bind ${it.readOnly ? "-o ro" : ""} ${dirs[it.name]} ${it.mountPath}`,
    );
  const probe = async (it) =>
    !it ||
    (
      await http(
        `${(it.httpGet.scheme ?? "http").toLowerCase()}://${run.ip}:${container.ports.find((p) => p.name === it.httpGet.port).containerPort}${it.httpGet.path}`,
      )
    ).status === 200;
  writeFileSync(join(folder("logs"), owner), "");
  while (!run.stopping) {
    const log = openSync(at("logs", owner), "a");
    const script = `mount --bind /run/${net} /dev/shm; ${mounts.join("; ")}; cd /tmp; exec "$@"`;
    const child = (run.child = spawn(
      "ip",
      [
        "netns",
        "exec",
        net,
        "unshare",
        "--mount",
        "bash",
        "-ec",
        script,
        "pod",
        ...(container.command ?? ["flotilla"]),
        ...(container.args ?? []),
      ],
      { env, stdio: ["ignore", log, log] },
    ));
    run.env = env;
    let code = null,
      started = false;
    child.on("exit", (status) => (code = status ?? 137));
    await report("Running", (run.ready = false), { podIP: run.ip });
    for (let signalled = false; code === null; await sleep(500)) {
      if (run.stopping && !signalled) {
        signalled = true;
        await sleep(1000 * (container.lifecycle?.preStop?.sleep.seconds ?? 0));
        child.kill("SIGTERM");
        setTimeout(() => child.kill("SIGKILL"), 1000 * spec.terminationGracePeriodSeconds).unref();
      }
      await mountAll();
      const ready =
        (started ||= await probe(container.startupProbe)) &&
        (await probe(container.readinessProbe));
      if (ready !== run.ready) await report("Running", (run.ready = ready));
    }
    run.ready = false;
    if (spec.restartPolicy === "Never") {
      await report(code ? "Failed" : "Succeeded", false);
      break;
    }
    if (!run.stopping) {
      await report("Running", false);
      await sleep(2000);
    }
  }
  run.ip = null;
  sh(`ip link delete ${net}; ip netns delete ${net}`);
  while (!run.stopping) await sleep(200);
  await api("DELETE", `${PODS}/${metadata.name}`, {
    gracePeriodSeconds: 0,
    preconditions: { uid: metadata.uid },
  });
  run.ended = true;
}

async function kubelet(java) {
  for (; ; await sleep(250)) {
    for (const { metadata, spec } of (
      await api("GET", `/api/v1/namespaces/${NS}/persistentvolumeclaims`)
    )?.items.filter((it) => !it.spec.volumeName) ?? []) {
      await api("POST", "/api/v1/persistentvolumes", {
        metadata: { name: metadata.uid },
        spec: {
          accessModes: spec.accessModes,
          capacity: spec.resources.requests,
          hostPath: { path: "/unused" },
          claimRef: { namespace: NS, name: metadata.name, uid: metadata.uid },
        },
      });
    }
    const listed = (await api("GET", PODS))?.items;
    for (const pod of listed?.filter((it) => it.spec.nodeName) ?? []) {
      const known = running.get(pod.metadata.uid),
        run = known ?? { pod, java };
      run.stopping ||= !!pod.metadata.deletionTimestamp;
      if (!known) {
        running.set(pod.metadata.uid, run);
        runPod(run).catch((e) => appendFileSync(at("kubelet.log"), `${e.stack}\n`));
      }
    }
    for (const [uid, run] of running) {
      if (listed?.every((it) => it.metadata.uid !== uid) && ((run.stopping = true), run.ended))
        running.delete(uid);
    }
    writeHosts();
  }
}

/** Starts Kubernetes. */
export async function kubernetes(machines = 3) {
  const java = execFileSync("bin/find-jdk", { encoding: "utf8" }).trim();
  execFileSync("bin/flotilla", ["--version"], { stdio: "ignore" });
  sh(`command -v helm etcd kube-apiserver kube-controller-manager kube-scheduler ip openssl | wc -l | grep -qx 7 || { echo 'a program is missing' >&2; exit 1; }
      ip link set lo up; ip link add pods address 02:00:00:00:00:01 type bridge; ip address add ${API}/24 dev pods; ip link set pods up
      mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm; mkdir /run/etc; cp -a /etc/. /run/etc; mount --bind /run/etc /etc; mount -t tmpfs tmpfs /var/lib
      mkdir /run/mnt /run/mnt/flotilla; mount --bind . /run/mnt/flotilla; mount --rbind /run/mnt /mnt
      cd ${folder("pki")}; openssl genrsa -out accounts.key 2048 2>/dev/null; echo test,test,1,system:masters >tokens`);
  writeFileSync(
    at("kubeconfig"),
    JSON.stringify({
      apiVersion: "v1",
      kind: "Config",
      "current-context": "test",
      users: [{ name: "test", user: { token: "test" } }],
      contexts: [{ name: "test", context: { cluster: "test", user: "test" } }],
      clusters: [
        {
          name: "test",
          cluster: { server: `https://${API}`, "certificate-authority": at("pki/apiserver.crt") },
        },
      ],
    }),
    { mode: 0o600 },
  );
  const start = (program, ...args) => {
    const log = openSync(join(folder("logs"), program), "a");
    spawn(program, args, { cwd: work, stdio: ["ignore", log, log] }).unref();
  };
  start("etcd", "--data-dir=etcd", "--unsafe-no-fsync");
  start(
    "kube-apiserver",
    "--etcd-servers=http://127.0.0.1:2379",
    "--cert-dir=pki",
    `--advertise-address=${API}`,
    "--secure-port=443",
    "--service-cluster-ip-range=10.89.0.0/24",
    "--token-auth-file=pki/tokens",
    "--authorization-mode=RBAC",
    "--service-account-key-file=pki/accounts.key",
    "--service-account-signing-key-file=pki/accounts.key",
    "--service-account-issuer=test",
    "--disable-admission-plugins=TaintNodesByCondition",
  );
  if (
    !(await until(
      90,
      async () =>
        (await http(`https://${API}/readyz`, { headers: { authorization: "Bearer test" } }))
          .status === 200,
    ))
  )
    throw new Error("Kubernetes did not start");
  const common = ["--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0"];
  start(
    "kube-controller-manager",
    ...common,
    "--root-ca-file=pki/apiserver.crt",
    `--flex-volume-plugin-dir=${at("plugins")}`,
    "--pvclaimbinder-sync-period=1s",
    "--controllers=*,-node-lifecycle-controller",
  );
  start("kube-scheduler", ...common);
  await api("POST", "/api/v1/namespaces", { metadata: { name: NS } });
  for (let i = 1; i <= machines; i++) await addMachine(`machine${i}`);
  kubelet(java);
}

export function addMachine(name) {
  const room = { cpu: "64", memory: "256Gi", pods: "110" };
  return api("POST", "/api/v1/nodes", {
    metadata: { name, labels: { "kubernetes.io/hostname": name } },
    status: { capacity: room, allocatable: room, conditions: [{ type: "Ready", status: "True" }] },
  });
}

/** The fleet's admin API, at a pod that the Service would choose. */
export async function admin(method, path, body, ip = served()[0]?.ip) {
  return call(
    `https://${ip}:8443/admin/v1${path}`,
    JSON.parse((await secret("db-fleet"))["cluster.json"]).admin_token,
    method,
    body,
    { timeoutMs: 10000 },
  );
}

/** Starts Kubernetes, and installs the chart. */
export async function install(values = {}, machines = 3) {
  await kubernetes(machines);
  const done = await helm("install", values, "--timeout", "120s");
  if (done.status) throw new Error(`cannot install: ${done.text}`);
}

/** An organization, called at the pod `ip`, or else at one that the Service would choose. */
export async function account(slug) {
  const token = await until(
    30,
    async () => (await admin("POST", "/organizations", { slug })).json?.api_token,
  );
  const any = () => served()[Math.floor(Math.random() * served().length)]?.ip ?? API;
  const manage = (method, path, body, ip = any()) =>
    call(`https://${ip}:8443/v1/organizations/${slug}${path}`, token, method, body, {
      timeoutMs: 10000,
    });
  const jwt = (await manage("POST", "/groups/default/auth/tokens")).json.jwt;
  const sql = async (name, text, ip = any(), options = { timeoutMs: 10000 }) => {
    const res = await call(
      `https://${ip}:8443/db/${slug}/${name}/v3/pipeline`,
      jwt,
      "POST",
      { requests: [{ type: "execute", stmt: { sql: text } }, { type: "close" }] },
      options,
    );
    const first = res.json?.results?.[0];
    return first?.type === "ok"
      ? {
          status: res.status,
          rows: first.response.result.rows.map((row) => row.map((v) => String(v.value))),
        }
      : { status: res.status, error: first?.error ?? res.json };
  };
  return {
    token,
    manage,
    sql,
    create: (name, fields, ip) =>
      manage("POST", "/databases", { name, group: "default", ...fields }, ip),
    usage: async (ip) => (await manage("GET", "/usage", undefined, ip)).json?.organization?.usage,
  };
}

/** A PostgreSQL that the pods reach. Its data is in memory. */
export async function postgres(port) {
  const bin =
      process.env.PG_BIN ??
      `/usr/lib/postgresql/${readdirSync("/usr/lib/postgresql").sort().at(-1)}/bin`,
    dir = `/run/postgres-${port}`;
  const as = (...command) =>
    execFileSync("runuser", ["-u", "postgres", "--", join(bin, command[0]), ...command.slice(1)], {
      cwd: "/",
      stdio: "ignore",
    });
  sh(`install -d -o postgres ${dir}`);
  as("initdb", "-D", dir, "-U", "flotilla", "-A", "trust", "-N");
  appendFileSync(join(dir, "pg_hba.conf"), `host all all ${API}/24 trust\n`);
  as("pg_ctl", "start", "-D", dir, "-l", join(dir, "log"), "-o", `-p ${port} -h ${API} -k ''`);
  return {
    url: `jdbc:postgresql://${API}:${port}/postgres?user=flotilla`,
    stop: () => as("pg_ctl", "stop", "-D", dir, "-m", "immediate"),
  };
}
