// The cluster's runs, each a link that chooses it. Those under way come first, and then the newest.
import {count} from "./canvas.js";
import {byId, make} from "./elements.js";

const PERIOD_MS = 2000;
const COLOURS = {running: "good", starting: "good", failed: "failure"};

export const chosenRun = () => location.hash.slice(1);

function sizeOf(bytes) {
  const [unit, name] = [[1e12, "TB"], [1e9, "GB"]].find(([unit]) => bytes >= unit) ?? [1e6, "MB"];
  return `${(bytes / unit).toFixed(1)} ${name}`;
}

export class RunList {
  runs = [];
  askedAt = 0;

  async show(status, source) {
    if (Date.now() - this.askedAt >= PERIOD_MS) {
      this.askedAt = Date.now();
      const response = await fetch(`${source}/runs.json`).catch(() => null);
      if (response?.ok) this.runs = (await response.json()).reverse();
    }
    const isUnderWay = run => run.state === "running" || run.state === "starting";
    const runs = status.needs_recovery ? [] : this.runs.sort((a, b) => isUnderWay(b) - isUnderWay(a));
    byId("runs-panel").hidden = runs.length === 0;
    byId("runs-shown").textContent = `${count(runs.filter(isUnderWay).length)} of ${count(runs.length)} under way`;

    // A row that is replaced between the press and the release of a button loses the click.
    const order = runs.map(run => run.run).join();
    if (order !== this.order) byId("runs").replaceChildren(...runs.map(({name}) =>
      make("tr", [make("td", Object.assign(make("a", name), {href: `#${name}`})), make("td", ""), make("td", "")])));
    this.order = order;
    runs.forEach((run, i) => {
      const [name, state, size] = byId("runs").children[i].children;
      name.firstChild.ariaCurrent = run.run === status.run ? "true" : null;
      Object.assign(state, {textContent: run.stopped ? "stopped" : run.state, className: COLOURS[run.state] ?? "note"});
      size.textContent = sizeOf(run.bytes);
    });
  }
}
