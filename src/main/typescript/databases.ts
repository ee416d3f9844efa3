// The search for a database.
import type { DatabasePage } from "#api";
import { admin } from "./api.js";
import { NONE, time } from "./format.js";
import { box, heading, link, note, searchField } from "./parts.js";
import { shardLink } from "./shards.js";
import { pagedTable, type Column } from "./table.js";

const COLUMNS: Column<DatabasePage["databases"][number]>[] = [
  { title: "Database", cell: (it) => databaseLink(it.organization, it.name) },
  {
    title: "Account",
    cell: (it) => link(it.organization, "accounts", { prefix: it.organization }),
  },
  { title: "Group", cell: (it) => it.group },
  {
    title: "Branch of",
    cell: (it) => (it.parent ? databaseLink(it.organization, it.parent.name) : NONE),
  },
  { title: "Shard", cell: (it) => shardLink(it.shard) },
  { title: "Created", cell: (it) => time(it.created_at) },
];

export function databases() {
  const query = searchField("q", "name, or account/name");
  const list = databaseTable(
    ["databases"],
    "No database matches.",
    () => {
      const [prefix = "", organization = ""] = query.value
        .trim()
        .toLowerCase()
        .split("/")
        .reverse();
      return { prefix, organization };
    },
    [query],
  );
  return [
    heading("Databases", query),
    box("panel", list),
    note("A search matches the start of a name."),
  ];
}

/**
 * @param segments the call that lists them
 * @param fields what the parameters come from
 */
export function databaseTable(
  segments: string[],
  ifEmpty: string,
  parameters: () => Record<string, string> = () => ({}),
  fields: HTMLElement[] = [],
) {
  async function load(cursor: string) {
    const page: DatabasePage = await admin(segments, { ...parameters(), cursor });
    return { rows: page.databases, cursor: page.next_cursor };
  }
  return pagedTable(COLUMNS, load, ifEmpty, fields);
}

export function databaseLink(organization: string, name: string) {
  return link(name, "database", { organization, name });
}
