// Accounts, against their storage limits.
import type { OrganizationPage } from "#api";
import { admin } from "./api.js";
import { bytes, NONE } from "./format.js";
import { badge, box, choice, heading, link, note, searchField, share } from "./parts.js";
import { numbers, pagedTable, type Column } from "./table.js";

type Account = OrganizationPage["organizations"][number];

export const ACCOUNT_COLUMNS: Record<
  | "account"
  | "state"
  | "databases"
  | "storage"
  | "limit"
  | "used"
  | "writes"
  | "read"
  | "jobs"
  | "audit",
  Column<Account>
> = {
  account: { title: "Account", cell: ({ slug }) => link(slug, "databases", { q: `${slug}/` }) },
  state: { title: "State", cell: state },
  databases: numbers("Databases", (it) => it.usage?.databases),
  storage: numbers("Storage", (it) => it.usage?.storage_bytes, bytes),
  limit: numbers("Limit", (it) => it.storage_limit_bytes, bytes),
  used: {
    title: "Used",
    number: true,
    cell: ({ usage, storage_limit_bytes: limit }) =>
      usage && limit !== null ? share(usage.storage_bytes / Math.max(1, limit), "Used") : NONE,
  },
  writes: numbers("Writes", (it) => it.usage?.writes),
  read: numbers("Rows read", (it) => it.usage?.rows_read),
  jobs: { title: "Jobs", cell: ({ slug }) => link("List", "jobs", { organization: slug }) },
  audit: { title: "Audit", cell: ({ slug }) => link("Calls", "audit", { organization: slug }) },
};

/** The most that one call gives. This order has no second page. */
const FULLEST = 200;

export function accounts(_: URLSearchParams, signal: AbortSignal) {
  const prefix = searchField("prefix", "Name starts with");
  const order = choice("order", "Order", { slug: "By name", fullest: "Closest to their limits" });
  const cut = note(`Only the ${FULLEST} closest to their limits are listed.`);
  cut.hidden = true;

  async function load(cursor: string) {
    prefix.disabled = order.value !== "slug";
    const start = prefix.value.trim().toLowerCase();
    const page: OrganizationPage = await admin(["organizations"], {
      order: order.value,
      prefix: prefix.disabled ? "" : start,
      limit: prefix.disabled ? String(FULLEST) : "",
      cursor,
    });
    cut.hidden = !prefix.disabled || page.organizations.length < FULLEST;
    return { rows: page.organizations, cursor: page.next_cursor };
  }

  const list = pagedTable(Object.values(ACCOUNT_COLUMNS), load, "No account matches.", signal, [
    prefix,
    order,
  ]);
  return [heading("Accounts", prefix, order), box("panel", list, cut)];
}

export function isOverLimit({ usage, storage_limit_bytes: limit }: Account) {
  return usage !== null && limit !== null && usage.storage_bytes > limit;
}

function state(account: Account) {
  if (account.suspended) {
    return badge("bad", account.deleting ? "Being deleted" : "Suspended");
  }
  if (account.quota_used_up) {
    return badge("bad", `Past its quota of ${account.quota_used_up}`);
  }
  if (!account.usage) {
    return badge("warn", "Usage unknown");
  }
  return isOverLimit(account) ? badge("bad", "Over its limit") : badge("good", "Within");
}
