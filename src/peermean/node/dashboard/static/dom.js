// Element builders and formatters. Strings always become text nodes, never HTML.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.slice("on".length), value);
    else if (value != null && value !== false) element.setAttribute(name, value === true ? "" : value);
  }
  replaceChildren(element, ...children);
  return element;
}

/** Replace the children of `element`. Arrays are flattened; null, undefined and false are omitted. */
export function replaceChildren(element, ...children) {
  element.replaceChildren(...flattenChildren(children));
}

function flattenChildren(children) {
  return children.flat(3).filter((child) => child != null && child !== false);
}

/** Like `replaceChildren` for distinct elements, but an equal child stays, with its focus and listeners. */
export function updateChildren(element, ...children) {
  const current = [...element.children];
  const next = flattenChildren(children).map((child) => current.find((item) => item.isEqualNode(child)) ?? child);
  for (const child of current) if (!next.includes(child)) child.remove();
  for (const [index, child] of next.entries())
    if (element.children[index] !== child) element.insertBefore(child, element.children[index] ?? null);
}

export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

export function createCard(title, ...children) {
  return createElement(
    "section",
    { class: "card", "aria-label": title },
    createElement("h2", {}, title),
    ...children,
  );
}

export function createToolbar(...children) {
  return createElement("div", { class: "toolbar" }, ...children);
}

export function createNote(...children) {
  return createElement("p", { class: "muted" }, ...children);
}

/** `entries` are pairs of a term and its definition. */
export function createDefinitionList(entries) {
  const createEntry = ([term, text]) => [createElement("dt", {}, term), createElement("dd", {}, text)];
  return createElement("dl", {}, entries.map(createEntry));
}

export function createBadge(status) {
  return createElement("span", { class: "badge", "data-status": status }, status);
}

export function createMessage(severity, ...children) {
  return createElement("div", { class: `message ${severity}` }, ...children);
}

/** Show a message above every view until it is dismissed, for an answer whose own view is gone. */
export function showNotice(severity, ...children) {
  const dismissButton = createElement("button", { class: "link", onclick: () => notice.remove() }, "Dismiss");
  const notice = createMessage(severity, ...children, " ", dismissButton);
  document.querySelector("#notices").append(notice);
}

/**
 * A button that is disabled while `action` runs, and that shows a failure in `output`. If `output` has left
 * the page by then and the button has a `subject`, a notice names that and the failure.
 */
export function createActionButton(label, output, action, { subject, ...attributes } = {}) {
  const button = createElement("button", { type: "button", ...attributes }, label);
  button.addEventListener("click", async () => {
    button.disabled = true;
    output.replaceChildren();
    try {
      await action();
    } catch (error) {
      output.replaceChildren(createMessage("error", error.message));
      if (subject && !output.isConnected) showNotice("error", `“${label}” for ${subject}: ${error.message}`);
    } finally {
      output.firstElementChild?.scrollIntoView({ block: "nearest" });
      button.disabled = false;
    }
  });
  return button;
}

/** A container that shows the elements of `loadContent` once they resolve, or the error and a retry button. */
export function createAsyncContainer(loadContent, onLoad) {
  const container = createElement("div", { class: "stack" });
  async function load() {
    replaceChildren(container, createNote("Loading…"));
    try {
      replaceChildren(container, await loadContent());
      onLoad?.();
    } catch (error) {
      const retryButton = createElement("button", { onclick: load }, "Retry");
      replaceChildren(container, createMessage("error", error.message), createToolbar(retryButton));
    }
  }
  load();
  return container;
}

/** Return a function that formats a number with `decimals` places, and a missing one as a dash. */
export function createNumberFormatter(decimals, options = {}) {
  const digits = { minimumFractionDigits: decimals, maximumFractionDigits: decimals };
  const format = new Intl.NumberFormat(undefined, { ...digits, ...options });
  return (value) => (value == null ? "–" : format.format(value));
}

/** Like `createNumberFormatter`, with the symbol of the session's currency if it states one. */
export function createCostFormatter({ decimals, currency }, options = {}) {
  return createNumberFormatter(decimals, { ...(currency && { style: "currency", currency }), ...options });
}

export const formatInteger = createNumberFormatter(0);
export const formatPercent = createNumberFormatter(1, {
  style: "unit",
  unit: "percent",
  signDisplay: "exceptZero",
});

export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatTime(unixSeconds) {
  return new Date(unixSeconds * 1000).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}

export function computeMedian(values) {
  const sorted = Float64Array.from(values).sort();
  return sorted.length === 0 ? null : (sorted[(sorted.length - 1) >> 1] + sorted[sorted.length >> 1]) / 2;
}

export function formatIdentifier(name) {
  return name[0].toUpperCase() + name.slice(1).replaceAll("_", " ");
}
