// The cluster at a glance: a square for each node, one cell's nodes in full, writes, users, jobs and tables.

import { missing, users, writes } from "./activity.js";
import { badge, bytes, count, duration, groupBy, hint, html, section, table, tiles } from "./dom.js";

const JOBS_SHOWN = 50;
const TROUBLES_SHOWN = 20;
const LOW_DISK = 0.05;

function stateOf(node) {
  if (!node.up) return "down";
  if (node.maintenance_until) return "maintenance";
  if (!node.vitals) return "silent";
  if (node.disk_failing) return "failing";
  if (node.draining) return "draining";
  return node.vitals.disk_free_bytes < LOW_DISK * node.vitals.disk_size_bytes ? "full" : "up";
}

function summary(status, nodes) {
  const up = nodes.filter((node) => node.up).length;
  const sum = (name) => nodes.reduce((total, node) => total + (node.vitals?.[name] ?? 0), 0);
  const short = status.ranges_short_of_copies;
  const stranded = status.ranges_without_majority.length;
  const lost = status.ranges_lost.length;
  const state = { true: "serving", false: "not serving", null: "unknown" }[status.serving];
  const serving = html("span", { class: "serving" }, state);
  return tiles([
    [`at epoch ${count(status.epoch)}`, serving, !status.serving],
    ["nodes up", `${count(up)} of ${count(nodes.length)}`, up < nodes.length],
    [`ranges short of ${status.copies} copies`, count(short) ?? "unknown", short !== 0],
    ["ranges without a majority", count(stranded), stranded > 0],
    ["ranges lost", count(lost), lost > 0],
    [`jobs running, ${count(sum("jobs_queued"))} queued`, count(sum("jobs_running"))],
  ]);
}

function cellCard(cell, nodes, chosen) {
  const healthy = nodes.filter((node) => stateOf(node) === "up").length;
  const square = (node) =>
    html("i", { class: stateOf(node), title: `node ${node.id}, ${node.address}: ${stateOf(node)}` });
  return html(
    "a",
    { class: cell === chosen ? "cell chosen" : "cell", href: `#/cell/${cell}` },
    html("span", {}, html("b", {}, `cell ${cell}`), `${healthy}/${nodes.length}`),
    html("div", {}, nodes.map(square)),
  );
}

function nodeTable(nodes, log) {
  const role = ({ address }) =>
    address === log.leader ? "leader" : log.voters.includes(address) ? "voter" : "";
  const columns = {
    "#node": (node) => node.id,
    address: (node) => node.address,
    state: (node) => badge(stateOf(node)),
    "#cell": (node) => node.cell,
    domain: (node) => (node.domain === node.address ? "" : node.domain),
    log: role,
    "#ranges": (node) => count(node.ranges),
    "#jobs": (node) => node.vitals?.jobs_running,
    "#memory, with jobs": (node) => bytes(node.vitals?.memory_bytes),
    "#of": (node) => bytes(node.vitals?.memory_limit_bytes),
    "#disk free": (node) => bytes(node.vitals?.disk_free_bytes),
  };
  return table(nodes, columns, (node) => node.id);
}

function health(status, nodes, chosenCell) {
  const cells = groupBy(nodes, (node) => node.cell);
  const chosen = cells.size === 1 ? nodes[0].cell : Number(chosenCell);
  const troubled = nodes.filter((node) => stateOf(node) !== "up");
  const listed = cells.get(chosen) ?? troubled.slice(0, TROUBLES_SHOWN);
  const warnings = [
    status.log.waiting,
    ...status.ranges_lost.map((r) => `Lost: ${r}`),
    ...status.ranges_without_majority.map((r) => `No majority: ${r}`),
  ];
  return section(
    "Health",
    warnings.filter(Boolean).slice(0, TROUBLES_SHOWN).map((text) => html("p", { class: "bad" }, text)),
    html("div", { class: "cells" }, [...cells].map(([cell, own]) => cellCard(cell, own, chosen))),
    !cells.has(chosen) && hint(`Nodes that need attention: ${troubled.length}. Choose a cell to see all of its nodes.`),
    listed.length > 0 && nodeTable(listed, status.log),
  );
}

function jobList({ jobs, silent }, user) {
  const columns = {
    job: (job) => html("a", { href: `#/job/${job.id}` }, job.id),
    submitted: (job) => new Date(job.time).toLocaleString("sv"),
    user: (job) => job.user,
    table: (job) => job.table,
    function: (job) => job.function,
    state: (job) => badge(job.state),
    "#time": (job) => duration(job.seconds),
  };
  return section(
    "Running and recent jobs",
    user !== "" && hint([`Only those of ${user}. `, html("a", { href: "#/" }, "Show all")]),
    jobs.length > JOBS_SHOWN && hint(`Only the first ${JOBS_SHOWN} are shown.`),
    missing(silent),
    jobs.length ? table(jobs.slice(0, JOBS_SHOWN), columns, (job) => job.id) : hint("None."),
  );
}

function tableList(tables) {
  const columns = {
    name: (entry) => entry.name,
    key: (entry) => entry.key.join(", "),
    "#columns": (entry) => Object.keys(entry.columns).length,
    "#ranges": (entry) => count(entry.ranges),
  };
  return section("Tables", tables.length ? table(tables, columns, (entry) => entry.name) : hint("None that you may read."));
}

export async function overview(api, { cell, user = "" }) {
  const chosenUser = decodeURIComponent(user);
  const listing = `/v1/jobs?limit=${JOBS_SHOWN + 1}`;
  const [status, vitals, usage, jobs, streams, chosen] = await Promise.all([
    ...["/v1/status", "/v1/vitals", "/v1/usage", listing].map((path) => api(path)),
    api("/v1/streams").then((answer) => answer.streams, () => null), // It needs the log's leader.
    user ? api(`${listing}&user=${encodeURIComponent(chosenUser)}`) : null,
  ]);
  const vitalsOf = new Map(vitals.nodes.map((node) => [node.id, node]));
  const nodes = status.nodes.map((node) => ({ ...node, vitals: vitalsOf.get(node.id) }));
  return {
    status,
    live: true,
    elements: [
      summary(status, nodes),
      health(status, nodes, cell),
      writes(vitals, streams),
      users(usage),
      jobList(chosen ?? jobs, chosenUser),
      tableList(status.tables),
    ],
  };
}
