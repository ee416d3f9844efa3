// The databases that make the fleet busy.
import type { Busiest, BusyDatabase } from "#api";
import { admin } from "./api.js";
import { millis, NONE } from "./format.js";
import { failure, link, panel } from "./parts.js";
import { shardLink } from "./shards.js";
import { numbers, table, type Column } from "./table.js";

const COLUMNS: Column<BusyDatabase>[] = [
  {
    title: "Database",
    cell: ({ organization, name, id }) =>
      organization === null
        ? link(name, "databases", { q: id })
        : link(`${organization}/${name}`, "database", { organization, name, id }),
  },
  { title: "Shard", cell: (it) => shardLink(it.shard) },
  { title: "Leader", cell: ({ leader }) => link(leader, "nodes", { filter: leader }) },
  numbers("Requests/s", (it) => it.requests_per_second),
  numbers(
    "Cores",
    (it) => it.busy_cores,
    (cores) => cores?.toFixed(2) ?? NONE,
  ),
  numbers("Waiting", (it) => it.waiting_queries),
  numbers("Mean wait", (it) => it.mean_wait_millis, millis),
  numbers("Longest wait", (it) => it.longest_wait_millis, millis),
];

export async function busiestDatabases(rows: number) {
  const list = (title: string, databases: BusyDatabase[]) =>
    panel(title, table(COLUMNS, databases.slice(0, rows), "No database is in use."));
  try {
    const busiest: Busiest = await admin(["busiest"], {});
    return [list("Most requests", busiest.by_requests), list("Most CPU", busiest.by_cpu)];
  } catch (error) {
    return [failure(error)];
  }
}
