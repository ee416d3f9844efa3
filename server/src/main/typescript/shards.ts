// Every shard, with those in trouble first.
import type { ShardState } from "#api";
import { html } from "./dom.js";
import { bytes, NONE } from "./format.js";
import { shardHealth, URGENCY } from "./health.js";
import { live, watch } from "./live.js";
import { badge, heading, link, searchField } from "./parts.js";
import { numbers, sortedTable, type Column } from "./table.js";

export const SHARD_COLUMNS = {
  shard: { title: "Shard", cell: (it) => shardLink(it.shard), order: (it) => it.shard },
  health: {
    title: "Health",
    cell: (it) => badge(shardHealth(it).tone, shardHealth(it).text),
    order: (it) => -urgency(it),
  },
  kind: { title: "Kind", cell: (it) => it.kind, order: (it) => it.kind },
  home: { title: "Home site", cell: (it) => it.home_site, order: (it) => it.home_site },
  leader: {
    title: "Leader",
    cell: ({ leader }) => (leader ? link(leader, "nodes", { filter: leader }) : NONE),
    order: (it) => it.leader ?? "",
  },
  others: { title: "Other members", cell: (it) => html("span", { class: "faint" }, others(it)) },
  databases: ofData("Databases", (it) => it.databases),
  size: ofData("Size", (it) => it.bytes, bytes),
  requests: ofData("Requests/s", (it) => it.requests_per_second),
} satisfies Record<string, Column<ShardState>>;

export function shards(_: URLSearchParams, signal: AbortSignal) {
  const filter = searchField("filter", "Filter by number, node or site");
  const list = sortedTable(Object.values(SHARD_COLUMNS), urgency);
  const show = () => {
    const wanted = filter.value.trim().toLowerCase();
    const matches = (it: ShardState) =>
      /^\d+$/.test(wanted)
        ? it.shard === Number(wanted)
        : [it.kind, it.home_site, ...it.members].join(" ").includes(wanted);
    list.show(live.status?.shards.filter(matches) ?? []);
  };
  filter.addEventListener("input", show);
  watch(show, signal);
  return [heading("Shards", filter), list.element];
}

export function shardLink(shard: number) {
  return link(String(shard), "shards", { filter: String(shard) });
}

/** A figure that only a data shard's leader has. */
function ofData(title: string, value: (shard: ShardState) => number, format?: typeof bytes) {
  const known = (it: ShardState) => (it.leader && it.kind === "data" ? value(it) : null);
  return numbers(title, known, format);
}

function urgency(shard: ShardState) {
  return URGENCY[shardHealth(shard).tone];
}

/** Each is named with its role, unless it is a plain follower. */
function others({ members, leader, replicas }: ShardState) {
  return members
    .filter((member) => member !== leader)
    .map((member) => {
      const role = replicas.find(({ node }) => node === member)?.role ?? "absent";
      return role === "follower" ? member : `${member} (${role})`;
    })
    .join(", ");
}
