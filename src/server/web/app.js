// Signs in, shows the view that the address names, and keeps it fresh while the tab is visible.

import { jobView } from "./job.js";
import { overview } from "./overview.js";

const REFRESH_MS = 3000;
const byId = (id) => document.getElementById(id);
const main = document.querySelector("main");
let visit = 0;
let timer = 0;

class SignedOut extends Error {}

async function api(path, method = "GET") {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const response = await fetch(path, { method, headers });
  const body = await response.json();
  if (response.ok) return body;
  throw new (response.status === 401 ? SignedOut : Error)(body.error.message);
}

function showSignIn(shown) {
  byId("sign-in").hidden = !shown;
  byId("sign-out").hidden = shown;
  if (!shown) return;
  sessionStorage.removeItem("token");
  byId("user").textContent = "";
  main.replaceChildren();
}

// A view resolves to its elements, and to whether it can still change.
async function render() {
  const current = ++visit;
  clearTimeout(timer);
  showSignIn(!sessionStorage.token);
  if (!sessionStorage.token) return;
  const [, name, ...rest] = location.hash.split("/");
  let live = true;
  try {
    const view = await (name === "job" ? jobView : overview)(api, ...rest);
    if (current !== visit) return;
    if (view.user) byId("user").textContent = view.user;
    byId("trouble").textContent = "";
    if (document.getSelection().isCollapsed || !main.hasChildNodes()) {
      main.replaceChildren(...view.elements);
    }
    live = view.live;
  } catch (error) {
    if (current !== visit) return;
    byId("trouble").textContent = error.message;
    if (error instanceof SignedOut) return showSignIn(true);
  }
  if (live && !document.hidden) timer = setTimeout(render, REFRESH_MS);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = byId("token").value.trim();
  byId("token").value = "";
  render();
});
byId("sign-out").addEventListener("click", () => {
  showSignIn(true);
  render();
});
window.addEventListener("hashchange", () => {
  document.getSelection().empty();
  render();
});
document.addEventListener("visibilitychange", () => document.hidden || render());
render();
