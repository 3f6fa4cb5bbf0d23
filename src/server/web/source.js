// A job's source, with notes under its lines, and where its time went.

import { count, duration, groupBy, hint, html, section, share, sum, table } from "./dom.js";

const LINES_SHOWN = 2000;
const placeOf = ({ filename, line }) => `${line} ${filename}`;
const secondsOf = (passes) => sum(passes, (pass) => pass.seconds);

function note({ filename, line }, style, title, text) {
  return { filename, line, element: html("div", { class: `note ${style}` }, html("b", {}, title), `: ${text}`) };
}

export function pace(costs) {
  const records = sum(costs, (each) => each.records);
  return records > 0 ? `${count(Math.round(sum(costs, (each) => each.nanoseconds) / records))} ns a record` : "";
}

// For passes of one loop that ran in the same way.
function passNote(passes) {
  const [{ mode, engine, reason }] = passes;
  const how = mode === "sequential" ? "" : `, ${engine === "native" ? "native code" : "in Python"}`;
  const pieces = sum(passes, (pass) => pass.pieces);
  const nodes = new Set(passes.flatMap((pass) => pass.node_ids)).size;
  const facts = [
    passes.length > 1 && `${count(passes.length)} passes`,
    `${count(sum(passes, (pass) => pass.records))} records`,
    pieces > 0 && `in ${count(pieces)} pieces on ${count(nodes)} nodes`,
    duration(secondsOf(passes)),
    pace(passes.map((pass) => pass.costs)),
  ];
  const title = `${mode === "partly" ? "partly parallel" : mode}${how}`;
  return note(passes[0], mode === "parallel" ? "parallel" : "slow", title, `${facts.filter(Boolean).join(", ")}. ${reason}`);
}

// At the traceback's innermost frame. The message comes after the frames, and may look like one.
// Its last character may have been cut in two.
function exceptionNotes({ type, message, traceback }) {
  const end = message.length > 1 ? traceback.lastIndexOf(`: ${message.slice(0, -1)}`) : -1;
  const frames = [...(end < 0 ? traceback : traceback.slice(0, end)).matchAll(/^ {2}File "(.*)", line (\d+)/gm)];
  const name = type.replace(/^builtins\./, "");
  return frames.slice(-1).map(([, filename, line]) => note({ filename, line }, "failed", name, message));
}

function lastLoopNote(loop) {
  const facts = [duration(loop.seconds), pace([loop.costs]), loop.idle_seconds >= 0.1 && `then nothing was read for ${duration(loop.idle_seconds)}`];
  return note(loop, "failed", "its last loop", facts.filter(Boolean).join(", "));
}

// `lastLines` are the costly lines of a stopped job's last round.
function notesOf({ receipt, exception }, lastLines) {
  if (!receipt) return [];
  const alike = groupBy(receipt.passes, (pass) => `${placeOf(pass)} ${pass.mode} ${pass.engine} ${pass.reason}`);
  const lines = [...receipt.costs.lines, ...receipt.passes.flatMap((pass) => pass.costs.lines), ...lastLines];
  const costly = groupBy(lines.filter((line) => line.text), placeOf);
  return [
    ...[...alike.values()].map(passNote),
    ...[...costly.values()].map((same) => note(same[0], "slow", "costly", same.at(-1).text)),
    ...receipt.serial.parts.map((part) => note(part, "slow", "serial", part.text)),
    ...(receipt.last_loop ? [lastLoopNote(receipt.last_loop)] : []),
    ...(exception ? exceptionNotes(exception) : []),
  ];
}

// The client sends only the definitions that a job uses, and keeps their line numbers.
function listing({ filename, text }, notes) {
  const lines = text.split("\n").map((code, index) => ({ code, line: index + 1 }));
  const notesAt = (line) => notes.get(placeOf({ filename, line })) ?? [];
  const shown = lines
    .filter(({ code }) => code.trim())
    .filter(({ line }, index) => index < LINES_SHOWN || notesAt(line).length > 0);
  const row = ({ code, line }, index) => {
    const gap = index > 0 && shown[index - 1].line < line - 1;
    return [
      html("div", { class: gap ? "line gap" : "line" }, html("span", {}, line), code),
      notesAt(line).map(({ element }) => element.cloneNode(true)),
    ];
  };
  return html("div", { class: "source" }, html("h3", {}, filename), shown.map(row));
}

export function source(job, lastLines) {
  const notes = groupBy(notesOf(job, lastLines), placeOf);
  return section(
    "Source",
    job.sources.filter((unit) => unit.text.trim()).map((unit) => listing(unit, notes)),
    html("p", { class: "parameters" }, "Parameters: ", html("code", {}, job.parameters)),
  );
}

export function timeSpent({ seconds, passes, serial }) {
  const oneFile = passes.every((pass) => pass.filename === passes[0].filename);
  const loops = [...groupBy(passes, placeOf).values()].map((own) => ({
    place: `line ${own[0].line}${oneFile ? "" : ` of ${own[0].filename}`}`,
    passes: own.length,
    seconds: secondsOf(own),
  }));
  const rows = [
    ...loops,
    { place: "the driver, outside these loops", seconds: Math.max(0, seconds.total - seconds.queue - secondsOf(passes)) },
    { place: "the queue", seconds: seconds.queue },
  ];
  return section(
    "Time",
    table(rows.toSorted((a, b) => b.seconds - a.seconds), {
      where: (row) => row.place,
      "#passes": (row) => count(row.passes),
      "#time": (row) => duration(row.seconds),
      share: (row) => share(row.seconds / seconds.total),
    }),
    hint(`The driver used ${duration(serial.driver_nanoseconds / 1e9)} of processor time, in and outside the loops.`),
  );
}
