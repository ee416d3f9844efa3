// Every shard, with those in trouble first.
import { html } from "./dom.js";
import { bytes, NONE } from "./format.js";
import { shardHealth, URGENCY } from "./health.js";
import { live, watch } from "./live.js";
import { badge, heading, link, searchField } from "./parts.js";
import { numbers, sortedTable } from "./table.js";

/** @import { ShardState } from "#api" */

/** @satisfies {Record<string, import("./table.js").Column<ShardState>>} */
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
};

/** @type {import("./main.js").Page} */
export function shards(_, signal) {
  const filter = searchField("filter", "Filter by number, node or site");
  const list = sortedTable(Object.values(SHARD_COLUMNS), urgency);
  const show = () => {
    const wanted = filter.value.trim().toLowerCase();
    /** @param {ShardState} it */
    const matches = (it) =>
      /^\d+$/.test(wanted)
        ? it.shard === Number(wanted)
        : [it.kind, it.home_site, ...it.members].join(" ").includes(wanted);
    list.show(live.status?.shards.filter(matches) ?? []);
  };
  filter.addEventListener("input", show);
  watch(show, signal);
  return [heading("Shards", filter), list.element];
}

/** @param {number} shard */
export function shardLink(shard) {
  return link(String(shard), "shards", { filter: String(shard) });
}

/**
 * A figure that only a data shard's leader has.
 * @param {string} title
 * @param {(shard: ShardState) => number} value
 * @param {typeof bytes} [format]
 */
function ofData(title, value, format) {
  /** @param {ShardState} it */
  const known = (it) => (it.leader && it.kind === "data" ? value(it) : null);
  return numbers(title, known, format);
}

/** @param {ShardState} shard */
function urgency(shard) {
  return URGENCY[shardHealth(shard).tone];
}

/** Each is named with its role, unless it is a plain follower. @param {ShardState} shard */
function others({ members, leader, replicas }) {
  return members
    .filter((member) => member !== leader)
    .map((member) => {
      const role = replicas.find(({ node }) => node === member)?.role ?? "absent";
      return role === "follower" ? member : `${member} (${role})`;
    })
    .join(", ");
}
