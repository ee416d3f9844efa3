// Tables. However long a list is, the page holds only the rows that somebody has asked for.
import { html, patch, type Child } from "./dom.js";
import { count } from "./format.js";
import { keepFresh } from "./live.js";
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
const STEP_ROWS = 25;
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

/**
 * A table whose rows come from the edge a page at a time, and are read again until `signal` aborts.
 * A change to a field starts it anew.
 */
export function pagedTable<T>(
  columns: Column<T>[],
  load: (cursor: string) => Promise<Page<T>>,
  ifEmpty: string,
  signal: AbortSignal,
  fields: HTMLElement[] = [],
) {
  const start: Page<T> = { rows: [], cursor: "" };
  let shown = start;
  let latest = 0;
  let reading = false;
  let typing = 0;
  const content = box("stack", note("Loading…"));
  const trouble = html("div", { hidden: true });
  const more = html("button", { hidden: true }, "Show more");

  function show(page: Page<T>) {
    shown = page;
    patch(content, table(columns, page.rows, page.cursor === null ? ifEmpty : "Searching…"));
  }

  /** A search of a large catalog gives short pages, so this goes on until it has enough. */
  async function read(from: Page<T>, wanted: number, onPage?: (page: Page<T>) => void) {
    const mine = ++latest;
    reading = true;
    try {
      let all = from;
      while (all.cursor !== null && all.rows.length < wanted) {
        const page = await load(all.cursor);
        if (mine !== latest || signal.aborted) {
          return;
        }
        all = { rows: [...all.rows, ...page.rows], cursor: page.cursor };
        onPage?.(all);
      }
      show(all);
      more.hidden = all.cursor === null;
      trouble.hidden = true;
    } catch (error) {
      if (mine !== latest) {
        return;
      }
      trouble.hidden = false;
      patch(trouble, failure(error), shown.rows.length > 0 && note("These rows may be old."));
      if (shown === start) {
        patch(content);
      }
    }
    reading = false;
  }

  const extend = () => void read(shown, shown.rows.length + STEP_ROWS, show);
  more.addEventListener("click", extend);
  for (const field of fields) {
    field.addEventListener(field.dataset.appliesOn ?? "input", () => {
      latest++;
      shown = start;
      reading = more.hidden = true;
      clearTimeout(typing);
      typing = setTimeout(extend, TYPING_MS);
    });
  }
  extend();
  void keepFresh(async () => {
    if (!reading) {
      await read(start, Math.max(STEP_ROWS, shown.rows.length));
    }
  }, signal);
  return box("stack", trouble, content, html("div", { class: "more" }, more));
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
