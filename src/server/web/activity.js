// Who is using the cluster, and how fast it is being written to.

import { bytes, count, duration, groupBy, hint, html, section, share, sum, table, tiles } from "./dom.js";

const USERS_SHOWN = 50;
const STOPS_SHOWN = 10;
// What a written record costs the nodes, so that writers can be ranked among those who run jobs.
const CPU_SECONDS_FOR_RECORD = 2e-5;
const LEAST_INTERVAL_MS = 1000;
let sample = null;

// Between two refreshes, node by node, since a node may be silent or have restarted its count.
function writeRate(nodes) {
  const time = performance.now();
  if (sample && time - sample.time < LEAST_INTERVAL_MS) return sample.rate;
  const written = new Map(nodes.map((node) => [node.id, node.records_written_total + node.stream_records_total]));
  const growth = ([id, total]) => Math.max(0, total - sample.written.get(id)) || 0;
  const rate = sample && (1000 * sum([...written], growth)) / (time - sample.time);
  sample = { time, written, rate };
  return rate;
}

export const missing = (silent) =>
  silent.length > 0 &&
  html("p", { class: "bad" }, `Incomplete: the figures of nodes that do not answer (${count(silent.length)}) are missing.`);

// `streams` is null if they could not be listed.
export function writes({ nodes, silent }, streams) {
  const rate = writeRate(nodes);
  const stops = (streams ?? []).flatMap(({ table, topic, partitions }) =>
    partitions
      .filter(({ stopped }) => stopped)
      .map(({ partition, stopped }) => `The stream from ${topic} to ${table} has stopped in partition ${partition}: ${stopped}`),
  );
  const isKnown = streams?.every(({ lag }) => lag !== null);
  return section(
    "Writes",
    missing(silent),
    stops.slice(0, STOPS_SHOWN).map((text) => html("p", { class: "bad" }, text)),
    tiles([
      ["records a second", rate === null ? "measuring" : count(Math.ceil(rate))],
      ["in the log, for replicas to sync", bytes(Math.max(0, ...nodes.map((node) => node.untrimmed_bytes)))],
      ["offsets that streams have yet to read", isKnown ? count(sum(streams, ({ lag }) => lag)) : "unknown", stops.length > 0],
    ]),
  );
}

// `usage` has an entry for each node and user, but only administrators get other users'.
export function users({ usage: all, silent, of_everyone }) {
  const total = (entries, name) => sum(entries, (entry) => entry[name] ?? 0);
  const part = (own, name) => total(own, name) / total(all, name) || 0;
  const weight = (own) => total(own, "cpu_seconds") + CPU_SECONDS_FOR_RECORD * total(own, "records_written");
  const rows = [...groupBy(all, (entry) => entry.user)].map(([user, own]) => ({ user, own, weight: weight(own) }));
  const columns = {
    user: ({ user }) => html("a", { href: `#/user/${encodeURIComponent(user)}` }, user),
    "#running": ({ own }) => count(total(own, "running")),
    "#ended": ({ own }) => count(total(own, "jobs")),
    "#time in jobs": ({ own }) => duration(total(own, "job_seconds")),
    "#processor time": ({ own }) => duration(total(own, "cpu_seconds")),
    ...(of_everyone && { "share of it": ({ own }) => share(part(own, "cpu_seconds")) }),
    "#records read": ({ own }) => count(total(own, "records_read")),
    "#written": ({ own }) => count(total(own, "records_written")),
  };
  const busiest = rows.toSorted((a, b) => b.weight - a.weight).slice(0, USERS_SHOWN);
  return section(
    "Users",
    hint(`${of_everyone ? "The busiest of" : "Your own use in"} the last five minutes. ` +
        "Running jobs include queued ones. A job's records count when it ends."),
    missing(silent),
    rows.length > 0 && table(busiest, columns, (row) => row.user),
  );
}
