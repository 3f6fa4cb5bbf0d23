// One job: how it ended, its source, its passes, and pictures of where and when.

import { missing } from "./activity.js";
import { cover, timeline } from "./charts.js";
import { badge, count, duration, groupBy, hint, html, section, sum, table, tiles } from "./dom.js";
import { pace, source, timeSpent } from "./source.js";

const PASSES_SHOWN = 1000;
const ROUNDS_OFFERED = 24;

function heading(api, job, running) {
  const cancel = ({ target }) => {
    target.disabled = true;
    api(`/v1/jobs/${job.id}/cancel`, "POST").catch((error) => target.after(html("small", { class: "bad" }, error.message)));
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

function passList(passes) {
  const chunks = (pass) => Object.entries(pass.chunks).map(([size, n]) => `${count(n)} ${size}`);
  const longest = new Set(passes.toSorted((a, b) => b.seconds - a.seconds).slice(0, PASSES_SHOWN));
  const columns = {
    "#line": (pass) => pass.line,
    mode: (pass) => pass.mode,
    engine: (pass) => pass.engine,
    "#records": (pass) => count(pass.records),
    "#rounds": (pass) => pass.rounds,
    "#pieces": (pass) => count(pass.pieces),
    "#dropped": (pass) => count(pass.dropped),
    "#time": (pass) => duration(pass.seconds),
    "chunks of its cover": (pass) => chunks(pass).join(", "),
  };
  return section(
    "Passes",
    longest.size < passes.length && hint(`The ${count(longest.size)} longest of ${count(passes.length)}.`),
    table(passes.filter((pass) => longest.has(pass)), columns),
  );
}

// A job that was stopped has no passes in its receipt, but the nodes know what they did for it.
function roundList(rounds) {
  const columns = {
    "#round": ([number]) => number,
    "#nodes": ([, own]) => count(new Set(own.map((share) => share.node)).size),
    "#pieces that ended": ([, own]) => count(sum(own, (share) => share.piece_count)),
    "#their records": ([, own]) => count(sum(own, (share) => share.records)),
    "#processor time": ([, own]) => duration(sum(own, (share) => share.nanoseconds) / 1e9),
    "#cost": ([, own]) => pace(own) || "unknown",
  };
  const latest = [...rounds].slice(-PASSES_SHOWN).reverse();
  return section("Rounds", hint("The latest first."), table(latest, columns, ([number]) => number));
}

function pictures(job, shares, chosenRound) {
  const rounds = groupBy(shares.filter((share) => share.pieces.length), (share) => share.round);
  if (rounds.size === 0) {
    return [section("Pieces", hint("No node has a finished piece of this job on record."))];
  }
  const round = rounds.has(Number(chosenRound)) ? Number(chosenRound) : [...rounds.keys()][0];
  const link = (number) =>
    html("a", { href: `#/job/${job.id}/${number}`, class: number === round ? "chosen" : "" }, number);
  const [drawn, all] = [sum(shares, (share) => share.pieces.length), sum(shares, (share) => share.piece_count)];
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
  const [job, { shares, silent }] = await Promise.all([api(path), api(`${path}/shares`)]);
  shares.sort((a, b) => a.round - b.round);
  const passes = job.receipt?.passes ?? [];
  const running = !job.receipt;
  const ranToItsEnd = job.state === "done" || job.state === "raised";
  const rounds = groupBy(ranToItsEnd || passes.length > 0 ? [] : shares, (share) => share.round);
  const lastLines = ([...rounds.values()].at(-1) ?? []).flatMap((share) => share.lines ?? []);
  const elements = [
    heading(api, job, running),
    tiles([
      ["user", job.user],
      ["snapshot", count(job.snapshot)],
      [running ? "so far" : "in all", duration(job.seconds)],
      ...(running ? [] : ["queue", "plan", "compile"].map((part) => [part, duration(job.receipt.seconds[part])])),
    ]),
    running && progress(job.progress),
    job.exception
      ? section("Exception", html("pre", { class: "bad" }, job.exception.traceback || `${job.cause}: ${job.exception.message}`))
      : job.cause && html("p", { class: "bad" }, job.cause),
    source(job, lastLines),
    ranToItsEnd && timeSpent(job.receipt),
    passes.length > 0 && passList(passes),
    rounds.size > 0 && roundList(rounds),
    missing(silent),
    ...pictures(job, shares, chosenRound),
  ];
  return { elements, live: running };
}
