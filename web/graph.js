// The graph, on a canvas: a thousand links as elements would be slow. Scroll to zoom, drag to move, point to ask.
import {colour, count, freshPen} from "./canvas.js";
import {layOut} from "./layout.js";

const SHADES = 8;  // Links of one shade are drawn in one stroke.
const MARGIN = 6;
const MOST_ZOOM = 200;
const MOST_LABELS = 6;  // With one word. A lost machine restarts too many nodes to name.

function shade(index) {
  const share = Math.abs(index / SHADES - .5) * 200;
  return `color-mix(in srgb, ${colour(index < SHADES / 2 ? "cool" : "warn")} ${share}%, ${colour("good")})`;
}

// Out to the right, back underneath, and in from the left.
function traceFeedback(path, a, b) {
  const reach = 14, below = Math.max(a.y, b.y) + 30;
  const corners = [[a.x + reach, a.y], [a.x + reach, below], [b.x - reach, below], [b.x - reach, b.y], [b.x, b.y]];
  path.moveTo(a.x, a.y);
  corners.slice(1).forEach((next, i) => path.arcTo(...corners[i], ...next, reach / 2));
  path.lineTo(b.x, b.y);
}

export class GraphView {
  constructor(canvas, tip) {
    Object.assign(this, {canvas, tip, view: {zoom: 1, x: 0, y: 0}, points: []});
    new ResizeObserver(() => this.draw()).observe(canvas);
    canvas.onwheel = event => (event.preventDefault(), this.move(event, Math.exp(-event.deltaY / 400), 0, 0));
    canvas.ondblclick = event => this.move(event, 0, 0, 0);
    canvas.onpointerleave = () => this.point(null);
    canvas.onpointermove = event => event.buttons ? this.move(event, 1, event.movementX, event.movementY) : this.point(event);
  }

  // `marks` maps the names of nodes that stand out to a colour and a word.
  show(status, marks) {
    if (status.run !== this.status?.run || status.nodes.length !== this.places.length) {
      const number = new Map(status.nodes.map((node, i) => [node.name, i]));
      this.ends = status.links.map(link => [number.get(link.from), number.get(link.to)]);
      this.places = layOut(status.nodes.length, this.ends);
    }
    Object.assign(this, {status, marks});
    this.draw();
    this.point(this.pointer);
  }

  move({offsetX, offsetY}, factor, dx, dy) {
    const old = this.view, zoom = Math.min(Math.max(old.zoom * factor, 1), MOST_ZOOM);
    const shift = (origin, at, by, size) => Math.min(0, Math.max(at - (at - origin) * zoom / old.zoom + by, size * (1 - zoom)));
    this.view = {zoom, x: shift(old.x, offsetX, dx, this.canvas.clientWidth), y: shift(old.y, offsetY, dy, this.canvas.clientHeight)};
    this.draw();
  }

  draw() {
    if (!this.status) return;
    const {pen, width, height} = freshPen(this.canvas);
    const [across, down] = [width * this.view.zoom, height * this.view.zoom - 2 * MARGIN];
    this.points = this.places.map(({x, y, room}) => ({
      x: this.view.x + x * across, y: this.view.y + MARGIN + y * down, width: room.x * across, height: room.y * down,
      radius: Math.max(.8, Math.min(room.x * across / 5, room.y * down / 3, 6)),
    }));
    this.drawLinks(pen);
    this.drawNodes(pen);
    this.drawMarks(pen, width);
  }

