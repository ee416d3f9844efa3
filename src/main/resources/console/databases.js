// The search for a database.
import { admin } from "./api.js";
import { NONE, time } from "./format.js";
import { box, heading, link, note, searchField } from "./parts.js";
import { shardLink } from "./shards.js";
import { pagedTable } from "./table.js";

/** @import { DatabasePage } from "#api" */

/** @type {import("./table.js").Column<DatabasePage["databases"][number]>[]} */
const COLUMNS = [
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

/** @type {import("./main.js").Page} */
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
 * @param {string[]} segments the call that lists them
 * @param {string} ifEmpty
 * @param {() => Record<string, string>} parameters
 * @param {HTMLElement[]} fields what the parameters come from
 */
export function databaseTable(segments, ifEmpty, parameters = () => ({}), fields = []) {
  /** @param {string} cursor */
  async function load(cursor) {
    /** @type {DatabasePage} */
    const page = await admin(segments, { ...parameters(), cursor });
    return { rows: page.databases, cursor: page.next_cursor };
  }
  return pagedTable(COLUMNS, load, ifEmpty, fields);
}

/**
 * @param {string} organization
 * @param {string} name
 */
export function databaseLink(organization, name) {
  return link(name, "database", { organization, name });
}
