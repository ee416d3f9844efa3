// Tables. However long a list is, the page holds only the rows that somebody has asked for.
import { html, patch, type Child } from "./dom.js";
import { count } from "./format.js";
import { box, failure, note } from "./parts.js";

export interface Column<T> {
  title: string;
  cell: (row: T) => Child;
  /** What sorts by it. */
  order?: (row: T) => number | string;
  /** It is set to the right. */
  number?: boolean;
}

interface Page<T> {
  rows: T[];
  cursor: string | null;
}

const PAGE_ROWS = 100;
const TYPING_MS = 150;
const COLLATOR = new Intl.Collator("en", { numeric: true });

export function numbers<T>(
  title: string,
  value: (row: T) => number | null | undefined,
  format: (value: number | null | undefined) => string = count,
): Column<T> {
  return {
    title,
    number: true,
    cell: (row) => format(value(row)),
    order: (row) => value(row) ?? -1,
  };
}

export function table<T>(columns: Column<T>[], rows: T[], ifEmpty: string) {
  const head = columns.map((column) => header(column, column.title));
  return rows.length ? frame(head, html("tbody", {}, ...lines(columns, rows))) : note(ifEmpty);
}

/**
 * A table of rows that are all at hand and keep changing. Its headers sort it.
 * @param urgency the order until a header is chosen, highest first
 */
export function sortedTable<T>(columns: Column<T>[], urgency: (row: T) => number) {
  let rows: T[] = [];
  let order: (row: T) => number | string = urgency;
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

  function show(latest: T[]) {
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

/** A table whose rows come from the edge a page at a time. A change to a field starts it again. */
export function pagedTable<T>(
  columns: Column<T>[],
  load: (cursor: string) => Promise<Page<T>>,
  ifEmpty: string,
  fields: HTMLElement[] = [],
) {
  let shown: Page<T> = { rows: [], cursor: "" };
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

function compare(a: number | string, b: number | string) {
  return typeof a === "number" ? a - Number(b) : COLLATOR.compare(a, String(b));
}

function header(column: { number?: boolean }, title: Child) {
  return html("th", { scope: "col", class: column.number && "number" }, title);
}

function frame(head: Node[], body: Node) {
  return box("scroll", html("table", {}, html("thead", {}, html("tr", {}, ...head)), body));
}

function lines<T>(columns: Column<T>[], rows: T[]) {
  return rows.map((row) =>
    html(
      "tr",
      {},
      ...columns.map((it) => html("td", { class: it.number && "number" }, it.cell(row))),
    ),
  );
}
