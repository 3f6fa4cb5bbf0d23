// Signs in, shows the view that the address names, and keeps it fresh while the tab is visible.
// Figures that could not be refreshed are marked as old.

import { hint, html } from "./dom.js";
import { jobView } from "./job.js";
import { overview } from "./overview.js";
import { patch } from "./patch.js";

const REFRESH_MS = 3000;
const TIMEOUT_SECONDS = 3; // For the node's own waits, as for the log to confirm a token.
const LATE_MS = 6000;
const GIVE_UP_MS = 30000;
const NODES_OFFERED = 8;
const byId = (id) => document.getElementById(id);
const main = document.querySelector("main");
let visit = 0;
let timer = 0;
let subject = null; // The job on screen, or "" for the cluster.
let shownAt = null;
let otherNodes = [];

class SignedOut extends Error {}

async function api(path, method = "GET") {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const silence = () => {
    throw new Error(`${location.host} does not answer`);
  };
  const target = method === "GET" ? `${path}${path.includes("?") ? "&" : "?"}timeout=${TIMEOUT_SECONDS}` : path;
  const response = await fetch(target, { method, headers, signal: AbortSignal.timeout(GIVE_UP_MS) }).catch(silence);
  const body = await response.json().catch(silence);
  if (response.ok) return body;
  throw new (response.status === 401 ? SignedOut : Error)(body.error.message, { cause: response.status });
}

function clear() {
  shownAt = null;
  main.replaceChildren();
  showTrouble("", false);
}

function showSignIn(shown) {
  byId("sign-in").hidden = !shown;
  byId("sign-out").hidden = shown;
  if (!shown) return;
  sessionStorage.removeItem("token");
  byId("user").textContent = "";
  subject = null;
  clear();
}

function noteStatus({ user, nodes }) {
  byId("user").textContent = user;
  const others = nodes.filter((node) => node.up && node.address !== location.host);
  const step = Math.ceil(others.length / NODES_OFFERED);
  otherNodes = others.filter((_, index) => index % step === 0).map((node) => node.address);
}

function showTrouble(message, offersNodes, state = "unknown") {
  const old = Boolean(message && shownAt);
  const link = (address) => html("a", { href: `${location.protocol}//${address}/${location.hash}` }, address);
  const parts = [
    old && html("b", {}, `These figures are old: they are from ${shownAt.toLocaleString("sv")}. `),
    offersNodes && otherNodes.length > 0 && html("span", {}, "Try another node:", otherNodes.map(link)),
  ];
  patch(byId("trouble"), [new Text(message)]);
  patch(byId("notice"), parts.filter(Boolean));
  main.classList.toggle("old", old);
  if (old) main.querySelector(".serving")?.replaceChildren(state);
}

// A view resolves to its elements, to whether it can still change, and perhaps to the cluster's status.
async function render() {
  const current = ++visit;
  clearTimeout(timer);
  showSignIn(!sessionStorage.token);
  if (!sessionStorage.token) return;
  const [, name, choice, round] = location.hash.split("/");
  const wanted = name === "job" ? choice : "";
  if (subject !== wanted) {
    clear();
    main.append(hint("Loading…"));
    subject = wanted;
  }
  // A job's view has no status, and should not wait for one.
  if (name === "job" && !byId("user").textContent) {
    api("/v1/status").then((status) => current === visit && noteStatus(status), () => {});
  }
  timer = setTimeout(() => showTrouble(`Still waiting for ${location.host}`, true), LATE_MS);
  let live = true;
  try {
    const view = await (name === "job" ? jobView(api, choice, round) : overview(api, { [name]: choice }));
    if (current !== visit) return;
    if (view.status) noteStatus(view.status);
    patch(main, view.elements.filter(Boolean));
    shownAt = new Date();
    showTrouble("", Boolean(view.status) && !view.status.serving);
    live = view.live;
  } catch (error) {
    if (current !== visit) return;
    live = !(error instanceof SignedOut);
    showSignIn(!live);
    const refused = error.cause < 500;
    if (!shownAt) main.replaceChildren();
    // It cannot say which of the others are still up.
    if (error.cause === 503) showTrouble(`${location.host} is not serving: ${error.message}`, false, "not serving");
    else showTrouble(error.message, !refused);
  }
  clearTimeout(timer);
  if (live && !document.hidden) timer = setTimeout(render, REFRESH_MS);
}

// Mail and chat programs add curly quotes, ellipses and invisible spaces, which no header can carry.
function faultIn(token) {
  const characters = [...token];
  const index = characters.findIndex((character) => !/[!-~]/.test(character));
  if (index < 0) return "";
  const code = characters[index].codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
  return `Character ${index + 1} of what you pasted is U+${code}, which no token has. ` +
    "A token is one word in ASCII; copy it again from where you first got it.";
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = byId("token").value.trim();
  byId("token").value = "";
  if (faultIn(token)) return showTrouble(faultIn(token), false);
  sessionStorage.token = token;
  render();
});
byId("sign-out").addEventListener("click", () => {
  showSignIn(true);
  render();
});
window.addEventListener("hashchange", render);
document.addEventListener("visibilitychange", () => document.hidden || render());
render();
