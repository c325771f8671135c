// The statements that are running and that this page is not waiting for: those that this browser sent
// before a reload or in another tab, and the long ones of the whole swarm that this token may stop.

import * as api from "./api.js";
import { byId, element, heading, show, size } from "./dom.js";
import { titleOf } from "./past.js";
import { load, save } from "./stored.js";

const SENT = "apiary-sent";
const LOOK_EVERY_MS = 2000;
/** A statement that no node knows after this long never arrived. */
const ARRIVAL_MS = 60_000;

let awaited;
let timer;

export function began(id, sql) {
  awaited = id;
  save(SENT, [...without(id), { id, sql: titleOf(sql), at: Date.now() }]);
}

/** Call it only if the outcome is known. */
export const ended = (id) => save(SENT, without(id));

const without = (id) => load(SENT, []).filter((sent) => sent.id !== id);

/** Such as "for 12 s, 40% done, 1.2 GB read". */
export function soFar({ seconds, progress, read_bytes }) {
  const done = Number.isFinite(progress) ? `, ${Math.round(progress * 100)}% done` : "";
  return `for ${Math.round(seconds)} s${done}${read_bytes ? `, ${size(read_bytes)} read` : ""}`;
}

/** Keeps the list current for as long as it has anything in it. */
export async function refresh() {
  const [{ queries }, ...ours] = await Promise.all([api.get("running"), ...without(awaited).map(ifRunning)]);
  const theirs = queries.filter(({ query }) => query !== null).map((it) => ({ ...it, sql: it.query }));
  const all = new Map([...ours.flat(), ...theirs].map((query) => [query.query_id ?? query.id, query]));
  all.delete(awaited);
  const again = () => refresh().catch(() => {});
  const line = (query) => {
    const { id, sql, token } = query;
    const onclick = () => api.cancel(id).then(again, (error) => show(byId("error"), api.explain(error)));
    const about = element("span.quiet", `${token ? `${token}, ` : ""}${soFar(query)}: ${titleOf(sql)}`);
    return element("div.bar", about, element("button", { onclick }, "Stop"));
  };
  show(byId("running"), ...(all.size ? [heading("Still running", ""), ...[...all.values()].map(line)] : []));
  clearTimeout(timer);
  if (all.size && !document.hidden) timer = setTimeout(again, LOOK_EVERY_MS);
}

async function ifRunning({ id, sql, at }) {
  const unknown = (error) => ({ state: error.status === 404 && Date.now() - at > ARRIVAL_MS ? "gone" : null });
  const { state } = await api.progress(id).catch(unknown);
  if (state && state !== "running") ended(id);
  return state === "running" ? [{ id, sql, seconds: (Date.now() - at) / 1000 }] : [];
}
