// Every value enters the page as a text node or a property; the page's policy forbids HTML sinks.
export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const getKey = (node) => node.id || node.dataset?.key;

function updateNode(node, template) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== template.data) node.data = template.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!template.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    // The page's policy forbids setting `style` as an attribute.
    if (name === "style") node.style.cssText = value;
    else if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  updateChildren(node, ...template.childNodes);
}

/** Like replaceChildren, but keeps unchanged nodes, and with them the user's selection. A child is matched by its id or data-key, or else by its index. */
export function updateChildren(parent, ...children) {
  const templates = children.map((child) => (typeof child === "string" ? new Text(child) : child));
  const keys = new Set(templates.map(getKey));
  const nodesByKey = new Map();
  for (const node of [...parent.childNodes].filter(getKey)) {
    if (keys.has(getKey(node))) nodesByKey.set(getKey(node), node);
    else node.remove();
  }
  templates.forEach((template, index) => {
    const current = parent.childNodes[index] ?? null;
    const key = getKey(template);
    const match = key ? nodesByKey.get(key) : current?.nodeName === template.nodeName && !getKey(current) ? current : null;
    nodesByKey.delete(key);
    if (!match || match !== current) parent.insertBefore(match ?? template, current);
    if (match) updateNode(match, template);
  });
  while (parent.childNodes.length > templates.length) parent.lastChild.remove();
}

export function setKey(element, ...parts) {
  element.dataset.key = JSON.stringify(parts);
  return element;
}

export const createBadge = (health, text, title = "") =>
  createElement("span", { className: `badge ${health}`, title }, text);

export function formatDuration(totalSeconds) {
  const seconds = Math.floor(totalSeconds);
  const padNumber = (value) => String(Math.floor(value) % 60).padStart(2, "0");
  if (seconds < 60) return `${seconds}s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)}m ${padNumber(seconds)}s`;
  return `${Math.floor(seconds / 3600)}h ${padNumber(seconds / 60)}m`;
}

export function formatTime(millis) {
  const date = new Date(millis);
  return date.toDateString() === new Date().toDateString() ? date.toLocaleTimeString() : date.toLocaleString();
}
