// The audit list of management calls.
import { admin } from "./api.js";
import { html, patch } from "./dom.js";
import { time } from "./format.js";
import { badge, box, choice, heading, note, searchField } from "./parts.js";
import { pagedTable } from "./table.js";

/** @import { AuditPage } from "#api" */

/** @type {import("./table.js").Column<AuditPage["entries"][number]>[]} */
const COLUMNS = [
  { title: "Time", cell: (it) => time(it.time) },
  { title: "Caller", cell: (it) => it.caller },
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

/** @type {import("./main.js").Page} */
export function audit() {
  const organization = searchField("organization", "Account, then Enter");
  // Every edge may have to read its whole list, which is too much for each key press.
  organization.dataset.appliesOn = "change";
  const caller = choice("caller", "Caller", {
    "": "Every caller",
    operator: "Operators",
    account: "Accounts",
    denied: "Denied",
  });
  const gaps = html("div", { class: "notice warn", hidden: true });

  /** @param {string} cursor */
  async function load(cursor) {
    const filters = { organization: organization.value.trim(), caller: caller.value };
    /** @type {AuditPage} */
    const page = await admin(["audit"], { ...filters, cursor });
    gaps.hidden = page.unreachable.length === 0;
    patch(
      gaps,
      `The calls of these edges are missing, as they do not answer: ${page.unreachable.join(", ")}`,
    );
    return { rows: page.entries, cursor: page.next_cursor };
  }

  const list = pagedTable(COLUMNS, load, "No call matches.", [organization, caller]);
  return [heading("Audit", organization, caller), gaps, box("panel", list)];
}

/**
 * @param {Node | string} first
 * @param {string} second
 */
function twoLines(first, second) {
  return box("", first, note(second));
}
