import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir, mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { runAtDeath } from "./undertaker.js";
import { eventually } from "./wait.js";

/** The field `backup.s3` of a fleet file. */
export interface Bucket {
  bucket: string;
  prefix: string;
  endpoint: string;
  access_key_id: string;
  secret_access_key: string;
}

/** The folder in which each server keeps its bucket's objects, one subfolder for each. */
const folders = new WeakMap<Bucket, string>();

export function folderOf(bucket: Bucket): string {
  const folder = folders.get(bucket);
  assert.ok(folder);
  return folder;
}

/** Starts an S3 server of the test's own, on loopback, with one bucket. It ends with the file. */
export async function startMinio(port: number): Promise<Bucket> {
  const settings = {
    bucket: "backups",
    prefix: "of/the drill",
    endpoint: `http://127.0.0.1:${port}`,
    access_key_id: "drill",
    secret_access_key: "a secret of the drill",
  };
  const dir = await mkdtemp(join(tmpdir(), "flotilla-minio-"));
  await mkdir(join(dir, "data", settings.bucket), { recursive: true });
  folders.set(settings, join(dir, "data", settings.bucket, settings.prefix));
  const server = spawn("minio", ["server", "--address", `127.0.0.1:${port}`, join(dir, "data")], {
    stdio: "ignore",
    env: {
      PATH: process.env.PATH,
      HOME: dir,
      MINIO_ROOT_USER: settings.access_key_id,
      MINIO_ROOT_PASSWORD: settings.secret_access_key,
      MINIO_BROWSER: "off",
      MINIO_UPDATE: "off",
    },
  });
  assert.ok(server.pid, "this test needs minio, from conda-forge's package minio-server");
  const callOff = runAtDeath("kill", "-KILL", String(server.pid));
  after(async () => {
    callOff();
    server.kill("SIGKILL");
    await once(server, "exit");
    await rm(dir, { recursive: true });
  });
  await eventually(async () => {
    assert.ok((await fetch(`${settings.endpoint}/minio/health/cluster`)).ok);
  });
  return settings;
}
