import { createBadge, createElement, formatDuration, getElement, updateChildren } from "./elements.js";
import { renderAlarms, renderEvents } from "./events.js";
import { renderPlots } from "./plots.js";

const POLL_INTERVAL_MILLIS = 2000;
const TIMEOUT_MILLIS = 5000;
const LATE_MICROS = 200_000;
const COLUMN_COUNT = 15;
const HEALTH_LABELS = ["unavailable", "unknown", "degraded", "rebuilding", "healthy"];
const HEALTH_SYMBOLS = { unavailable: "×", unknown: "?", degraded: "!", rebuilding: "↻", healthy: "" };

const createNumberCell = (value, critical = false) =>
  createElement("td", { className: critical ? "number critical" : "number" }, `${critical ? "! " : ""}${value ?? "–"}`);

// A replica reports 0 for a window without requests.
const formatLatency = (micros) => (micros > 0 ? (micros / 1000).toFixed(1) : null);

const describeLocation = (object, keys) =>
  keys.filter((key) => object[key] != null).map((key) => `${key} ${object[key]}`).join(", ");

function formatNextRebuild(seconds) {
  if (seconds == null) return "off";
  return seconds >= 1 ? `in ${formatDuration(seconds)}` : "due";
}

const formatRemaining = (bytes) => `${Math.ceil(bytes / 2 ** 20)} MiB left`;

function describeFailure(slot) {
  const remainingBytes = (slot.successor ?? slot).remaining_bytes;
  const progress = slot.rebuild && remainingBytes > 0 ? [formatRemaining(remainingBytes)] : [];
  if (slot.overdue) return ["unavailable", "overdue", slot.state, ...progress];
  if (slot.suspicion) return ["degraded", "suspect", slot.suspicion.replaceAll("_", " "), ...progress];
  if (slot.state === "member") return ["degraded", slot.progress, ...progress];
  return slot.rebuild ? ["rebuilding", "rebuilding", ...progress] : ["degraded", slot.state];
}

/** Returns [health, heading, ...details] for a slot that is not a plain member, or null. */
function describeSlot(slot, exposureBoundSeconds) {
  const age = formatDuration(slot.age_s);
  if (slot.failed_s != null) return [...describeFailure(slot), `failed for ${formatDuration(slot.failed_s)}`];
  if (slot.successor) {
    const { age_s, remaining_bytes } = slot.successor;
    const detail = remaining_bytes > 0 ? formatRemaining(remaining_bytes) : `${slot.state}, ${age}`;
    return ["rebuilding", `successor ${formatDuration(Math.floor(age_s))}`, detail];
  }
  if (slot.rebuild && slot.remaining_bytes > 0) {
    return ["rebuilding", `rebuilding ${age}`, formatRemaining(slot.remaining_bytes)];
  }
  if (slot.rebuild) return ["rebuilding", "rebuilding", `${slot.rebuild}, ${age}`];
  if (slot.missing_batch) return ["degraded", "missing batch", age];
  if (exposureBoundSeconds && slot.age_s > exposureBoundSeconds) return ["degraded", "past bound", age];
  return slot.ordered ? ["", "rebuild ordered", age] : null;
}

function createSlotCell(slot, exposureBoundSeconds) {
  const box = createElement("div", { className: "slot" });
  const description = describeSlot(slot, exposureBoundSeconds);
  if (description) {
    const [health, heading, ...details] = description;
    box.className += ` ${health}`;
    box.append(createElement("strong", {}, heading), ...details.map((detail) => createElement("span", {}, detail)));
  } else {
    box.append(createElement("span", {}, formatDuration(slot.age_s)));
    if (exposureBoundSeconds) {
      const fill = createElement("div", {});
      fill.style.width = `${(100 * slot.age_s) / exposureBoundSeconds}%`;
      box.append(createElement("div", { className: "bar" }, fill));
    }
  }
  return createElement("td", {}, box);
}

function createGroupRow(group, exposureBoundSeconds) {
  const row = createElement(
    "tr",
    { id: `group-${group.group}` },
    createElement("th", { scope: "row" }, `${group.group} `, createElement("span", { className: "muted" }, describeLocation(group, ["cell", "shard"]))),
    createElement("td", {}, createBadge(group.health, group.health)),
  );
  if (group.health === "unknown") {
    const cause = group.slots.length === 0 ? "No wormhole of this cell answers" : "The wormholes that answer are cut off or behind";
    row.append(createElement("td", { colSpan: COLUMN_COUNT - 2 }, `${cause}. The group may still serve its clients.`));
    return row;
  }
  row.append(
    createNumberCell(group.view),
    createNumberCell(group.tolerable_faults, group.tolerable_faults === 0),
    ...group.slots.map((slot) => createSlotCell(slot, exposureBoundSeconds)),
    createNumberCell(formatNextRebuild(group.next_rebuild_s)),
    createNumberCell(formatLatency(group.p50_us)),
    createNumberCell(formatLatency(group.p99_us), group.p99_us > LATE_MICROS),
    createNumberCell(group.late_requests, group.late_requests > 0),
  );
  return row;
}

