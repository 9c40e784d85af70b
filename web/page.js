// Asks an agent for the status twice a second, and shows it. If that agent dies, it asks the others.
// The address chooses the run, as in /#dusk. Without that it is the one submitted last, whichever that is.
import {count} from "./canvas.js";
import {byId, make} from "./elements.js";
import {GraphView} from "./graph.js";
import {RateChart} from "./rate.js";
import {chosenRun, RunList} from "./runs.js";

const PERIOD_MS = 500, PATIENCE_MS = 2500;
const RESTART_SHOWN_MS = 8000;
const MOST_LINES = 6;

const graph = new GraphView(byId("graph"), byId("tip"));
const chart = new RateChart(byId("rate"));
const runList = new RunList();
const restarts = new Map();  // By run and node: how many, and when that last changed.

function showState(text, className) {
  Object.assign(byId("state"), {textContent: text, className});
  document.title = `${byId("name").textContent}: ${text}`;
}

function showFigures(status) {
  const up = status.machines.filter(machine => machine.up).length;
  const figures = [
    ["saved round", count(status.round)],
    ["rounds/s", chart.latest === undefined ? "–" : count(chart.latest)],
    ["behind schedule", status.scheduled_rate ? `${status.lag_s.toFixed(2)} s` : "–", status.lag_s > 1 ? "warn" : ""],
    ["machines up", `${up} of ${status.machines.length}`, status.machines.some(each => !each.up && !each.drained) ? "failure" : ""],
    ["rewinds", count(status.rewinds)],
  ];
  byId("figures").replaceChildren(...figures.map(([name, ...value]) => make("div", [make("dt", name), make("dd", ...value)])));
}

function showHolds(status) {
  const by = status.held_back_by, holdback = by && `${status.overloaded ? `Overloaded by ${Math.round(100 * status.missing_capacity)}%: ` : ""}${by.kind} ${by.name} ${by.reason}`;
  const logging = status.room_ends_in_s != null &&
    `its feeds are logged until it is stopped; the room for them ends in ${Math.floor(status.room_ends_in_s / 60)} minutes`;
  const texts = [...new Set([holdback, status.failure, logging, ...status.problems, ...status.notes])].filter(Boolean);
  const lines = texts.map(text => make("li", text, text === holdback ? "warn" : "failure"));
  const hidden = lines.splice(MOST_LINES).length;
  if (hidden) lines.push(make("li", `and ${hidden} more`, "note"));
  if (lines.length === 0) lines.push(make("li", status.state === "running" ? "Nothing: it is on schedule." : "It is not running.", "note"));
  byId("holds").replaceChildren(...lines);
}

function showMachines({machines, coordinator, held_back_by: by}) {
  byId("machines").className = machines.length > 40 ? "many" : "";
  machines.sort((a, b) => a.name.localeCompare(b.name, "en", {numeric: true}));
  byId("machines").replaceChildren(...machines.map(({name, up, drained, straggler, address, free_bytes, headroom}) => {
    const unused = headroom == null ? "" : `, ${Math.round(100 * headroom)}% headroom`;
    const about = `${name} at ${address}, ${count(free_bytes / 1e9)} GB free${unused}${name === coordinator ? ", coordinates" : ""}`;
    if (drained) return make("span", `${name} drained`, "note", about);
    if (straggler) return make("span", `${name} ${!up ? "set aside" : straggler.percent_kept === 0 ? "relieved" : straggler.percent_kept < 100 ? `at ${straggler.percent_kept}%` : "out of logs"}: ${straggler.symptom}`, "warn", about);
    if (up && by?.kind === "machine" && by.name === name) return make("span", name, "warn", about);
    return make("span", up ? name : `${name} down`, up ? "good" : "failure", about);
  }));
}

const healthOf = log => log.no_copy.length || !log.open ? "failure" : log.one_copy.length ? "warn" : "";

