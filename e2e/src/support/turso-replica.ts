import { connect } from "@tursodatabase/sync";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import type { Database } from "./account.js";

type Options = Partial<Parameters<typeof connect>[0]>;
export type TursoReplica = Awaited<ReturnType<typeof openReplica>>;

const folder = await mkdtemp(join(tmpdir(), "flotilla-replicas-"));
after(() => rm(folder, { recursive: true }));

export async function newReplicaPath(): Promise<string> {
  return join(await mkdtemp(join(folder, "replica-")), "local.db");
}

/** Opens a replica with `@tursodatabase/sync`, in a new file unless the options name one. */
export async function openReplica(database: Database, options: Options = {}) {
  const path = options.path ?? (await newReplicaPath());
  let meanwhile: (() => Promise<unknown>) | undefined;
  const client = await connect({
    url: database.url(),
    authToken: database.token,
    fetch: async (url, request) => {
      const answer = await fetch(url, request);
      const body = await answer.arrayBuffer();
      const work = meanwhile;
      meanwhile = undefined;
      await work?.();
      return new Response(body, answer);
    },
    ...options,
    path,
  });
  return Object.assign(client, {
    path,
    column: async (sql: string) =>
      ((await client.prepare(sql)) as { pluck(): { all(): Promise<unknown[]> } }).pluck().all(),
    write: (sql: string) => client.exec(sql).then(() => client.push()),
    /** It pushes when the server has answered the pull. */
    pushDuringPull: () => {
      meanwhile = () => client.push();
      return client.pull();
    },
  });
}