  drawLinks(pen) {
    const paths = Array.from({length: SHADES + 1}, () => ({thin: new Path2D(), thick: new Path2D()}));
    const dense = this.ends.length > 4 * this.points.length;
    this.status.links.forEach((link, i) => {
      const [a, b] = this.ends[i].map(node => this.points[node]);
      const weight = dense || a.height < 12 || b.x <= a.x ? "thin" : "thick";
      const path = paths[Math.min(SHADES, Math.round(SHADES * link.occupancy / link.bound))][weight];
      if (b.x > a.x) {
        path.moveTo(a.x, a.y);
        path.bezierCurveTo((a.x + b.x) / 2, a.y, (a.x + b.x) / 2, b.y, b.x, b.y);
      } else {
        traceFeedback(path, a, b);
      }
    });
    paths.forEach(({thin, thick}, index) => {
      pen.strokeStyle = shade(index);
      pen.lineWidth = dense ? .3 : .7;
      pen.stroke(thin);
      pen.lineWidth = 1.8;
      pen.stroke(thick);
    });
  }

  drawNodes(pen) {
    const saving = new Map();
    for (const {node, name} of this.status.outputs) saving.set(node, saving.has(node) ? "several outputs" : name);
    const dots = new Path2D();
    pen.fillStyle = colour("dim");
    this.status.nodes.forEach(({name}, i) => {
      const {x, y, width, height, radius} = this.points[i];
      dots.moveTo(x + radius, y);
      if (saving.has(name)) dots.rect(x - radius - 1, y - radius - 1, 2 * radius + 2, 2 * radius + 2);
      else dots.arc(x, y, radius, 0, 2 * Math.PI);
      pen.textAlign = "center";
      if (height > 24 && width > name.length * 7 && !this.marks.has(name)) pen.fillText(name, x, y - radius - 4);
      pen.textAlign = "right";
      if (saving.has(name) && height > 40) pen.fillText(`saves ${saving.get(name)}`, x + radius + 2, y + radius + 15);
    });
    pen.fillStyle = colour("text");
    pen.fill(dots);
  }

  drawMarks(pen, width) {
    const uses = new Map();
    for (const {word} of this.marks.values()) uses.set(word, (uses.get(word) ?? 0) + 1);
    pen.textAlign = "center";
    pen.font = "600 12px system-ui, sans-serif";
    this.status.nodes.forEach(({name}, i) => {
      const mark = this.marks.get(name), {x, y, radius} = this.points[i];
      if (!mark) return;
      const few = uses.get(mark.word) <= MOST_LABELS;
      pen.fillStyle = colour(mark.colour);
      pen.beginPath();
      pen.arc(x, y, few ? Math.max(radius + 2, 6) : radius + .7, 0, 2 * Math.PI);
      pen.fill();
      if (!few) return;
      const text = `${name} ${mark.word}`, half = pen.measureText(text).width / 2 + 6;
      const centre = Math.min(Math.max(x, half), width - half), top = y < 40 ? y + radius + 9 : y - radius - 28;
      pen.fillRect(centre - half, top, 2 * half, 19);
      pen.fillStyle = colour("back");
      pen.fillText(text, centre, top + 14);
    });
  }

  point(pointer) {
    this.pointer = pointer && {offsetX: pointer.offsetX, offsetY: pointer.offsetY};
    const distances = pointer ? this.points.map(({x, y}) => Math.hypot(x - pointer.offsetX, y - pointer.offsetY)) : [];
    const nearest = distances.indexOf(Math.min(16, ...distances));
    this.tip.hidden = nearest < 0;
    if (nearest < 0) return;
    const node = this.status.nodes[nearest], {x, y} = this.points[nearest];
    const links = this.status.links.filter(link => link.from === node.name || link.to === node.name);
    this.tip.textContent = [
      `${node.name} on ${node.machine}, process ${node.pid}, ${node.restarts} restarts`,
      `round ${count(node.round)}, could run ${count(node.capacity)} rounds/s`,
      `its clock ${node.clock}`,
      ...links.slice(0, 8).map(link => `${link.from} → ${link.to}: ${link.occupancy} of ${link.bound}, peak ${link.peak}`),
    ].join("\n");
    this.tip.style.left = `${Math.max(0, Math.min(x + 14, this.canvas.clientWidth - this.tip.offsetWidth))}px`;
    this.tip.style.top = `${y > this.canvas.clientHeight / 2 ? y - 14 - this.tip.offsetHeight : y + 14}px`;
  }
}
