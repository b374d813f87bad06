import { createBadge, createElement, formatDuration, formatTime, getElement } from "./elements.js";

const MAX_ALARM_COUNT = 100;
const HEALTH_BY_KIND = { outage: "unavailable", rebuild: "rebuilding" };

function formatGroups(ids) {
  const sorted = ids.toSorted((first, second) => first - second);
  const shown = sorted.length > 4 ? [sorted[0], sorted[1], "…", sorted.at(-1)] : sorted;
  return `${ids.length === 1 ? "group" : `${ids.length} groups:`} ${shown.join(", ")}`;
}

function describeSubject({ cell, shard, group, slot }, { groups, wormholes }) {
  const ids = group != null ? [group] : groups.filter((found) => shard != null && found.shard === shard).map((found) => found.group);
  const host = wormholes.find((found) => found.cell === cell && found.host === slot);
  return [
    cell != null && `cell ${cell}`,
    shard != null && `shard ${shard}${ids.length > 0 ? ` (${formatGroups(ids)})` : ""}`,
    slot != null && `${host ? `${host.name} in ` : ""}slot ${slot}`,
  ].filter(Boolean).join(", ");
}

export function renderAlarms(overview) {
  const { alarms, time_ms: nowMillis } = overview;
  getElement("alarm-section").hidden = alarms.length === 0;
  getElement("alarm-count").textContent = `${alarms.length} active`;
  const items = [...Map.groupBy(alarms, (alarm) => alarm.type)].map(([type, instances]) => {
    const lines = instances.slice(0, MAX_ALARM_COUNT).map((alarm) =>
      `Since ${formatTime(alarm.since_ms)} (${formatDuration((nowMillis - alarm.since_ms) / 1000)}), ${describeSubject(alarm, overview)}: ${alarm.message}`);
    if (instances.length > MAX_ALARM_COUNT) lines.push(`and ${instances.length - MAX_ALARM_COUNT} more`);
    return createElement("li", {},
      createBadge("unavailable", type.replaceAll("_", " ")),
      createElement("strong", {}, instances[0].problem),
      ` What to do: ${instances[0].action}`,
      ...lines.map((line) => createElement("div", { className: "muted" }, line)));
  });
  getElement("alarms").replaceChildren(...items);
}

function describeDuration(event, nowMillis) {
  const duration = formatDuration(Math.max(0, (event.end_ms ?? nowMillis) - event.time_ms) / 1000);
  if (event.active) return `${duration}, ongoing`;
  return event.end_ms == null ? "–" : duration;
}

export function renderEvents(overview) {
  const kind = getElement("event-kind").value;
  const events = overview.events.filter((event) => kind === "" || event.kind === kind);
  getElement("no-events").hidden = events.length > 0;
  getElement("events").replaceChildren(...events.map((event) => createElement("tr", {}, ...[
    formatTime(event.time_ms),
    createBadge(HEALTH_BY_KIND[event.kind] ?? "degraded", event.kind),
    describeDuration(event, overview.time_ms),
    describeSubject(event, overview),
    event.reason,
  ].map((content) => createElement("td", {}, content)))));
}
