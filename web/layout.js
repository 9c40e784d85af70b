// Places nodes in the unit square, in columns from the sources to the outputs. Links are pairs of node numbers.

// A node's column is one past its writers'. A cycle is cut at the node that comes first in the graph file.
function columnsOf(writers, readers) {
  const column = writers.map(() => -1);
  const waiting = writers.map(list => list.length);
  const ready = [...writers.keys()].filter(node => waiting[node] === 0);
  const columns = [];
  for (let left = writers.length; left > 0; --left) {
    const node = ready.pop() ?? column.indexOf(-1);
    column[node] = writers[node].reduce((last, writer) => Math.max(last, column[writer]), -1) + 1;
    (columns[column[node]] ??= []).push(node);
    for (const reader of readers[node]) if (--waiting[reader] === 0 && column[reader] < 0) ready.push(reader);
  }
  return columns;
}

// Moves sorted heights apart until they are `gap` from each other, and keeps them in the square.
function spread(heights, gap) {
  const down = [], up = [];
  heights.forEach((y, i) => down[i] = Math.max(y, (down[i - 1] ?? -Infinity) + gap));
  for (let i = heights.length - 1; i >= 0; --i) up[i] = Math.min(heights[i], (up[i + 1] ?? Infinity) - gap);
  return heights.map((_, i) => Math.min(Math.max((down[i] + up[i]) / 2, (i + .5) * gap), 1 - (heights.length - i - .5) * gap));
}

// Gives each node its `x` and `y`, and the `room` that it has in either direction.
export function layOut(nodeCount, links) {
  const writers = Array.from({length: nodeCount}, () => []), readers = writers.map(() => []);
  for (const [from, to] of links) {
    if (from === to) continue;
    writers[to].push(from);
    readers[from].push(to);
  }
  const columns = columnsOf(writers, readers);
  const widths = columns.map(nodes => nodes.length > 2 ? 3.5 : 1);  // Links that fan in or out need more room.
  const total = widths.reduce((sum, width) => sum + width, 0);
  const places = [];
  let left = 0;
  columns.forEach((nodes, index) => {
    const wish = node => {
      const placed = writers[node].filter(writer => columns[index - 1]?.includes(writer));
      return placed.reduce((sum, writer) => sum + places[writer].y, 0) / placed.length || .5;
    };
    const sorted = nodes.map(node => ({node, y: wish(node)})).sort((a, b) => a.y - b.y || a.node - b.node);
    const room = {x: widths[index] / total, y: Math.min(1 / nodes.length, .35)};
    const heights = spread(sorted.map(({y}) => y), room.y);
    const x = left + Math.min(room.x / 2, 1 / total);
    sorted.forEach(({node}, i) => places[node] = {x, y: heights[i], room});
    left += room.x;
  });
  return places;
}
