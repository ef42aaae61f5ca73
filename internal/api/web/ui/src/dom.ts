// Text reaches the document only as text nodes and properties, so a label can never become markup.

export function element<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  properties: Partial<HTMLElementTagNameMap[K]> = {},
  ...children: (Node | string)[]
): HTMLElementTagNameMap[K] {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

export function button(text: string, title: string, onclick: () => void): HTMLButtonElement {
  return element("button", { type: "button", title, onclick }, text);
}

/** A button that opens or closes something, and so takes a double-click for one click. */
export function singleButton(text: string, title: string, onclick: () => void): HTMLButtonElement {
  return element("button", { type: "button", title, onclick: (event) => event.detail < 2 && onclick() }, text);
}

export function byId<T extends HTMLElement = HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

export function download(name: string, content: Blob): void {
  const href = URL.createObjectURL(content);
  element("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Text that may wrap after each of its underscores, dots and slashes. */
export function wrappable(text: string): (Node | string)[] {
  return text.split(/(?<=[_./])/).flatMap((part, i) => (i === 0 ? [part] : [element("wbr"), part]));
}

/** Has Escape put a box's text back, and leave it. */
export function cancelOnEscape(box: HTMLInputElement, original: () => string): void {
  box.addEventListener("keydown", ({ key, isComposing }) => {
    if (key !== "Escape" || isComposing) return;
    box.value = original();
    box.blur();
  });
}

/** Sets an element's children. Those that it has already stay in place, and so keep the focus. */
export function setChildren(parent: Element, children: Element[]): void {
  const wanted = new Set(children);
  for (const old of [...parent.children]) if (!wanted.has(old)) old.remove();
  for (const [i, child] of children.entries()) {
    if (parent.children[i] !== child) parent.insertBefore(child, parent.children[i] ?? null);
  }
}
