// The only code that makes nodes. A string always becomes text, never markup.

export type Child = Node | string | false | null | undefined;

type Attributes = Record<string, string | number | boolean | undefined>;

export function html<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  attributes: Attributes = {},
  ...children: Child[]
) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag: keyof SVGElementTagNameMap, attributes: Attributes, ...children: Child[]) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fill<E extends Element>(element: E, attributes: Attributes, children: Child[]) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) {
      element.setAttribute(name, String(value));
    }
  }
  element.append(...children.flatMap((child) => (child ? [child] : [])));
  return element;
}

/**
 * Gives `parent` these children by changing only what differs, so that a refresh keeps the focus,
 * the selection and the scroll. Listeners are not carried over, so the children must have none.
 */
export function patch(parent: Element, ...children: Child[]) {
  const wanted = [...html("div", {}, ...children).childNodes];
  const present = [...parent.childNodes];
  wanted.forEach((next, index) => {
    const old = present[index];
    if (!old) {
      parent.append(next);
    } else if (!old.isEqualNode(next)) {
      change(old, next);
    }
  });
  for (const extra of present.slice(wanted.length)) {
    extra.remove();
  }
}

function change(old: ChildNode, next: ChildNode) {
  if (!(old instanceof Element && next instanceof Element) || old.tagName !== next.tagName) {
    old.replaceWith(next);
    return;
  }
  for (const name of old.getAttributeNames().filter((it) => !next.hasAttribute(it))) {
    old.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    old.setAttribute(name, value);
  }
  patch(old, ...next.childNodes);
}
