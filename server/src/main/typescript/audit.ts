// The audit list of management calls.
import type { AuditPage } from "#api";
import { admin } from "./api.js";
import { html, patch } from "./dom.js";
import { time } from "./format.js";
import { badge, box, choice, heading, note, searchField } from "./parts.js";
import { pagedTable, type Column } from "./table.js";

const COLUMNS: Column<AuditPage["entries"][number]>[] = [
  { title: "Time", cell: (it) => time(it.time) },
  {
    title: "Caller",
    cell: ({ caller, api_token: token }) =>
      token ? twoLines(caller, `token ${token.name ?? `number ${token.id}`}`) : caller,
  },
  {
    title: "Status",
    cell: ({ status }) =>
      badge(status < 400 ? "good" : status < 500 ? "warn" : "bad", String(status)),
  },
  {
    title: "Call",
    cell: (it) =>
      twoLines(
        html("code", {}, `${it.method} ${it.path}`),
        Object.entries(it.details)
          .map((pair) => pair.join("="))
          .join(" "),
      ),
  },
  { title: "From", cell: (it) => twoLines(it.address, `at ${it.edge}`) },
  { title: "Request id", cell: (it) => html("code", { class: "faint" }, it.request_id) },
];

export function audit(_: URLSearchParams, signal: AbortSignal) {
  const organization = searchField("organization", "Account, then Enter");
  const database = searchField("database", "Database, then Enter");
  // Every ledger shard may have to read its whole list, which is too much for each key press.
  organization.dataset.appliesOn = database.dataset.appliesOn = "change";
  organization.size = database.size = 20;
  const caller = choice("caller", "Caller", {
    "": "Every caller",
    operator: "Operators",
    account: "Accounts",
    denied: "Denied",
    expiry: "Expiries",
  });
  const method = choice("method", "Method", {
    "": "Every method",
    POST: "POST",
    PUT: "PUT",
    PATCH: "PATCH",
    DELETE: "DELETE",
  });
  const fields = [organization, database, method, caller];
  const gaps = html("div", { class: "notice warn", hidden: true });

  async function load(cursor: string) {
    // Either field takes account/database, as the search for a database does.
    const typed = `${organization.value}/${database.value}`.toLowerCase().split("/");
    const names = typed.map((it) => it.trim());
    const [account = "", name = ""] = names.length > 2 ? names.filter(Boolean).slice(-2) : names;
    const filters = {
      organization: account,
      database: name,
      method: method.value,
      caller: caller.value,
    };
    const page: AuditPage = await admin(["audit"], { ...filters, cursor });
    const silent = [...page.unreachable, ...page.unreported];
    const reasons = [
      silent.length > 0 && `these have not reported: ${silent.join(", ")}`,
      page.lost_before && `a ledger shard was lost before ${page.lost_before}`,
    ].filter(Boolean);
    gaps.hidden = reasons.length === 0;
    patch(gaps, `Some calls may be missing, as ${reasons.join(", and ")}`);
    return { rows: page.entries, cursor: page.next_cursor };
  }

  const list = pagedTable(COLUMNS, load, "No call matches.", signal, fields);
  return [heading("Audit", ...fields), gaps, box("panel", list)];
}

function twoLines(first: Node | string, second: string) {
  return box("", first, note(second));
}
