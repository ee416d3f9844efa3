// Every node, with those in trouble first.
import type { Load, NodeState, Status } from "#api";
import { html } from "./dom.js";
import { bytes, millis, NONE } from "./format.js";
import { nodeHealth, URGENCY, type Health } from "./health.js";
import { live, watch } from "./live.js";
import { badge, box, heading, link, note, searchField, share } from "./parts.js";
import { numbers, sortedTable, type Column } from "./table.js";

type Row = NodeState & { health: Health; leads: number; sequencer: boolean };

function shares(title: string, used: (load: Load) => number): Column<Row> {
  return {
    title,
    number: true,
    cell: ({ load }) => (load ? share(used(load), title) : NONE),
    order: ({ load }) => (load ? used(load) : -1),
  };
}

const COLUMNS: Column<Row>[] = [
  {
    title: "Node",
    cell: ({ name }) => link(name, "shards", { filter: name }),
    order: (it) => it.name,
  },
  {
    title: "Health",
    cell: ({ health }) => badge(health.tone, health.text),
    order: (it) => -URGENCY[it.health.tone],
  },
  { title: "Site", cell: (it) => it.site, order: (it) => it.site },
  { title: "Roles", cell: (it) => html("span", { class: "faint wraps" }, roles(it).join(", ")) },
  { title: "Release", cell: (it) => it.release ?? "", order: (it) => it.release ?? "" },
  shares("CPU", (load) => load.busy_cores / load.cores),
  shares("Heap", (load) => load.heap_bytes / load.heap_limit_bytes),
  numbers("Disk free", (it) => it.load?.disk_free_bytes, bytes),
  numbers("Leads", (it) => it.leads),
  numbers("Queries/s", (it) => it.load?.queries_per_second),
  numbers("Running", (it) => it.load?.running_queries),
  numbers("p99", (it) => it.load?.p99_millis, millis),
  numbers("Loop lag", (it) => it.load?.loop_lag_millis, millis),
  numbers("Feed lag", (it) => it.feed_lag),
];

export function nodes(_: URLSearchParams, signal: AbortSignal) {
  const filter = searchField("filter", "Filter by name, site or role");
  const list = sortedTable(COLUMNS, (it) => URGENCY[it.health.tone]);
  const level = note("");
  const show = () => {
    level.textContent = live.status ? `The fleet is at level ${live.status.upgrade.level}.` : "";
    const wanted = filter.value.trim().toLowerCase();
    const all = live.status ? rows(live.status) : [];
    const inSite = all.filter((it) => it.site === wanted);
    list.show(
      inSite.length
        ? inSite
        : all.filter((it) =>
            [it.name, it.site, it.region, ...roles(it)].join(" ").includes(wanted),
          ),
    );
  };
  filter.addEventListener("input", show);
  watch(show, signal);
  return [heading("Nodes", filter), box("dense", list.element), level];
}

function rows(status: Status) {
  const health = nodeHealth(status);
  const led = Map.groupBy(status.shards, (shard) => shard.leader);
  return status.nodes.map((node) => ({
    ...node,
    health: health(node),
    leads: led.get(node.name)?.length ?? 0,
    sequencer: node.name === status.sequencer,
  }));
}

function roles(node: Row) {
  return node.sequencer ? [...node.roles, "sequencer"] : node.roles;
}
