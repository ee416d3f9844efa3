// Every node, with those in trouble first.
import { html } from "./dom.js";
import { bytes, millis, NONE } from "./format.js";
import { nodeHealth, URGENCY } from "./health.js";
import { live, watch } from "./live.js";
import { badge, heading, link, searchField, share } from "./parts.js";
import { numbers, sortedTable } from "./table.js";

/** @import { Load, NodeState, Status } from "#api" */
/** @typedef {NodeState & { health: import("./health.js").Health, leads: number, sequencer: boolean }} Row */

/**
 * @param {string} title
 * @param {(load: Load) => number} used
 * @returns {import("./table.js").Column<Row>}
 */
function shares(title, used) {
  return {
    title,
    number: true,
    cell: ({ load }) => (load ? share(used(load), title) : NONE),
    order: ({ load }) => (load ? used(load) : -1),
  };
}

/** @type {import("./table.js").Column<Row>[]} */
const COLUMNS = [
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
  { title: "Roles", cell: (it) => html("span", { class: "faint" }, roles(it).join(", ")) },
  shares("CPU", (load) => load.busy_cores / load.cores),
  shares("Heap", (load) => load.heap_bytes / load.heap_limit_bytes),
  numbers("Disk free", (it) => it.load?.disk_free_bytes, bytes),
  numbers("Leads", (it) => it.leads),
  numbers("Queries/s", (it) => it.load?.queries_per_second),
  numbers("p99", (it) => it.load?.p99_millis, millis),
  numbers("Loop lag", (it) => it.load?.loop_lag_millis, millis),
  numbers("Feed lag", (it) => it.feed_lag),
];

/** @type {import("./main.js").Page} */
export function nodes(_, signal) {
  const filter = searchField("filter", "Filter by name, site or role");
  const list = sortedTable(COLUMNS, (it) => URGENCY[it.health.tone]);
  const show = () => {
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
  return [heading("Nodes", filter), list.element];
}

/** @param {Status} status */
function rows(status) {
  const health = nodeHealth(status);
  const led = Map.groupBy(status.shards, (shard) => shard.leader);
  return status.nodes.map((node) => ({
    ...node,
    health: health(node),
    leads: led.get(node.name)?.length ?? 0,
    sequencer: node.name === status.sequencer,
  }));
}

/** @param {Row} node */
function roles(node) {
  return node.sequencer ? [...node.roles, "sequencer"] : node.roles;
}
