// The small pieces that pages share.
import { html } from "./dom.js";
import { percent } from "./format.js";

/** @import { Child } from "./dom.js" */
/** @typedef {"idle" | "good" | "warn" | "bad"} Tone */

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function panel(title, ...children) {
  return html(
    "section",
    { class: "panel", "aria-label": title },
    html("h2", {}, title),
    ...children,
  );
}

/**
 * @param {string} kind a class that lays the children out
 * @param {Child[]} children
 */
export function box(kind, ...children) {
  return html("div", { class: kind }, ...children);
}

/**
 * @param {string} text
 * @param {Tone} [tone]
 */
export function figure(text, tone) {
  return box(`figure ${tone ?? ""}`, text);
}

/** @param {Child[]} children */
export function note(...children) {
  return html("p", { class: "note" }, ...children);
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function badge(tone, text) {
  return html("span", { class: `badge ${tone}` }, text);
}

/** @param {unknown} error */
export function failure(error) {
  const text = error instanceof Error ? error.message : String(error);
  return html("div", { class: "notice bad", role: "alert" }, text);
}

/**
 * @param {number} used a share of a limit
 * @param {string} label
 */
export function bar(used, label) {
  const tone = used >= 1 ? "bad" : used >= 0.8 ? "warn" : undefined;
  return html("progress", { value: used.toFixed(3), class: tone, "aria-label": label });
}

/**
 * @param {number} used a share of a limit
 * @param {string} label
 */
export function share(used, label) {
  return html("span", { class: "share" }, bar(used, label), percent(used));
}

/** @param {[string, Child][]} pairs */
export function facts(pairs) {
  const terms = pairs.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]);
  return html("dl", { class: "facts" }, ...terms);
}

/**
 * @param {string} page
 * @param {Record<string, string>} parameters
 */
export function address(page, parameters = {}) {
  return `#${page}?${new URLSearchParams(parameters).toString()}`;
}

/**
 * @param {string} text
 * @param {string} page
 * @param {Record<string, string>} [parameters]
 */
export function link(text, page, parameters) {
  return html("a", { href: address(page, parameters) }, text);
}

/**
 * A field whose value is kept in the page's address, so that a reload or a link shows the same.
 * @template {HTMLInputElement | HTMLSelectElement} F
 * @param {F} field
 * @param {string} name
 */
export function remembered(field, name) {
  const [page = "", query] = location.hash.slice(1).split("?");
  field.value = new URLSearchParams(query).get(name) ?? field.value;
  field.addEventListener("input", () => {
    const others = Object.fromEntries(new URLSearchParams(location.hash.split("?")[1]));
    history.replaceState(null, "", address(page, { ...others, [name]: field.value }));
  });
  return field;
}

/**
 * @param {string} name
 * @param {string} label
 */
export function searchField(name, label) {
  const attributes = { type: "search", placeholder: label, "aria-label": label, size: 30 };
  return remembered(html("input", { ...attributes, spellcheck: "false" }), name);
}

/**
 * @param {string} name
 * @param {string} label
 * @param {Record<string, string>} options each value, with its text
 */
export function choice(name, label, options) {
  const items = Object.entries(options).map(([value, text]) => html("option", { value }, text));
  return remembered(html("select", { "aria-label": label }, ...items), name);
}

/**
 * @param {string} title
 * @param {Child[]} controls
 */
export function heading(title, ...controls) {
  return box("row spread", html("h1", {}, title), box("row", ...controls));
}
