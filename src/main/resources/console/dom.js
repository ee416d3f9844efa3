// The only code that makes nodes. A string always becomes text, never markup.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function fill(element, attributes, children) {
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
 * @param {Element} parent
 * @param {Child[]} children
 */
export function patch(parent, ...children) {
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

/**
 * @param {ChildNode} old
 * @param {ChildNode} next
 */
function change(old, next) {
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
