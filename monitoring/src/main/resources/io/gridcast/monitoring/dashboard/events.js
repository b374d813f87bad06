import { createBadge, createElement, formatDuration, formatTime, getElement, setKey, updateChildren } from "./elements.js";

const MAX_ALARM_COUNT = 100;
const HEALTH_BY_KIND = { outage: "unavailable", rebuild: "rebuilding", unobserved: "unknown" };

function formatGroups(ids) {
  const sorted = ids.toSorted((first, second) => first - second);
  const shown = sorted.length > 4 ? [sorted[0], sorted[1], "…", sorted.at(-1)] : sorted;
  return `${ids.length === 1 ? "group" : `${ids.length} groups:`} ${shown.join(", ")}`;
}

const listAlarmGroups = ({ shard, group }, { groups }) =>
  group != null ? [group] : groups.filter((found) => shard != null && found.shard === shard).map((found) => found.group);

function describeSubject({ cell, shard, slot }, ids, { wormholes }) {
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
  updateChildren(getElement("alarm-count"), `${alarms.length} active`);
  const items = [...Map.groupBy(alarms, (alarm) => alarm.type)].map(([type, instances]) => {
    // The duration has its own text node, so that its change leaves a selection in the message.
    const lines = instances.slice(0, MAX_ALARM_COUNT).map((alarm) => setKey(createElement("div", { className: "muted" },
      `Since ${formatTime(alarm.since_ms)} (`,
      formatDuration((nowMillis - alarm.since_ms) / 1000),
      `), ${describeSubject(alarm, listAlarmGroups(alarm, overview), overview)}: ${alarm.message}`), alarm.cell, alarm.shard, alarm.group, alarm.slot));
    if (instances.length > MAX_ALARM_COUNT) lines.push(createElement("div", { className: "muted" }, `and ${instances.length - MAX_ALARM_COUNT} more`));
    return setKey(createElement("li", {},
      createBadge("unavailable", type.replaceAll("_", " ")),
      createElement("strong", {}, instances[0].problem),
      ` What to do: ${instances[0].action}`,
      ...lines), type);
  });
  updateChildren(getElement("alarms"), ...items);
}

function describeDuration(event, nowMillis) {
  const duration = (event.start_known === false ? "at least " : "") + formatDuration(Math.max(0, (event.end_ms ?? nowMillis) - event.time_ms) / 1000);
  if (event.active) return `${duration}, ongoing`;
  return event.end_ms == null ? "–" : duration;
}

export function renderEvents(overview) {
  const kind = getElement("event-kind").value;
  const events = overview.events.filter((event) => kind === "" || event.kind === kind);
  getElement("no-events").hidden = events.length > 0;
  updateChildren(getElement("events"), ...events.map((event) => setKey(createElement("tr", {}, ...[
    `${event.start_known === false ? "before " : ""}${formatTime(event.time_ms)}`,
    createBadge(HEALTH_BY_KIND[event.kind] ?? "degraded", event.kind),
    describeDuration(event, overview.time_ms),
    describeSubject(event, event.groups, overview),
    event.reason,
  ].map((content) => createElement("td", {}, content))), event.kind, event.time_ms, event.cell, event.shard, event.slot, event.reason)));
}
