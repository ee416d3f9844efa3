// The first page: is anything wrong, and how hard is the fleet working?
import type { Load, NodeState, OrganizationPage, Status } from "#api";
import { ACCOUNT_COLUMNS } from "./accounts.js";
import { admin } from "./api.js";
import { busiestDatabases } from "./busiest.js";
import { chart } from "./chart.js";
import { html, patch } from "./dom.js";
import { bytes, count, counted, millis, sum } from "./format.js";
import { impact, nodeHealth, slowness, type Health } from "./health.js";
import { keepFresh, live, watch } from "./live.js";
import {
  badge,
  bar,
  box,
  failure,
  figure,
  heading,
  link,
  note,
  notice,
  panel,
  type Tone,
} from "./parts.js";
import { SHARD_COLUMNS } from "./shards.js";
import { table } from "./table.js";

const TOP = 5;
const MAX_SENTENCES = 100;
const PROMISED_USAGE_LAG_MS = 5_000;

export function overview(_: URLSearchParams, signal: AbortSignal) {
  const fleet = box("stack", note("Loading…"));
  const [databases, shards, accounts] = [box("stack"), box("stack"), box("stack")];
  watch((status) => {
    patch(
      fleet,
      box("verdict", verdict(status)),
      listed("bad", "In quarantine", status.quarantined),
      listed("warn", "Warnings", status.warnings),
      listed("idle", "Under way", [...upgradeUnderWay(status), ...status.changes]),
      charts(status.load),
      tiles(status),
      sites(status),
    );
    patch(shards, busiestShards(status));
  }, signal);

  const refresh = async () => {
    patch(accounts, await fullestAccounts());
  };
  const refreshDatabases = async () => {
    patch(databases, ...(await busiestDatabases(TOP)));
  };
  for (const each of [refresh, refreshDatabases]) {
    void each();
    void keepFresh(each, signal);
  }
  return [
    heading("Overview"),
    fleet,
    databases,
    box("columns", panel("Closest to their limits", accounts), panel("Busiest shards", shards)),
  ];
}

function verdict(status: Status) {
  const { stuck, nodes, shards, sequencer } = status;
  const slow = slowness(status.load);
  if (stuck.length === 0 && slow) {
    return notice(
      slow.tone,
      `${slow.text}.`,
      "Nothing is stuck. The busiest databases are listed below.",
    );
  }
  if (stuck.length === 0) {
    const size = `${counted(nodes.filter((node) => node.reachable).length, "node")} up, ${counted(shards.length, "shard")} with leaders`;
    return notice("good", "Nothing is stuck.", `${size}, and ${sequencer ?? ""} is the sequencer.`);
  }
  const { tone, text } = impact(status, live.earlier) ??
    slow ?? { tone: "warn", text: "Queries and creates work" };
  return notice(tone, `${text}.`, `${counted(stuck.length, "thing")} stuck:`, list(stuck));
}

function upgradeUnderWay({ upgrade }: Status) {
  const { level, newest_level: next, obstacles } = upgrade;
  const state = obstacles.length
    ? `it waits for ${counted(obstacles.length, "node")}`
    : "it is ready to be finalized";
  return level === next ? [] : [`an upgrade from level ${level} to ${next}: ${state}`];
}

function listed(tone: Tone, title: string, sentences: string[]) {
  const element = notice(tone, title, list(sentences));
  element.hidden = sentences.length === 0;
  return element;
}

function list(sentences: string[]) {
  return html("ul", {}, ...sentences.slice(0, MAX_SENTENCES).map((it) => html("li", {}, it)));
}

function charts(now: Load) {
  return box(
    "columns",
    panel(
      "Queries a second",
      figure(count(now.queries_per_second)),
      ...chart(
        live.history,
        [
          { name: "refused", tone: "warn", value: (load) => load.refused_per_second },
          { name: "failed", tone: "bad", value: (load) => load.failed_per_second },
          { name: "all", value: (load) => load.queries_per_second },
        ],
        count,
      ),
    ),
    panel(
      "Wait of the slowest 1%",
      figure(millis(now.p99_millis)),
      ...chart(
        live.history,
        [
          { name: "p99", tone: "second", value: (load) => load.p99_millis },
          { name: "median", value: (load) => load.p50_millis },
        ],
        millis,
      ),
    ),
  );
}

