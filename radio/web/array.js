// The last integration that the correlator saved: a spectrum, and how each antenna is doing.
import {colour, count, freshPen} from "./canvas.js";

const byId = id => document.getElementById(id);
const decibels = power => 10 * Math.log10(power);
const percent = share => share === 0 ? "0" : share < 0.001 ? "< 0.1%" : `${(100 * share).toFixed(1)}%`;

let chosen = null;  // An input's number.
let changedAt = 0;
let lastIntegration = null;

function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), {textContent: text, className});
}

function showInputs(inputs) {
  byId("inputs").replaceChildren(...inputs.map((input, number) => {
    const row = element("tr", "", number === chosen ? "chosen" : "");
    const trouble = share => share > 0.5 ? "failure" : share > 0.001 ? "warn" : "";
    row.append(element("td", input.name), element("td", input.power ? `${decibels(input.power).toFixed(1)} dB` : "none"),
               element("td", percent(input.missing), trouble(input.missing)),
               element("td", percent(input.saturated), trouble(input.saturated)));
    row.onmousedown = () => { chosen = chosen === number ? null : number; refresh(); };
    return row;
  }));
}

// A channel with no good data leaves a gap.
function drawSpectra(state, lines) {
  const {pen, width, height} = freshPen(byId("spectrum"));
  const levels = lines.flatMap(line => line.powers.filter(Boolean).map(decibels));
  const low = Math.floor(Math.min(...levels, 0) - 1), high = Math.ceil(Math.max(...levels, 0) + 1);
  const last = state.spectrum.length - 1;
  const x = channel => 48 + channel / last * (width - 96);
  const y = level => 8 + (high - level) / (high - low) * (height - 30);
  pen.fillStyle = colour("dim");
  pen.strokeStyle = colour("rule");
  for (let level = low; level <= high; level += Math.ceil((high - low) / 8)) {
    pen.fillText(`${level} dB`, 0, y(level) + 4);
    pen.strokeRect(x(0), y(level), x(last) - x(0), 0);
  }
  pen.textAlign = "center";
  for (const channel of [0, 1, 2, 3, 4].map(quarter => quarter * last / 4)) {
    pen.fillText(`${(state.channels_hz[Math.round(channel)] / 1e6).toFixed(3)} MHz`, x(channel), height - 4);
  }
  pen.lineWidth = 1.5;
  for (const {powers, shade} of lines) {
    pen.strokeStyle = colour(shade);
    pen.beginPath();
    powers.forEach((power, channel) => power && pen[powers[channel - 1] ? "lineTo" : "moveTo"](x(channel), y(decibels(power))));
    pen.stroke();
  }
}

function show(state) {
  if (state.integration !== lastIntegration) [lastIntegration, changedAt] = [state.integration, Date.now()];
  const late = Date.now() - changedAt > 5000 + 2000 * state.seconds;
  byId("field").textContent = state.field;
  Object.assign(byId("state"), late ? {textContent: "nothing new", className: "warn"} : {textContent: state.intent, className: "good"});
  byId("figures").replaceChildren(...Object.entries({
    UTC: new Date(1000 * state.unix_s).toISOString().slice(0, 19), scan: state.scan, integration: count(state.integration),
  }).map(([name, value]) => {
    const figure = element("div", "");
    figure.append(element("dt", name), element("dd", value));
    return figure;
  }));
  showInputs(state.inputs);
  const own = state.own_spectrum ? [{powers: state.own_spectrum, shade: "warn"}] : [];
  byId("shown").textContent = `the mean of all${own.length ? `, and ${state.inputs[chosen]?.name}` : ""}; 0 dB is the nominal level`;
  drawSpectra(state, [{powers: state.spectrum, shade: "cool"}, ...own]);
}

async function refresh() {
  try {
    const answer = await fetch(chosen === null ? "array.json" : `input/${chosen}`);
    if (answer.ok) show(await answer.json());
    document.body.classList.remove("stale");
  } catch {
    document.body.classList.add("stale");
    Object.assign(byId("state"), {textContent: "not connected", className: "failure"});
  }
}

refresh();
setInterval(refresh, 1000);