function markSelectedRow() {
  for (const row of getElement("groups").children) {
    row.classList.toggle("selected", `#${row.id}` === location.hash);
  }
}

function renderGroups({ groups, exposure_bound_s: exposureBoundSeconds }) {
  updateChildren(getElement("group-counts"), HEALTH_LABELS
    .map((health) => [groups.filter((group) => group.health === health).length, health])
    .filter(([count]) => count > 0)
    .map((entry) => entry.join(" "))
    .join(" · "));
  const focusedId = document.activeElement?.id;
  updateChildren(getElement("tiles"), ...groups.map(({ group, health }) =>
    createElement("a", { id: `tile-${group}`, className: `tile ${health}`, href: `#group-${group}`, ariaLabel: `group ${group}, ${health}` }, `${HEALTH_SYMBOLS[health]}${group}`)));
  if (focusedId) getElement(focusedId)?.focus({ preventScroll: true });
  updateChildren(getElement("groups"), ...groups.map((group) => createGroupRow(group, exposureBoundSeconds)));
  markSelectedRow();
}

function renderHosts(hosts) {
  const isHealthy = (host) => host.state === "coordinator" || host.state === "follower";
  const healthyHosts = hosts.filter(isHealthy);
  updateChildren(getElement("host-counts"), `${healthyHosts.length} of ${hosts.length} healthy`);
  updateChildren(
    getElement("hosts"),
    ...hosts.filter((host) => !isHealthy(host)).map((host) => host.error == null
      ? createBadge("degraded", `${host.name}: ${host.state}`)
      : createElement("div", { className: "muted host-error" }, createBadge("unavailable", `${host.name}: no answer`), ` ${host.error}`)),
    ...healthyHosts.map((host) =>
      createBadge("healthy", host.coordinator ? `${host.name} (coordinator)` : host.name, `${describeLocation(host, ["site", "cell"])}, slot ${host.host}`)),
  );
}

function renderSites(losses) {
  getElement("site-section").hidden = losses.length === 0;
  updateChildren(getElement("sites"), ...[...losses].sort((first, second) => first.members - second.members).map((loss) =>
    createElement(
      "tr",
      {},
      createElement("th", { scope: "row" }, loss.site),
      createNumberCell(loss.cell),
      createNumberCell(loss.hosts),
      createNumberCell(loss.members, !loss.available),
      createElement("td", {}, loss.outcome),
    )));
}

function formatSchedule(overview) {
  if (overview.rebuild_deadline_s == null) return "";
  const deadline = `deadline ${formatDuration(overview.rebuild_deadline_s)}`;
  return overview.rebuild_interval_s
    ? `One rebuild per shard every ${formatDuration(overview.rebuild_interval_s)} · ${deadline} · exposure bound ${formatDuration(overview.exposure_bound_s)}`
    : `Planned rebuilds are off, so exposure is unbounded · ${deadline}`;
}

function renderOverview(overview) {
  document.title = `Gridcast: ${overview.health}`;
  updateChildren(getElement("health"), createBadge(overview.health, overview.health));
  updateChildren(getElement("schedule"), formatSchedule(overview));
  updateChildren(getElement("updated"), `Updated ${new Date().toLocaleTimeString()}`);
  renderAlarms(overview);
  renderPlots(overview);
  renderEvents(overview);
  getElement("event-kind").onchange = () => renderEvents(overview);
  renderHosts(overview.wormholes);
  renderSites(overview.site_losses);
  renderGroups(overview);
}

async function refreshPage() {
  let failure = null;
  try {
    const response = await fetch("overview.json", { signal: AbortSignal.timeout(TIMEOUT_MILLIS) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    renderOverview(await response.json());
  } catch (error) {
    failure = `This page is out of date: the dashboard server does not answer (${error.message}).`;
    document.title = "Gridcast: out of date";
  }
  getElement("stale").hidden = failure === null;
  updateChildren(getElement("stale"), failure ?? "");
  document.body.classList.toggle("stale", failure !== null);
  setTimeout(refreshPage, POLL_INTERVAL_MILLIS);
}

addEventListener("hashchange", markSelectedRow);
refreshPage();