// Of many logs, those in trouble come first, then outputs, then the feeds that are furthest behind.
function showLogs({outputs, inputs, size}) {
  let logs = [...outputs, ...inputs];
  if (logs.length > MOST_LINES) {
    logs = [...outputs, ...[...inputs].sort((a, b) => a.acked - b.acked)];
    logs = ["failure", "warn", ""].flatMap(health => logs.filter(log => healthOf(log) === health));
  }
  const rows = logs.slice(0, MOST_LINES).map(log => {
    const rounds = "saved" in log ? `${count(log.saved)} saved` : `${count(log.acked)} acked`;
    return make("tr", [make("td", log.name), make("td", `on ${log.machines.join(", ")}`, healthOf(log)), make("td", rounds)]);
  });
  byId("logs").replaceChildren(...rows);
  byId("logs-shown").textContent = rows.length < logs.length ? `${rows.length} of ${count(size.logs)}` : "";
}

function showEvents({events}) {
  byId("events").replaceChildren(...[...events].reverse().map(({unix_ms, kind, text}) => {
    const time = new Date(unix_ms);
    return make("tr", [make("td", time.toLocaleTimeString("en-GB"), "", time.toISOString()), make("td", text, kind)]);
  }));
}

function restartedLately(run, node) {
  const key = `${run} ${node.name}`;
  const known = restarts.get(key) ?? {count: node.restarts, time: 0};
  const time = node.restarts > known.count ? Date.now() : known.time;
  restarts.set(key, {count: node.restarts, time});
  return Date.now() - time < RESTART_SHOWN_MS;
}

// A node has one mark, and a later one here replaces an earlier.
function marksOf(status) {
  const marks = new Map();
  for (const node of status.nodes.filter(node => restartedLately(status.run, node))) marks.set(node.name, {colour: "bad", word: "restarted"});
  const {kind, name} = status.held_back_by ?? {};
  const culprit = kind === "output" ? status.outputs.find(output => output.name === name).node : name?.split(" -> ").at(-1);
  if (culprit && kind !== "machine") marks.set(culprit, {colour: "warn", word: kind === "link" ? "waits" : "holds it back"});
  for (const node of status.nodes) {
    if (node.pid === 0 && status.state === "running") marks.set(node.name, {colour: "bad", word: "is down"});
  }
  return marks;
}

function show(status, source) {
  const troubled = status.state === "running" && status.problems.length > 0;
  byId("name").textContent = status.name || "Tidelock";
  byId("size").textContent = `${count(status.size.nodes)} nodes, ${count(status.size.links)} links; ` +
    `${status.nodes.length < status.size.nodes ? "the worst of each stage" : "scroll to zoom"}`;
  byId("source").textContent = `seen through ${status.machines.find(({page}) => page === source)?.name ?? source}`;
  byId("recovery").hidden = !status.needs_recovery;
  if (status.needs_recovery) showState("waits for recovery", "failure");
  else if (Number(`0x${status.run}`) === 0) showState("no graph yet", "note");
  else if (troubled) showState("running, with problems", "warn");
  else showState(status.stopped ? "stopped" : status.state, status.state === "failed" ? "failure" : "good");
  chart.show(status);
  graph.show(status, marksOf(status));
  for (const part of [showFigures, showHolds, showMachines, showLogs, showEvents]) part(status);
}

async function ask(source) {
  const run = chosenRun();
  const response = await fetch(`${source}/page.json?run=${run}`, {signal: AbortSignal.timeout(PATIENCE_MS)});
  if (response.status === 404 && run === chosenRun()) location.hash = "";  // It has been deleted.
  if (!response.ok) throw new Error(response.statusText);
  return [await response.json(), source];
}

// Home is always among those tried, since through a tunnel it may be the only one within reach.
function askOthers(pages) {
  const some = Array.from({length: Math.min(4, pages.length)}, () => pages[Math.floor(Math.random() * pages.length)]);
  return Promise.any([...new Set([location.origin, ...some])].map(ask));
}

let source = location.origin, pages = [], heardAt;
for (;;) {
  const answer = await ask(source).catch(() => askOthers(pages)).catch(() => null);
  if (answer) {
    [heardAt, source] = [new Date(), answer[1]];
    pages = answer[0].machines.filter(machine => machine.up && machine.page).map(machine => machine.page);
    show(...answer);
    runList.show(...answer);
  } else {
    showState(heardAt ? `no answer since ${heardAt.toLocaleTimeString("en-GB")}` : "no answer", "failure");
  }
  document.body.classList.toggle("stale", !answer && new Date() - heardAt > PATIENCE_MS);
  await new Promise(resolve => setTimeout(window.onhashchange = resolve, PERIOD_MS));
}
