// One database: what it is, where it lives, its branches, and a SQL box.
import type { LocatedDatabase } from "#api";
import { admin } from "./api.js";
import { databaseLink, databaseTable } from "./databases.js";
import { html, patch } from "./dom.js";
import { bytes, count, time } from "./format.js";
import { badge, box, facts, failure, heading, link, note, panel } from "./parts.js";
import { shardLink } from "./shards.js";
import { sqlBox } from "./sql.js";

export function database(parameters: URLSearchParams) {
  const organization = parameters.get("organization") ?? "";
  const name = parameters.get("name") ?? "";
  const path = ["organizations", organization, "databases", name];
  const summary = box("columns tiles", note("Loading…"));

  async function refresh() {
    try {
      patch(summary, ...describe(await admin(path)));
    } catch (error) {
      patch(summary, failure(error));
    }
  }

  void refresh();
  return [
    heading(`${organization} / ${name}`, link("Account", "accounts", { prefix: organization })),
    summary,
    sqlBox(organization, name, () => void refresh()),
    panel("Branches", databaseTable([...path, "branches"], "It has no branches.")),
  ];
}

function describe({ usage, configuration, parent, ...it }: LocatedDatabase) {
  const guards = [
    configuration.block_reads && badge("bad", "Reads blocked"),
    configuration.block_writes && badge("warn", "Writes blocked"),
    configuration.delete_protection && badge("good", "Protected"),
  ];
  const limit = Number(configuration.size_limit);
  return [
    panel(
      "Identity",
      facts([
        ["Id", html("code", {}, it.id)],
        ["Group", it.group],
        ["Created", time(it.created_at)],
        ["Branch of", parent ? databaseLink(it.organization, parent.name) : "nothing"],
      ]),
      guards.some(Boolean) && box("row", ...guards),
    ),
    panel(
      "Place",
      facts([
        ["Shard", shardLink(it.shard)],
        ["Leader", link(it.leader, "nodes", { filter: it.leader })],
        ["Replicas", it.replicas.join(", ")],
        ["History from", time(it.history_from)],
      ]),
    ),
    panel(
      "Usage",
      facts([
        ["Storage", bytes(usage.storage_bytes) + (limit ? ` of ${bytes(limit)}` : "")],
        ["Writes", count(usage.writes)],
        ["Rows written", count(usage.rows_written)],
        ["Rows read", count(usage.rows_read)],
      ]),
    ),
  ];
}
