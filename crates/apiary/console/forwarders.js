// The backlogs of the forwarders, on the page of the swarm.

import * as api from "./api.js";
import { byId, count, element, heading, number, show, size, table } from "./dom.js";

const place = element("section.card", { id: "forwarders", hidden: true });
const TITLE = "Forwarders";
const NOTE = "As each last reported. One that is well reports every ten minutes, and one that is cut off cannot.";
const COLUMNS = [
  { name: "forwarder", kind: "text" },
  { name: "last heard", kind: "time" },
  ...["queued", "oldest", "set aside", "spool used"].map((name) => ({ name, kind: "number" })),
];

function age(seconds) {
  if (seconds < 120) return count(seconds, "second");
  return seconds < 7200 ? count(Math.floor(seconds / 60), "minute") : count(Math.floor(seconds / 3600), "hour");
}

const row = ({ name, last_heard, backlog }) => [
  name,
  last_heard.replace(/\.\d+/, ""),
  size(backlog.bytes),
  backlog.bytes ? age(backlog.age_seconds) : "",
  number(backlog.set_aside),
  `${number((100 * (backlog.bytes + backlog.set_aside_bytes)) / backlog.limit_bytes)}%`,
];

/** A swarm that has none shows nothing. */
export async function showForwarders() {
  byId("bill").before(place);
  try {
    const { forwarders } = await api.get("forwarders");
    forwarders.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
    show(place, ...(forwarders.length ? [heading(TITLE, NOTE), table(COLUMNS, forwarders.map(row))] : []));
  } catch (error) {
    show(place, heading(TITLE, api.explain(error)));
  }
}
