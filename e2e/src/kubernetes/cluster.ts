import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const NAMESPACE = "data";
export const CHART = fileURLToPath(new URL("../../../deploy/helm", import.meta.url));
export const FOLDER = process.env.CLUSTER_FOLDER ?? "";

async function output(program: string, args: string[], input = ""): Promise<string> {
  const running = promisify(execFile)(program, args, { maxBuffer: 1 << 26 });
  running.child.stdin?.on("error", () => undefined).end(input);
  return (await running).stdout;
}

export function kubectl(...args: string[]): Promise<string> {
  return output("kubectl", ["-n", NAMESPACE, ...args]);
}

export function helm(...args: string[]): Promise<string> {
  return output("helm", ["-n", NAMESPACE, ...args]);
}

export function create(object: object, ...flags: string[]): Promise<string> {
  return output(
    "kubectl",
    ["-n", NAMESPACE, "create", "-f", "-", ...flags],
    JSON.stringify(object),
  );
}

export async function secret(name: string): Promise<Record<string, string>> {
  const { data } = JSON.parse(await kubectl("get", "secret", name, "-o", "json")) as {
    data: Record<string, string>;
  };
  return Object.fromEntries(Object.entries(data).map(([file, text]) => [file, atob(text)]));
}

export async function createNamespace(): Promise<void> {
  const labels = { "pod-security.kubernetes.io/enforce": "restricted" };
  await create({ apiVersion: "v1", kind: "Namespace", metadata: { name: NAMESPACE, labels } });
}

/** Prints what may explain a failure. */
export async function report(): Promise<void> {
  console.log(await kubectl("get", "pods,events"));
  for (const pod of (await kubectl("get", "pods", "-o", "name")).trim().split("\n")) {
    console.log(pod, await kubectl("logs", pod, "--tail=30").catch(String));
  }
}

let volumes = 0;

/** Volumes that any claim may take, since this cluster has no provisioner. */
export async function createVolumes(count: number): Promise<void> {
  const items = [];
  while (items.length < count) {
    const i = volumes++;
    const path = join(FOLDER, "volumes", `volume-${i}`);
    await mkdir(path, { recursive: true });
    const here = { key: "kubernetes.io/hostname", operator: "Exists" };
    items.push({
      apiVersion: "v1",
      kind: "PersistentVolume",
      metadata: { name: `volume-${i}` },
      spec: {
        capacity: { storage: "100Gi" },
        accessModes: ["ReadWriteOncePod"],
        local: { path },
        nodeAffinity: { required: { nodeSelectorTerms: [{ matchExpressions: [here] }] } },
      },
    });
  }
  await create({ apiVersion: "v1", kind: "List", items });
}

export async function folderOfClaim(claim: string): Promise<string> {
  const volume = await kubectl("get", "pvc", claim, "-o", "jsonpath={.spec.volumeName}");
  return join(FOLDER, "volumes", volume);
}

/** Also imports it as `localhost/pause:1`, which only sleeps: each pod needs such a container. */
export async function importImage(archive: string, tag?: string): Promise<void> {
  const importing = (file: string) => output("ctr", ["-n", "k8s.io", "images", "import", file]);
  const read = async (file: string) =>
    JSON.parse(await output("tar", ["-xOf", archive, file])) as Record<string, unknown>;
  const blobOf = (descriptor: unknown) =>
    `blobs/${(descriptor as { digest: string }).digest.replace(":", "/")}`;
  const folder = join(FOLDER, "pause");
  const store = async (descriptor: unknown, content: object) => {
    const text = JSON.stringify(content);
    const digest = `sha256:${createHash("sha256").update(text).digest("hex")}`;
    await writeFile(join(folder, blobOf({ digest })), text);
    return { ...(descriptor as object), digest, size: text.length };
  };
  await importing(archive);

  await mkdir(join(folder, "blobs/sha256"), { recursive: true });
  const [listed] = (await read("index.json")).manifests as {
    annotations: Record<string, string>;
  }[];
  if (tag) {
    const name = listed?.annotations["io.containerd.image.name"] ?? "";
    await output("ctr", ["-n", "k8s.io", "images", "tag", name, tag]);
  }
  const manifest = await read(blobOf(listed));
  const sleeping = { Entrypoint: ["/usr/bin/sleep", "infinity"] };
  const config = await store(manifest.config, {
    ...(await read(blobOf(manifest.config))),
    config: sleeping,
  });
  const annotations = { "io.containerd.image.name": "localhost/pause:1" };
  const manifests = [{ ...(await store(listed, { ...manifest, config })), annotations }];
  await writeFile(join(folder, "index.json"), JSON.stringify({ schemaVersion: 2, manifests }));
  await writeFile(join(folder, "oci-layout"), JSON.stringify(await read("oci-layout")));
  await output("tar", ["-C", folder, "-cf", `${folder}.tar`, "blobs", "index.json", "oci-layout"]);
  await importing(`${folder}.tar`);
}