function tiles({ load, shards, feed_lag, feed_sequence }: Status) {
  const [spent, budget] = [load.store_operations_per_second, load.store_budget_per_second];
  const isCounting = shards.every(({ kind, leader }) => kind !== "ledger" || leader !== null);
  const lateUsage = load.usage_lag_millis > PROMISED_USAGE_LAG_MS;
  return box(
    "columns tiles",
    panel("Databases", ...holdings(shards, load)),
    panel(
      "Management calls",
      figure(count(load.management_calls_per_second)),
      note("changes and tokens a second"),
    ),
    panel(
      "Store budget",
      figure(count(spent)),
      note(budget ? `of ${count(budget)} operations a second` : "no control node answers"),
      bar(budget ? spent / budget : 0, "Store budget in use"),
    ),
    panel("Feed lag", figure(count(feed_lag)), note(`entries behind ${count(feed_sequence)}`)),
    panel(
      "Usage lag",
      isCounting
        ? figure(millis(load.usage_lag_millis), lateUsage ? "bad" : undefined)
        : figure("Unknown", "idle"),
      note(isCounting ? "the promise is 5 s" : "a ledger shard has no leader"),
    ),
  );
}

/** Only a shard's leader counts its databases. */
function holdings(shards: Status["shards"], load: Load) {
  const data = shards.filter(({ kind }) => kind === "data");
  const silent = data.filter(({ leader }) => leader === null).length;
  if (silent > 0 || data.length === 0) {
    return [figure("Unknown", "idle"), note(`${counted(silent, "shard")} cannot say`)];
  }
  return [
    figure(count(sum(data, (shard) => shard.databases))),
    note(`${bytes(sum(data, (shard) => shard.bytes))}, ${count(load.awake_databases)} awake`),
  ];
}

function sites(status: Status) {
  const health = nodeHealth(status);
  const nodesOf = Map.groupBy(
    status.nodes.filter((node) => node.state !== "drained"),
    (node) => node.site,
  );
  return box(
    "columns sites",
    ...status.sites.map((it) => site(it, nodesOf.get(it.name) ?? [], health)),
  );
}

function site(
  { name, region, load }: Status["sites"][number],
  nodes: NodeState[],
  health: (node: NodeState) => Health,
) {
  const up = nodes.filter((node) => node.reachable).length;
  const well = up === nodes.length;
  const lamps = nodes.map((node) =>
    html("span", { class: health(node).tone, title: `${node.name}: ${health(node).text}` }),
  );
  const traffic = nodes.some((node) => node.roles.includes("edge"))
    ? `${count(load.queries_per_second)} queries/s, p99 ${millis(load.p99_millis)}`
    : `${count(load.store_operations_per_second)} store operations/s`;
  return html(
    "section",
    { class: "panel", "aria-label": name },
    box(
      "row spread",
      html(
        "span",
        {},
        html("strong", {}, link(name, "nodes", { filter: name })),
        html("span", { class: "note" }, ` ${region}`),
      ),
      badge(well ? "good" : up ? "warn" : "bad", `${up} of ${nodes.length} up`),
    ),
    box("lamps", ...lamps),
    note(traffic),
  );
}

function busiestShards(status: Status) {
  const { shard, leader, databases, requests } = SHARD_COLUMNS;
  const busiest = status.shards
    .filter(({ kind }) => kind === "data")
    .sort((a, b) => b.requests_per_second - a.requests_per_second);
  return table(
    [shard, leader, databases, requests],
    busiest.slice(0, TOP),
    "No shard has been placed.",
  );
}

async function fullestAccounts() {
  const { account, storage, limit, used } = ACCOUNT_COLUMNS;
  try {
    const page: OrganizationPage = await admin(["organizations"], {
      order: "fullest",
      limit: String(TOP),
    });
    return table(
      [account, storage, limit, used],
      page.organizations,
      "No account has a storage limit.",
    );
  } catch (error) {
    return failure(error);
  }
}
