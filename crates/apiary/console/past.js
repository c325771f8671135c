// The questions that were asked, or typed and then replaced, in this browser.

import { byId, element, show } from "./dom.js";
import { load, save } from "./stored.js";

const PAST = "apiary-past";
const MOST_KEPT = 50;
const TITLE_LENGTH = 90;

let choose = () => {};

/** `onChoice` is given the text of a question that is clicked. */
export function setUp(onChoice) {
  choose = onChoice;
  addEventListener("storage", list); // Another tab has asked something.
  list();
}

export function remember(sql) {
  if (!sql.trim()) return;
  save(PAST, [sql, ...load(PAST, []).filter((other) => other !== sql)].slice(0, MOST_KEPT));
  list();
}

export const titleOf = (sql) => sql.replace(/\s+/g, " ").slice(0, TITLE_LENGTH);

function list() {
  const offer = (sql) => element("button.quiet", { title: sql, onclick: () => choose(sql) }, titleOf(sql));
  const buttons = load(PAST, []).map(offer);
  show(byId("past"), ...(buttons.length ? [element("h2", "Past questions"), ...buttons] : []));
}
