// The search for a database.
import type { DatabasePage } from "#api";
import { admin } from "./api.js";
import { NONE, time } from "./format.js";
import { box, heading, link, note, searchField } from "./parts.js";
import { shardLink } from "./shards.js";
import { pagedTable, type Column } from "./table.js";

type Database = DatabasePage["databases"][number];

const COLUMNS: Column<Database>[] = [
  { title: "Database", cell: (it) => databaseLink(it) },
  {
    title: "Account",
    cell: (it) => link(it.organization, "accounts", { prefix: it.organization }),
  },
  { title: "Group", cell: (it) => it.group },
  {
    title: "Branch of",
    cell: (it) => parentLink(it) ?? NONE,
  },
  { title: "Shard", cell: (it) => shardLink(it.shard) },
  { title: "Created", cell: (it) => time(it.created_at) },
];

export function databases(_: URLSearchParams, signal: AbortSignal) {
  const query = searchField("q", "name, account/name, URL or id");
  const list = databaseTable(
    ["databases"],
    "No database matches.",
    signal,
    () => understand(query.value.trim().toLowerCase()),
    [query],
  );
  return [
    heading("Databases", query),
    box("panel", list),
    note("A search matches the start of a name. One for an id reads the whole catalog."),
  ];
}

/** The search for what an operator may paste: an id, either form of URL, or names. */
function understand(text: string): Record<string, string> {
  if (/^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/.test(text)) {
    return { id: text };
  }
  const url =
    /\/db\/(?<organization>[^/]+)\/(?<prefix>[^/?#]*)/.exec(text) ??
    /^(\w+:\/\/)?(?<prefix>[\w-]+)--(?<organization>[\w-]+)\./.exec(text);
  const slash = text.indexOf("/");
  return url
    ? { ...url.groups }
    : { organization: text.slice(0, Math.max(0, slash)), prefix: text.slice(slash + 1) };
}

/**
 * @param segments the call that lists them
 * @param fields what the parameters come from
 */
export function databaseTable(
  segments: string[],
  ifEmpty: string,
  signal: AbortSignal,
  parameters: () => Record<string, string> = () => ({}),
  fields: HTMLElement[] = [],
) {
  async function load(cursor: string) {
    const asked = parameters();
    if (!/^[a-z\d-]*$/.test(asked.organization ?? "")) {
      throw new Error("That is not a database's name, URL or id.");
    }
    const page: DatabasePage = await admin(segments, { ...asked, cursor });
    return { rows: page.databases, cursor: page.next_cursor };
  }
  return pagedTable(COLUMNS, load, ifEmpty, signal, fields);
}

function databaseLink({ organization, name, id }: Database) {
  return link(name, "database", { organization, name, id });
}

/** An old branch knows only its parent's name, and that the parent is older than itself. */
export function parentLink({ organization, parent, created_at }: Database) {
  const which: Record<string, string> = parent?.id ? { id: parent.id } : { before: created_at };
  return parent && link(parent.name, "database", { organization, name: parent.name, ...which });
}
