// Signs in, and shows the page that the address names.

import * as api from "./api.js";
import * as ask from "./ask.js";
import { byId, show } from "./dom.js";
import { forgetAll } from "./stored.js";
import * as swarm from "./swarm.js";
import * as tables from "./tables.js";

const PAGES = new Map(Object.entries({ ask, tables, swarm }));
const RETRY_MS = 3000;
/** A node that has not answered after this long may be frozen, and would never fail the request. */
const STALE_MS = 8000;
const MAY = { read: "You can read", write: "You can read and add rows", admin: "You can change anything" };

const dialog = byId("sign-in");
let timer;
let answeredAt = new Date();

const staleness = () => `This page is as of ${answeredAt.toLocaleTimeString()}, and may be out of date.`;

/** A page that nobody can see asks nothing, since every question costs requests to the store. */
async function refresh() {
  clearTimeout(timer);
  if (document.hidden) return;
  const { hash } = location;
  const [wanted, subject] = hash.slice(1).split("/");
  const name = PAGES.has(wanted) ? wanted : "ask";
  for (const other of PAGES.keys()) byId(other).hidden = other !== name;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#${name}`;
  PAGES.get(name).turnTo?.(subject);

  let pauseMs = PAGES.get(name).refreshEveryMs;
  const watchdog = setTimeout(() => show(byId("trouble"), `This node is not answering. ${staleness()}`), STALE_MS);
  try {
    const { scope } = await api.get("access");
    if (hash !== location.hash) return;
    dialog.close();
    byId("scope").textContent = api.token() ? MAY[scope] : "";
    byId("sign-out").hidden = !api.token();
    await PAGES.get(name).refresh(subject, scope);
    answeredAt = new Date();
    show(byId("trouble"));
  } catch (error) {
    if (error.status === 401) return;
    show(byId("trouble"), `Trying again: ${api.explain(error)}. ${staleness()}`);
    pauseMs = RETRY_MS;
  } finally {
    clearTimeout(watchdog);
  }
  clearTimeout(timer);
  if (pauseMs) timer = setTimeout(refresh, pauseMs);
}

addEventListener("unauthenticated", ({ detail }) => {
  show(dialog.querySelector(".error"), ...(api.token() ? [detail.message] : []));
  api.forgetToken();
  if (!dialog.open) dialog.showModal();
});

dialog.oncancel = (event) => event.preventDefault();
dialog.querySelector("form").onsubmit = (event) => {
  event.preventDefault();
  const { token, remember } = event.target.elements;
  // What no header could carry is no part of a token.
  api.keepToken(token.value.replace(/[^!-~]/g, ""), remember.checked);
  token.value = "";
  refresh();
};

byId("sign-out").onclick = () => {
  api.forgetToken();
  forgetAll();
  location.reload();
};

addEventListener("hashchange", refresh);
document.addEventListener("visibilitychange", refresh);
ask.setUp();
refresh();
