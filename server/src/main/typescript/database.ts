// One database: what it is, where it lives, its branches, and a SQL box.
import type { LocatedDatabase, OrganizationPage } from "#api";
import { isOverLimit } from "./accounts.js";
import { admin, Refusal } from "./api.js";
import { databaseTable, parentLink } from "./databases.js";
import { html, patch } from "./dom.js";
import { bytes, count, time } from "./format.js";
import { keepFresh } from "./live.js";
import {
  address,
  badge,
  box,
  facts,
  failure,
  heading,
  link,
  note,
  notice,
  panel,
} from "./parts.js";
import { shardLink } from "./shards.js";
import { sqlBox } from "./sql.js";

export function database(parameters: URLSearchParams, signal: AbortSignal) {
  const organization = parameters.get("organization") ?? "";
  const name = parameters.get("name") ?? "";
  const path = ["organizations", organization, "databases", name];
  const warnings = box("stack");
  const summary = box("columns cards", note("Loading…"));
  const sql = box("stack");
  const tools = box(
    "stack",
    sql,
    panel("Branches", databaseTable([...path, "branches"], "It has no branches.", signal)),
  );

  // A name can pass to another database, and the page keeps to the one that it was opened for.
  let id = parameters.get("id");
  const before = parameters.get("before");
  const isMeant = (it: LocatedDatabase) =>
    id ? it.id === id : !before || Date.parse(it.created_at) <= Date.parse(before);

  function showGone(successor?: LocatedDatabase) {
    const later =
      successor && link("a later database", "database", { organization, name, id: successor.id });
    const title = (id ?? before) ? "This database has been deleted." : "There is no such database.";
    patch(
      warnings,
      notice("warn", title, later && "Its name now belongs to ", later, later && "."),
    );
    summary.hidden = tools.hidden = true;
  }

  async function refresh() {
    try {
      const [found, blocked] = await Promise.all([
        admin<LocatedDatabase>(path),
        blockOf(organization),
      ]);
      if (signal.aborted) {
        return;
      }
      if (!isMeant(found)) {
        showGone(found);
        return;
      }
      id = found.id;
      if (!sql.hasChildNodes()) {
        // So that a reload, or going back, keeps to it too.
        history.replaceState(null, "", address("database", { organization, name, id }));
        sql.append(sqlBox({ organization, name, id }, () => void refresh()));
      }
      patch(warnings, blocked);
      patch(summary, ...describe(found));
      summary.hidden = tools.hidden = false;
    } catch (error) {
      if (error instanceof Refusal && error.status === 404) {
        showGone();
      } else {
        summary.hidden ||= !sql.hasChildNodes();
        const age = !summary.hidden && note("The facts below are the last that were known.");
        patch(warnings, failure(error), age);
      }
    }
  }

  void refresh();
  void keepFresh(refresh, signal);
  const links = [
    link("Account", "accounts", { prefix: organization }),
    link("Calls", "audit", { organization, database: name }),
  ];
  return [heading(`${organization} / ${name}`, ...links), warnings, summary, tools];
}

async function blockOf(slug: string) {
  const page: OrganizationPage = await admin(["organizations"], { prefix: slug, limit: "1" });
  const account = page.organizations.find((it) => it.slug === slug);
  if (account?.suspended) {
    return notice("bad", "Its account is suspended.", "Its queries and changes are refused.");
  }
  if (account?.quota_used_up) {
    return notice("bad", `Its account is past its quota of ${account.quota_used_up}.`);
  }
  return (
    account &&
    isOverLimit(account) &&
    notice(
      "bad",
      "Its account is over its storage limit.",
      `${slug} uses ${bytes(account.usage?.storage_bytes)} of ${bytes(account.storage_limit_bytes)}. `,
      "Writes that grow are refused. Reads and deletes work.",
    )
  );
}

function describe(it: LocatedDatabase) {
  const { usage, configuration } = it;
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
        ["Expires", configuration.expires_at ? time(configuration.expires_at) : "never"],
        ["Branch of", parentLink(it) ?? "nothing"],
      ]),
      guards.some(Boolean) && box("row", ...guards),
    ),
    panel(
      "Place",
      facts([
        ["Shard", shardLink(it.shard)],
        ["Leader", link(it.leader, "nodes", { filter: it.leader })],
        ["Replicas", it.replicas.join(", ")],
        ["Read regions", [configuration.read_regions ?? "none"].flat().join(", ")],
        ["Reads served by", readers(it)],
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
        ["Requests", count(usage.requests)],
        ["CPU in ms", count(usage.cpu_ms)],
      ]),
    ),
  ];
}

function readers({ leader, reads_by_copy: copies }: LocatedDatabase) {
  const others = Object.entries(copies).map(([node, rate]) => `${node} (${count(rate)} a second)`);
  return [leader, ...others].join(", ");
}
