// Tables. However long a list is, the page holds only the rows that somebody has asked for.
import { html, patch } from "./dom.js";
import { count } from "./format.js";
import { box, failure, note } from "./parts.js";

/** @import { Child } from "./dom.js" */

/**
 * @template T
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: T) => Child} cell
 * @property {(row: T) => number | string} [order] what sorts by it
 * @property {boolean} [number] it is set to the right
 */

/**
 * @template T
 * @typedef {{ rows: T[], cursor: string | null }} Page
 */

const PAGE_ROWS = 100;
const TYPING_MS = 150;
const COLLATOR = new Intl.Collator("en", { numeric: true });

/**
 * @template T
 * @param {string} title
 * @param {(row: T) => number | null | undefined} value
 * @param {(value: number | null | undefined) => string} format
 * @returns {Column<T>}
 */
export function numbers(title, value, format = count) {
  return {
    title,
    number: true,
    cell: (row) => format(value(row)),
    order: (row) => value(row) ?? -1,
  };
}

/**
 * @template T
 * @param {Column<T>[]} columns
 * @param {T[]} rows
 * @param {string} ifEmpty
 */
export function table(columns, rows, ifEmpty) {
  const head = columns.map((column) => header(column, column.title));
  return rows.length ? frame(head, html("tbody", {}, ...lines(columns, rows))) : note(ifEmpty);
}

/**
 * A table of rows that are all at hand and keep changing. Its headers sort it.
 * @template T
 * @param {Column<T>[]} columns
 * @param {(row: T) => number} urgency the order until a header is chosen, highest first
 */
export function sortedTable(columns, urgency) {
  /** @type {T[]} */
  let rows = [];
  /** @type {(row: T) => number | string} */
  let order = urgency;
  let descending = true;
  let shown = PAGE_ROWS;
  const body = html("tbody");
  const summary = note();
  const more = html("button", { hidden: true }, "Show more");
  const head = columns.map((column) => {
    const by = column.order;
    const cell = header(column, by ? html("button", {}, column.title) : column.title);
    cell.addEventListener("click", () => {
      if (by) {
        descending = order === by ? !descending : Boolean(column.number);
        order = by;
        for (const other of head) {
          other.ariaSort = other !== cell ? null : descending ? "descending" : "ascending";
        }
        show(rows);
      }
    });
    return cell;
  });
  more.addEventListener("click", () => {
    shown += PAGE_ROWS;
    show(rows);
  });

  /** @param {T[]} latest */
  function show(latest) {
    rows = latest;
    const first = rows
      .map((row) => ({ row, key: order(row) }))
      .sort((a, b) => (descending ? compare(b.key, a.key) : compare(a.key, b.key)))
      .slice(0, shown)
      .map(({ row }) => row);
    patch(body, ...lines(columns, first));
    patch(summary, rows.length ? `${count(first.length)} of ${count(rows.length)}` : "None.");
    more.hidden = first.length === rows.length;
  }

  return { element: box("panel", frame(head, body), box("row spread", summary, more)), show };
}

/**
 * A table whose rows come from the edge a page at a time. A change to a field starts it again.
 * @template T
 * @param {Column<T>[]} columns
 * @param {(cursor: string) => Promise<Page<T>>} load
 * @param {string} ifEmpty
 * @param {HTMLElement[]} fields
 */
export function pagedTable(columns, load, ifEmpty, fields = []) {
  /** @type {Page<T>} */
  let shown = { rows: [], cursor: "" };
  let latest = 0;
  let typing = 0;
  const content = box("stack", note("Loading…"));
  const more = html("button", { hidden: true }, "Show more");

  /** A search of a large catalog gives short pages, so this goes on until it has enough. */
  async function extend() {
    const [mine, wanted] = [++latest, shown.rows.length + PAGE_ROWS / 4];
    more.hidden ||= shown.rows.length === 0;
    try {
      while (shown.cursor !== null && shown.rows.length < wanted) {
        const page = await load(shown.cursor);
        if (mine !== latest || !content.isConnected) {
          return;
        }
        shown = { rows: [...shown.rows, ...page.rows], cursor: page.cursor };
        patch(content, table(columns, shown.rows, page.cursor === null ? ifEmpty : "Searching…"));
      }
      more.hidden = shown.cursor === null;
    } catch (error) {
      if (mine === latest) {
        patch(content, failure(error));
      }
    }
  }

  more.addEventListener("click", () => void extend());
  for (const field of fields) {
    field.addEventListener(field.dataset.appliesOn ?? "input", () => {
      latest++;
      shown = { rows: [], cursor: "" };
      clearTimeout(typing);
      typing = setTimeout(() => void extend(), TYPING_MS);
    });
  }
  void extend();
  return box("stack", content, html("div", { class: "more" }, more));
}

/**
 * @param {number | string} a
 * @param {number | string} b
 */
function compare(a, b) {
  return typeof a === "number" ? a - Number(b) : COLLATOR.compare(a, String(b));
}

/**
 * @param {{ number?: boolean }} column
 * @param {Child} title
 */
function header(column, title) {
  return html("th", { scope: "col", class: column.number && "number" }, title);
}

/**
 * @param {Node[]} head
 * @param {Node} body
 */
function frame(head, body) {
  return box("scroll", html("table", {}, html("thead", {}, html("tr", {}, ...head)), body));
}

/**
 * @template T
 * @param {Column<T>[]} columns
 * @param {T[]} rows
 */
function lines(columns, rows) {
  return rows.map((row) =>
    html(
      "tr",
      {},
      ...columns.map((it) => html("td", { class: it.number && "number" }, it.cell(row))),
    ),
  );
}
