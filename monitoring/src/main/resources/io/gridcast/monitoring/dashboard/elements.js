// Every value enters the page as a text node or a property; the page's policy forbids HTML sinks.
export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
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
