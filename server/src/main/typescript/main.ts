// The frame: signing in, going between pages, and the keyboard.
import { accounts } from "./accounts.js";
import { session } from "./api.js";
import { audit } from "./audit.js";
import { database } from "./database.js";
import { databases } from "./databases.js";
import { html, patch } from "./dom.js";
import { counted, time } from "./format.js";
import { impact } from "./health.js";
import { job, jobs } from "./jobs.js";
import { live, poll } from "./live.js";
import { nodes } from "./nodes.js";
import { overview } from "./overview.js";
import { address, badge, box, failure, note, notice } from "./parts.js";
import { shards } from "./shards.js";
import { addressWithDoubts, adoptDoubts } from "./writes.js";

/** Makes a page's content. The signal aborts when the page is left. */
export type Page = (parameters: URLSearchParams, signal: AbortSignal) => Node[];

const MENU = { overview, nodes, shards, accounts, databases, audit, jobs };
const PAGES = new Map(Object.entries({ ...MENU, database, job }));
const OTHER_EDGES = 5;
const THEME = "flotilla-theme";

document.documentElement.dataset.theme = localStorage.getItem(THEME) ?? "";
adoptDoubts();
if (session.isOpen()) {
  showConsole();
} else {
  showGate();
}

function showGate() {
  const token = html("input", { type: "password", required: true, autocomplete: "off" });
  const outcome = box(
    "stack",
    note("It is admin_token in cluster.json. This tab keeps it until it closes."),
  );
  const submit = html("button", { class: "primary" }, "Sign in");
  const form = html(
    "form",
    { class: "panel gate" },
    brand(),
    html("label", {}, "Admin token", token),
    submit,
    outcome,
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    if (submit.disabled) {
      return;
    }
    submit.disabled = true;
    session.open(token.value.trim()).then(showConsole, (error: unknown) => {
      submit.disabled = false;
      patch(outcome, failure(error));
    });
  });
  document.body.replaceChildren(form);
  token.focus();
}

function showConsole() {
  const links = Object.keys(MENU).map((page, index) =>
    html(
      "a",
      { href: `#${page}`, "aria-keyshortcuts": index + 1 },
      titleOf(page),
      html("kbd", { "aria-hidden": "true" }, String(index + 1)),
    ),
  );
  const menu = box(
    "",
    brand(),
    html("nav", {}, ...links),
    button("Switch theme", switchTheme),
    button("Sign out", () => {
      session.close();
    }),
  );
  const search = html("input", {
    placeholder: "Find a database",
    "aria-label": "Find a database",
    spellcheck: "false",
  });
  const form = html("form", { role: "search" }, search, html("kbd", {}, "/"));
  const pulse = html("div", { role: "status" });
  const outage = html("div", { class: "outage", role: "alert", hidden: true });
  const main = html("main", { tabindex: -1 });
  document.body.replaceChildren(
    box(
      "frame",
      html("aside", { class: "side" }, menu),
      html("header", { class: "top" }, form, pulse, outage),
      main,
    ),
  );

  let visit = new AbortController();
  const route = () => {
    visit.abort();
    visit = new AbortController();
    const [wanted = "", query] = location.hash.slice(1).split("?");
    const name = PAGES.has(wanted) ? wanted : "overview";
    main.replaceChildren(
      ...(PAGES.get(name) ?? overview)(new URLSearchParams(query), visit.signal),
    );
    main.focus({ preventScroll: true });
    document.title = `${titleOf(name)} · Flotilla`;
    for (const link of links) {
      link.ariaCurrent = link.hash.startsWith(`#${name}`) ? "page" : null;
    }
  };
  addEventListener("hashchange", route);
  route();

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = address("databases", { q: search.value });
    form.reset();
  });
  listenForShortcuts(search, links, main);
  void poll(() => {
    patch(pulse, fleetState());
    patch(outage, live.error && edgeOutage());
    outage.hidden = !live.error;
    main.classList.toggle("stale", live.error !== null);
  });
}

function listenForShortcuts(search: HTMLElement, links: HTMLElement[], main: HTMLElement) {
  addEventListener("keydown", (event) => {
    const typing = document.activeElement?.matches("input, textarea, select");
    if (event.key === "Escape") {
      main.focus({ preventScroll: true });
    } else if (typing || event.ctrlKey || event.metaKey || event.altKey) {
      return;
    } else if (event.key === "/") {
      event.preventDefault();
      search.focus();
    } else {
      links[Number(event.key) - 1]?.click();
    }
  });
}

function fleetState() {
  if (live.error || !live.status) {
    return badge("bad", "Not live");
  }
  const { stuck } = live.status;
  const trouble = impact(live.status, live.earlier);
  return stuck.length
    ? badge(trouble?.tone ?? "warn", trouble?.text ?? `${counted(stuck.length, "thing")} stuck`)
    : badge("good", "Live");
}

function edgeOutage() {
  const last = live.history.at(-1);
  const others = (live.status?.nodes ?? [])
    .flatMap(({ name, url }) => (url && url !== location.origin ? [{ name, url }] : []))
    .slice(0, OTHER_EDGES)
    .map(({ name, url }) => html("a", { href: `${url}/console${addressWithDoubts()}` }, name));
  return notice(
    "bad",
    "This edge does not answer.",
    last && `All below is as of ${time(new Date(last.time).toISOString())}, and may be wrong now.`,
    others.length > 0 && box("row", "Go to another edge:", ...others),
  );
}

function switchTheme() {
  const { dataset } = document.documentElement;
  const isDark = dataset.theme
    ? dataset.theme === "dark"
    : matchMedia("(prefers-color-scheme: dark)").matches;
  dataset.theme = isDark ? "light" : "dark";
  localStorage.setItem(THEME, dataset.theme);
}

function brand() {
  return box(
    "brand",
    html("img", { src: "/console/icon.svg", alt: "", width: 26, height: 26 }),
    "Flotilla",
  );
}

function button(text: string, onClick: () => void) {
  const element = html("button", {}, text);
  element.addEventListener("click", onClick);
  return element;
}

function titleOf(page: string) {
  return page.charAt(0).toUpperCase() + page.slice(1);
}
