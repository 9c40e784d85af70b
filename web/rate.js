// Saved rounds per second since the page was opened, against the schedule, with a line at each failure.
import {colour, count, freshPen} from "./canvas.js";

const LEAST_SPAN_MS = 20_000, MOST_SPAN_MS = 120_000;
const SMOOTHING_MS = 900;  // Output is saved in batches, so the rate between two samples is ragged.
const MARGIN = {left: 56, top: 8, bottom: 18};

function roundUp(number) {
  const unit = 10 ** Math.floor(Math.log10(number));
  return [1, 1.2, 1.6, 2, 3, 4, 6, 8, 10].find(step => step * unit >= number) * unit;
}

export class RateChart {
  constructor(canvas) {
    Object.assign(this, {canvas, samples: []});
    new ResizeObserver(() => this.draw()).observe(canvas);
  }

  get latest() { return this.samples.at(-1)?.rate; }

  show(status) {
    const {unix_ms: time, run} = status, last = this.samples.at(-1);
    if (run !== this.status?.run || time < last.time - SMOOTHING_MS) this.samples = [];
    const round = Math.max(status.round, this.samples.at(-1)?.round ?? 0);  // A new coordinator's count starts low.
    const base = this.samples.findLast(sample => time - sample.time >= SMOOTHING_MS);
    this.samples.push({time, round, rate: base && (round - base.round) * 1000 / (time - base.time)});
    this.samples = this.samples.filter(sample => time - sample.time <= MOST_SPAN_MS);
    this.status = status;
    this.draw();
  }

  draw() {
    const {pen, width, height} = freshPen(this.canvas);
    const samples = this.samples.filter(sample => sample.rate !== undefined);
    if (samples.length === 0) return;
    const now = samples.at(-1).time, span = Math.max(LEAST_SPAN_MS, now - samples[0].time);
    const schedule = this.status.scheduled_rate, floor = height - MARGIN.bottom;
    const top = roundUp(Math.max(10, schedule * 1.1, ...samples.map(sample => sample.rate)));
    const x = time => width - (now - time) / span * (width - MARGIN.left);
    const y = rate => floor - rate / top * (floor - MARGIN.top);
    const line = (name, dash, ...points) => {
      pen.strokeStyle = colour(name);
      pen.setLineDash(dash);
      pen.beginPath();
      for (const point of points) pen.lineTo(...point);
      pen.stroke();
    };

    pen.fillStyle = colour("dim");
    pen.textAlign = "right";
    for (const rate of [0, top / 2, top]) {
      line("rule", [], [MARGIN.left, y(rate)], [width, y(rate)]);
      pen.fillText(count(rate), MARGIN.left - 8, y(rate) + 4);
    }
    for (let ago = 0; ago <= span; ago += span > 60_000 ? 20_000 : 10_000) {
      pen.fillText(ago ? `${ago / 1000} s ago` : "now", x(now - ago), height - 3);
    }
    if (schedule > 0) {
      line("dim", [4, 4], [MARGIN.left, y(schedule)], [width, y(schedule)]);
      pen.fillText("schedule", width - 2, y(schedule) + 14);
    }
    for (const {kind, unix_ms: time} of this.status.events) {
      if (kind === "failure" && now - time < span) line("bad", [], [x(time), MARGIN.top], [x(time), floor]);
    }
    pen.lineWidth = 2;
    line("good", [], ...samples.map(({time, rate}) => [x(time), y(rate)]));
    pen.lineTo(x(now), floor);
    pen.lineTo(x(samples[0].time), floor);
    pen.fillStyle = `${colour("good")}22`;
    pen.fill();
  }
}
