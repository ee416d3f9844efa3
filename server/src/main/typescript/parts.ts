// The small pieces that pages share.
import { html, type Child } from "./dom.js";
import { percent } from "./format.js";

export type Tone = "idle" | "good" | "warn" | "bad";

export function panel(title: string, ...children: Child[]) {
  return html(
    "section",
    { class: "panel", "aria-label": title },
    html("h2", {}, title),
    ...children,
  );
}

/** @param kind a class that lays the children out */
export function box(kind: string, ...children: Child[]) {
  return html("div", { class: kind }, ...children);
}

export function figure(text: string, tone?: Tone) {
  return box(`figure ${tone ?? ""}`, text);
}

export function note(...children: Child[]) {
  return html("p", { class: "note" }, ...children);
}

export function badge(tone: Tone, text: string) {
  return html("span", { class: `badge ${tone}` }, text);
}

export function notice(tone: Tone, title: string, ...children: Child[]) {
  return box(`notice ${tone}`, html("strong", {}, `${title} `), ...children);
}

export function failure(error: unknown) {
  const text = error instanceof Error ? error.message : String(error);
  return html("div", { class: "notice bad", role: "alert" }, text);
}

/** @param used a share of a limit */
export function bar(used: number, label: string) {
  const tone = used >= 1 ? "bad" : used >= 0.8 ? "warn" : undefined;
  return html("progress", { value: used.toFixed(3), class: tone, "aria-label": label });
}

/** @param used a share of a limit */
export function share(used: number, label: string) {
  return html("span", { class: "share" }, bar(used, label), percent(used));
}

export function facts(pairs: [string, Child][]) {
  const terms = pairs.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]);
  return html("dl", { class: "facts" }, ...terms);
}

export function address(page: string, parameters: Record<string, string> = {}) {
  return `#${page}?${new URLSearchParams(parameters).toString()}`;
}

export function link(text: string, page: string, parameters?: Record<string, string>) {
  return html("a", { href: address(page, parameters) }, text);
}

/** A field whose value is kept in the page's address, so that a reload or a link shows the same. */
export function remembered<F extends HTMLInputElement | HTMLSelectElement>(field: F, name: string) {
  const [page = "", query] = location.hash.slice(1).split("?");
  field.value = new URLSearchParams(query).get(name) ?? field.value;
  field.addEventListener("input", () => {
    const others = Object.fromEntries(new URLSearchParams(location.hash.split("?")[1]));
    history.replaceState(null, "", address(page, { ...others, [name]: field.value }));
  });
  return field;
}

export function searchField(name: string, label: string) {
  const attributes = { type: "search", placeholder: label, "aria-label": label, size: 30 };
  return remembered(html("input", { ...attributes, spellcheck: "false" }), name);
}

/** @param options each value, with its text */
export function choice(name: string, label: string, options: Record<string, string>) {
  const items = Object.entries(options).map(([value, text]) => html("option", { value }, text));
  return remembered(html("select", { "aria-label": label }, ...items), name);
}

export function heading(title: string, ...controls: Child[]) {
  return box("row spread", html("h1", {}, title), box("row", ...controls));
}
