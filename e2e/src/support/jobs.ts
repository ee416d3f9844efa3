import assert from "node:assert/strict";
import type { Job, JobAnswer } from "../generated/openapi.js";
import type { Account } from "./account.js";
import { ok } from "./http.js";
import { eventually } from "./wait.js";

export async function startJob(account: Account, body: object, edge = 0): Promise<Job> {
  return ok(await account.call<JobAnswer>("/jobs", { body }, edge)).job;
}

/** Waits until the job has ended, and every database's outcome is known. */
export function awaitJob(account: Account, { id }: Job, edge = 0): Promise<Job> {
  return eventually(async () => {
    const { job } = ok(await account.call<JobAnswer>(`/jobs/${id}`, {}, edge));
    assert.ok(job.status !== "running" && job.under_way === 0, JSON.stringify(job));
    return job;
  });
}

export async function runJob(account: Account, body: object, edge = 0): Promise<Job> {
  return awaitJob(account, await startJob(account, body, edge), edge);
}
