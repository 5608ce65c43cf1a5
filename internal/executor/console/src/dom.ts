// Builds and updates the page from nodes. A string only ever becomes a text node or an attribute's value.

export type Child = Node | string | false | undefined;
type Attributes = Record<string, string | number>;

function fill<E extends Element>(element: E, attributes: Attributes, children: Child[]): E {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children.filter((child) => child !== false && child !== undefined));
  return element;
}

export const h = (tag: keyof HTMLElementTagNameMap, attributes: Attributes, ...children: Child[]) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag: keyof SVGElementTagNameMap, attributes: Attributes, ...children: Child[]) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const byId = <E extends HTMLElement = HTMLElement>(id: string) => document.getElementById(id) as E;

/** Replaces an element's content, touching only what differs, so that focus and a selection survive each refresh. */
export function show(id: string, ...children: Child[]): void {
  const [target, focused] = [byId(id), document.activeElement];
  const label = target.contains(focused) && focused?.getAttribute("aria-label");
  patchChildren(target, h("div", {}, ...children));
  // If rows have moved, the focused button now acts on another.
  if (label && focused instanceof HTMLElement && focused.getAttribute("aria-label") !== label) {
    focused.blur();
    target.querySelector<HTMLElement>(`[aria-label="${CSS.escape(label)}"]`)?.focus();
  }
}

function patchChildren(target: Element, source: Element): void {
  const [before, after] = [[...target.childNodes], [...source.childNodes]];
  for (const extra of before.slice(after.length)) extra.remove();
  for (const [i, next] of after.entries()) {
    const old = before[i];
    if (!old) target.append(next);
    else if (!old.isEqualNode(next)) patch(old, next);
  }
}

function patch(old: ChildNode, next: ChildNode): void {
  if (!(old instanceof Element && next instanceof Element && old.tagName === next.tagName)) {
    old.replaceWith(next);
    return;
  }
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) old.setAttribute(name, value);
  patchChildren(old, next);
}

/** A heading, how to show a row's cell, and the cell's style. */
export type Column<Row> = [title: string, cell: (row: Row) => Child | Child[], style?: "number" | "prose" | "wraps"];

export function table<Row>(columns: Column<Row>[], rows: Row[]): Element {
  const head = columns.map(([title, , style = ""]) => h("th", { scope: "col", class: style }, title));
  const line = (row: Row) =>
    columns.map(([title, cell, style = ""]) => h("td", { class: style, "data-title": title }, ...[cell(row)].flat()));
  return h(
    "table",
    {},
    h("thead", {}, h("tr", {}, ...head)),
    h("tbody", {}, ...rows.map((row) => h("tr", {}, ...line(row)))),
  );
}

/** The terms and descriptions of a list, less those with nothing to say. */
export const facts = (entries: [string, Child][]): Element[] =>
  entries.flatMap(([term, value]) => (value ? [h("dt", {}, term), h("dd", {}, value)] : []));

export type Tone = "good" | "warn" | "bad" | "info" | "muted";

export const chip = (tone: Tone, text: string) => h("span", { class: `chip ${tone}` }, text);
export const note = (text: string | false | undefined) => text && h("div", { class: "muted" }, text);
export const unknown = () => h("span", { class: "muted" }, "unknown");
export const scroll = (child: Child) => h("div", { class: "scroll" }, child);

/** The address of a panel. It leaves out what is empty. */
export const fragmentOf = (named: Record<string, string | undefined>) =>
  `#${Object.entries(named)
    .flatMap(([name, value]) => (value ? [`${encodeURIComponent(name)}=${encodeURIComponent(value)}`] : []))
    .join("&")}`;
export const orderLink = (key: string, text: Child) => h("a", { href: fragmentOf({ order: key }) }, text);
export const code = (text: string | undefined) => text && h("code", {}, text);
/** Shows what the API's prose has between backticks as code. */
export const prose = (text: string) => text.split("`").map((part, i) => (i % 2 === 1 ? code(part) : part));
