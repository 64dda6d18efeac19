// All markup is in index.html. Data reaches the page only as text, so a name can never become markup.

/** The elements under `root` that have a `data-ref`, by that name. */
export function refsOf(root) {
  return { root, ...Object.fromEntries([...root.querySelectorAll("[data-ref]")].map((e) => [e.dataset.ref, e])) };
}

export function fromTemplate(id) {
  return refsOf(document.importNode(document.getElementById(id).content.firstElementChild, true));
}

/** Leaves equal text alone, which keeps a selection and spares screen readers a repeat. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** Hides the element while there is nothing to say. */
export function setMessage(element, text) {
  setText(element, text);
  element.hidden = !text;
}

export function setPill(element, text, tone) {
  setText(element, text);
  element.dataset.tone = tone;
}

/** Returns a function that gives the focus back, once a copy of the same view has replaced what `root` holds. */
export function keepFocus(root) {
  const { activeElement } = document;
  const alike = () => [...root.getElementsByTagName(activeElement.tagName)];
  const place = alike().indexOf(activeElement);
  return () => alike()[place]?.focus({ preventScroll: true });
}

const rowsOf = new WeakMap();

/** Keeps one copy of a template for each item. Rows stay in place while their keys do, and so does the focus. */
export function syncList(parent, template, items, keyOf, fill) {
  const before = rowsOf.get(parent) ?? new Map();
  const rows = new Map(items.map((item) => [keyOf(item), before.get(keyOf(item)) ?? fromTemplate(template)]));
  for (const [key, row] of before) if (!rows.has(key)) row.root.remove();
  let next = parent.firstElementChild;
  for (const { root } of rows.values()) {
    if (root === next) next = next.nextElementSibling;
    else parent.insertBefore(root, next);
  }
  rowsOf.set(parent, rows);
  for (const item of items) fill(rows.get(keyOf(item)), item);
}

/** Fills a description list from pairs of a term and its value. Empty values are left out. */
export function showFacts(list, pairs) {
  const given = pairs.filter(([, value]) => value);
  syncList(list, "fact", given, ([term]) => term, (ui, [term, value]) => {
    setText(ui.term, term);
    setText(ui.value, value);
  });
}

/** Fills a list from pairs of a sentence and its tone. */
export function showNotes(list, notes) {
  syncList(list, "note", notes, ([text]) => text, ({ root }, [text, tone]) => setPill(root, text, tone));
}

export function showNotice(main, title, detail) {
  const ui = fromTemplate("notice");
  setText(ui.title, title);
  setText(ui.detail, detail);
  main.replaceChildren(ui.root);
}
