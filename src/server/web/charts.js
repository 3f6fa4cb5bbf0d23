// The two pictures of a job, as SVG. Each has a fixed height, however many nodes took part.

import { count, duration, groupBy, svg } from "./dom.js";

const WIDTH = 1100;
const LEFT = 90;
const SPAN = WIDTH - LEFT - 30;
const MOST_NODE_ROWS = 40;
const MOST_LAYERS = 6;
const END = "g"; // Above every key in hexadecimal.

function chart(name, height, ...parts) {
  return svg("svg", { class: name, viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": name }, parts);
}

// `from` and `to` are fractions of the width.
function bar(from, to, y, height, style, title) {
  const width = (to - from) * SPAN;
  const box = { x: LEFT + from * SPAN, y, width: Math.max(width > 4 ? width - 1 : width, 0.7), height };
  return svg("rect", { ...box, class: style }, svg("title", {}, title));
}

function label(text, y) {
  return svg("text", { x: LEFT - 8, y: y + 4, "text-anchor": "end" }, text);
}

// Gives each item the first lane in which it overlaps no other. Returns how many lanes there are.
function stack(items, startOf, endOf) {
  const ends = [];
  for (const item of items.toSorted((a, b) => startOf(a) - startOf(b))) {
    const free = ends.findIndex((end) => end <= startOf(item));
    item.lane = free < 0 ? ends.length : free;
    ends[item.lane] = endOf(item);
  }
  return ends.length;
}

function flatten(shares, member) {
  return shares.flatMap(({ node, cell, round, [member]: items }) =>
    items.map((item) => ({ ...item, node, cell, round })),
  );
}

function timeAxis(total, height) {
  const unit = 10 ** Math.floor(Math.log10(total));
  const step = unit * [0.2, 0.5, 1, 2].find((factor) => total / (unit * factor) <= 8);
  return Array.from({ length: Math.floor(total / step) + 1 }, (_, index) => {
    const x = LEFT + ((index * step) / total) * SPAN;
    return [
      svg("line", { x1: x, x2: x, y1: 0, y2: height }),
      svg("text", { x, y: height + 16, "text-anchor": "middle" }, duration(index * step)),
    ];
  }).flat();
}

// Nodes count time back from the job's deadline, which is the one moment that they all know.
export function timeline(shares, job) {
  const pieces = flatten(shares, "pieces");
  const since = (time) => Math.max(0, time + job.timeout);
  const total = pieces.reduce((most, piece) => Math.max(most, since(piece.ended)), job.seconds);
  const by = new Set(pieces.map((piece) => piece.node)).size > MOST_NODE_ROWS ? "cell" : "node";
  const rows = groupBy(pieces, (piece) => piece[by]);
  const rowHeight = Math.max(14, Math.min(48, 560 / rows.size));
  const parts = [...rows].map(([name, own], index) => {
    const lane = (rowHeight - 4) / stack(own, (piece) => piece.began, (piece) => piece.ended);
    const draw = (piece) =>
      bar(
        since(piece.began) / total,
        since(piece.ended) / total,
        index * rowHeight + piece.lane * lane,
        lane > 4 ? lane - 1 : lane,
        `piece colour${(piece.round - 1) % 8}`,
        `round ${piece.round} on node ${piece.node}: ${count(piece.records)} records in ` +
          duration(piece.ended - piece.began),
      );
    return [label(`${by} ${name}`, (index + 0.5) * rowHeight - 2), ...own.map(draw)];
  });
  const height = rows.size * rowHeight;
  return chart("timeline", height + 22, ...timeAxis(total, height), ...parts.flat());
}

// How a piece's records probably lie between rising keys: evenly over the keys' values.
function sharesOfGaps(keys) {
  const finite = keys.filter((key) => key !== "" && key !== END);
  const digits = finite.reduce((most, key) => Math.max(most, key.length), 1);
  const valueOf = (key) => BigInt(`0x${(key === END ? finite.at(-1) : key || finite[0]).padEnd(digits, "0")}`);
  const gaps = keys.slice(1).map((key, i) => (finite.length < 2 ? 1 : Number(valueOf(key) - valueOf(keys[i])) + 1));
  const total = gaps.reduce((sum, gap) => sum + gap, 0);
  return gaps.map((gap) => (Number.isFinite(total) ? gap / total : 1 / gaps.length));
}

// Maps each key at which a chunk starts or ends to a fraction of the width.
function keyScale(chunks, pieces) {
  const keys = [...new Set(chunks.flatMap((chunk) => [chunk.from, chunk.before ?? END]))].sort();
  const indexOf = new Map(keys.map((key, index) => [key, index]));
  const records = pieces.reduce((total, piece) => total + piece.records, 1);
  // Keys that nothing read still get a sliver.
  const widths = keys.map((_, index) => (index === 0 ? 0 : (0.1 * records) / keys.length));
  for (const piece of pieces) {
    const [first, last] = [indexOf.get(piece.from), indexOf.get(piece.before ?? END)];
    sharesOfGaps(keys.slice(first, last + 1)).forEach((share, gap) => {
      widths[first + gap + 1] += share * piece.records;
    });
  }
  let sum = 0;
  const edges = widths.map((width) => (sum += width));
  return (key) => edges[indexOf.get(key ?? END)] / sum;
}

function distinct(items, keyOf) {
  return [...new Map(items.map((item) => [keyOf(item), item])).values()];
}

// Neighbouring ranges of one cell.
function spansOf(ranges) {
  const spans = [];
  for (const range of ranges.toSorted((a, b) => (a.from < b.from ? -1 : 1))) {
    const last = spans.at(-1);
    if (last?.cell === range.cell) Object.assign(last, { before: range.before, size: last.size + 1 });
    else spans.push({ ...range, size: 1 });
  }
  return spans;
}

// Newer segments lie above the older ones whose keys they share.
function layer(segments, at) {
  const lanes = [];
  for (const segment of segments.toSorted((a, b) => a.through - b.through)) {
    const overlaps = (other) => at(other.from) < at(segment.before) && at(segment.from) < at(other.before);
    const lane = Math.min(MOST_LAYERS - 1, lanes.findLastIndex((own) => own.some(overlaps)) + 1);
    (lanes[lane] ??= []).push(segment);
  }
  return lanes.reverse();
}

export function cover(shares) {
  const pieces = flatten(shares, "pieces");
  const ranges = distinct(flatten(shares, "ranges"), (range) => range.from);
  const segments = flatten(shares, "segments");
  const at = keyScale([...pieces, ...ranges, ...segments], pieces);
  const parts = [];
  let y = 0;
  const row = (name, items, height, styleOf, titleOf) => {
    parts.push(label(name, y + height / 2));
    for (const item of items) {
      parts.push(bar(at(item.from), at(item.before), y, height, styleOf(item), titleOf(item)));
    }
    y += height + 3;
  };
  row("spans", spansOf(ranges), 20, () => "span", (span) => `cell ${span.cell}: ${span.size} ranges`);
  row("ranges", ranges, 20, () => "range", (range) => range.name);
  y += 6;
  layer(segments, at).forEach((lane, index) =>
    row(index === 0 ? "segments" : "", lane, 12, () => "segment", (segment) =>
      `on node ${segment.node}: epochs ${segment.after + 1} to ${segment.through}, ${count(segment.records)} records in all`),
  );
  y += 6;
  stack(pieces, (piece) => at(piece.from), (piece) => at(piece.before));
  for (const [lane, own] of groupBy(pieces, (piece) => Math.min(piece.lane, 1))) {
    row(lane === 0 ? "pieces" : "run twice", own, 32, (piece) => `piece colour${(piece.node - 1) % 8}`,
      (piece) => `node ${piece.node}: ${count(piece.records)} records`);
  }
  return chart("cover", y, ...parts);
}
