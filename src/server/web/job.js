// One job: its source, marked with how each loop ran, and pictures of where and when.

import { cover, timeline } from "./charts.js";
import { badge, count, duration, groupBy, hint, html, section, table, tiles } from "./dom.js";

const LINES_SHOWN = 2000;
const ROUNDS_OFFERED = 24;

function passNote(pass) {
  const how = pass.mode === "sequential" ? "" : `, ${pass.engine === "native" ? "native code" : "in Python"}`;
  const where = pass.pieces ? `, in ${count(pass.pieces)} pieces on ${count(pass.nodes)} nodes` : "";
  return html(
    "div",
    { class: `note ${pass.mode === "parallel" ? "parallel" : "slow"}` },
    html("b", {}, `${pass.mode === "partly" ? "partly parallel" : pass.mode}${how}`),
    `: ${count(pass.records)} records${where}, ${duration(pass.seconds)}. ${pass.reason}`,
  );
}

// The client sends only the definitions that a job uses, and keeps their line numbers.
function sourceListing(unit, passes) {
  const own = groupBy(passes.filter((pass) => pass.filename === unit.filename), (pass) => pass.line);
  const lines = unit.text.split("\n").map((text, index) => ({ text, number: index + 1 }));
  const shown = lines.filter(({ text }) => text.trim()).slice(0, LINES_SHOWN);
  const row = ({ text, number }, index) => {
    const here = own.get(number) ?? [];
    const gap = index > 0 && shown[index - 1].number < number - 1;
    return [
      html("div", { class: gap ? "line gap" : "line" }, html("span", {}, number), text),
      here.slice(0, 3).map(passNote),
      here.length > 3 && html("div", { class: "note" }, `and ${here.length - 3} more passes`),
    ];
  };
  return html("div", { class: "source" }, html("h3", {}, unit.filename), shown.map(row));
}

function heading(api, job, running) {
  const cancel = async (event) => {
    event.target.disabled = true;
    await api(`/v1/jobs/${job.id}/cancel`, "POST");
  };
  return html(
    "h1",
    {},
    `${job.function} on ${job.table}`,
    badge(job.state),
    running && html("button", { onclick: cancel }, "Cancel"),
  );
}

function progress({ text, fraction }) {
  return html("p", {}, html("progress", fraction === null ? {} : { value: fraction }), ` ${text}`);
}

function passTable(passes) {
  const chunks = (pass) => Object.entries(pass.chunks).map(([size, n]) => `${count(n)} ${size}`);
  return table(passes.slice(0, 100), {
    "#line": (pass) => pass.line,
    mode: (pass) => pass.mode,
    engine: (pass) => pass.engine,
    "#records": (pass) => count(pass.records),
    "#rounds": (pass) => pass.rounds,
    "#pieces": (pass) => count(pass.pieces),
    "#dropped": (pass) => count(pass.dropped),
    "#time": (pass) => duration(pass.seconds),
    "chunks of its cover": (pass) => chunks(pass).join(", "),
  });
}

function pictures(job, shares, chosenRound) {
  const rounds = groupBy(shares.filter((share) => share.pieces.length), (share) => share.round);
  if (rounds.size === 0) {
    return [section("Pieces", hint("No node has a finished piece of this job on record."))];
  }
  const round = rounds.has(Number(chosenRound)) ? Number(chosenRound) : [...rounds.keys()][0];
  const link = (number) =>
    html("a", { href: `#/job/${job.id}/${number}`, class: number === round ? "chosen" : "" }, number);
  const sum = (of) => shares.reduce((total, share) => total + of(share), 0);
  const [drawn, all] = [sum((share) => share.pieces.length), sum((share) => share.piece_count)];
  return [
    section(
      "Timeline",
      hint(`A bar for each piece, coloured by its round. ${count(drawn)} of ${count(all)} are shown.`),
      timeline(shares, job),
    ),
    section(
      "Cover",
      html("p", { class: "rounds" }, "Round", [...rounds.keys()].slice(0, ROUNDS_OFFERED).map(link)),
      hint("Keys run from left to right, to the scale of the records read. Grey chunks overlap; " +
          "the pieces, coloured by node, take each needed key once."),
      cover(rounds.get(round)),
    ),
  ];
}

export async function jobView(api, id, chosenRound) {
  const path = `/v1/jobs/${encodeURIComponent(id)}`;
  const [job, { shares }] = await Promise.all([api(path), api(`${path}/shares`)]);
  const passes = job.receipt?.passes ?? [];
  const running = !job.receipt;
  const elements = [
    heading(api, job, running),
    tiles([
      ["user", job.user],
      ["snapshot", count(job.snapshot)],
      [running ? "so far" : "in all", duration(job.seconds)],
      ...(running ? [] : ["queue", "plan", "compile"].map((part) => [part, duration(job.receipt.seconds[part])])),
    ]),
    running && progress(job.progress),
    job.cause && html("p", { class: "bad" }, job.cause),
    section(
      "Source",
      job.sources.filter((unit) => unit.text.trim()).map((unit) => sourceListing(unit, passes)),
      html("p", { class: "parameters" }, "Parameters: ", html("code", {}, job.parameters)),
    ),
    passes.length > 0 && section("Passes", passTable(passes)),
    ...pictures(job, shares, chosenRound),
  ];
  return { elements: elements.filter(Boolean), live: running };
}
