// An account's jobs, and the databases on which one of them has failed.
import type { Job, JobList, JobResults } from "#api";
import { admin } from "./api.js";
import { html } from "./dom.js";
import { NONE, percent, time } from "./format.js";
import { badge, box, choice, heading, link, panel, searchField } from "./parts.js";
import { numbers, pagedTable, type Column } from "./table.js";

export function jobs(_: URLSearchParams, signal: AbortSignal) {
  const field = searchField("organization", "Account, then Enter");
  field.dataset.appliesOn = "change";
  const typed = () => field.value.trim().toLowerCase();
  let organization = typed();
  field.addEventListener("change", () => {
    organization = typed();
  });
  const list = pagedTable(
    jobColumns(() => organization),
    async () => ({ rows: organization ? await jobsOf(organization) : [], cursor: null }),
    "Name an account that has run a job.",
    signal,
    [field],
  );
  return [heading("Jobs", field), box("panel", list)];
}

export function job(parameters: URLSearchParams, signal: AbortSignal) {
  const organization = parameters.get("organization") ?? "";
  const id = parameters.get("id") ?? "";
  const status = choice("status", "Outcome", { failed: "Failed", skipped: "Skipped" });

  async function loadJob() {
    return { rows: (await jobsOf(organization)).filter((it) => it.id === id), cursor: null };
  }

  async function loadResults(cursor: string) {
    const path = ["organizations", organization, "jobs", id, "results"];
    const page: JobResults = await admin(path, { status: status.value, cursor });
    return { rows: page.results, cursor: page.next_cursor };
  }

  const columns = jobColumns(() => organization);
  return [
    heading(`Job ${id}`, link(`All of ${organization}`, "jobs", { organization }), status),
    box("panel", pagedTable(columns, loadJob, "The job is no longer kept.", signal)),
    panel(
      "Databases",
      pagedTable(resultColumns(organization), loadResults, "None.", signal, [status]),
    ),
  ];
}

async function jobsOf(organization: string) {
  const list: JobList = await admin(["organizations", organization, "jobs"]);
  return list.jobs;
}

function jobColumns(organization: () => string): Column<Job>[] {
  return [
    { title: "Job", cell: ({ id }) => link(id, "job", { organization: organization(), id }) },
    { title: "Made", cell: (it) => time(it.created_at) },
    {
      title: "Kind",
      cell: (it) => (it.read_only ? "Query" : it.dry_run ? "Dry run" : "Migration"),
    },
    { title: "State", cell: state },
    numbers("Databases", (it) => it.total),
    numbers("Done", (it) => it.done),
    numbers("Failed", (it) => it.failed),
    numbers("Skipped", (it) => it.skipped),
    { title: "Script", cell: (it) => html("code", {}, it.title) },
  ];
}

function resultColumns(organization: string): Column<JobResults["results"][number]>[] {
  return [
    {
      title: "Database",
      cell: ({ database: name }) => link(name, "database", { organization, name }),
    },
    { title: "Code", cell: (it) => html("code", {}, it.code ?? NONE) },
    { title: "Error", cell: (it) => it.error ?? NONE },
  ];
}

function state({ status, total, done, failed, skipped }: Job) {
  switch (status) {
    case "running":
      return badge(
        failed ? "warn" : "idle",
        `Running, ${percent((done + failed + skipped) / total)}`,
      );
    case "done":
      return failed ? badge("bad", "Done, with failures") : badge("good", "Done");
    case "stopped":
      return badge("bad", "Stopped");
    case "cancelled":
      return badge("warn", "Cancelled");
  }
}
