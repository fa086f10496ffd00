// Makes elements. A string always becomes a text node, so no row's text is ever parsed as HTML.

/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...Child} children Those that are empty or false are left out.
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  for (const child of children) if (child) made.append(child);
  return made;
}

/**
 * @template {HTMLElement} [Kind=HTMLElement]
 * @param {string} id
 * @param {new () => Kind} [kind]
 */
export function byId(id, kind) {
  const found = document.getElementById(id);
  if (!(found instanceof (kind ?? HTMLElement))) throw new Error(`the page lacks #${id}`);
  return /** @type {Kind} */ (found);
}

/**
 * Replaces an element's children, unless they would look the same, which keeps selected text
 * selected. The keyboard's focus moves to the new element with the same `data-key`.
 * @param {HTMLElement} parent
 * @param {...Child} children
 */
export function show(parent, ...children) {
  const fresh = element("div", "", ...children);
  if (fresh.innerHTML === parent.innerHTML) return;
  const key = parent.querySelector(":focus")?.getAttribute("data-key");
  parent.replaceChildren(...fresh.childNodes);
  const successor = key && parent.querySelector(`[data-key="${CSS.escape(key)}"]`);
  if (successor instanceof HTMLElement) successor.focus({ preventScroll: true });
}

/**
 * @param {string} key Identifies it to {@link show}.
 * @param {() => void} onClick
 * @param {...Child} children
 */
export function button(key, onClick, ...children) {
  const made = element("button", "", ...children);
  made.dataset.key = key;
  made.onclick = onClick;
  return made;
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function table(headings, rows) {
  const head = element("tr", "", ...headings.map((heading) => element("th", "", heading)));
  const body = rows.map((row) => element("tr", "", ...row.map((cell) => element("td", "", cell))));
  return element("table", "", element("thead", "", head), element("tbody", "", ...body));
}
