// The ids of the changes whose outcome this browser has not shown. Such a change keeps its id when it is run again,
// also after a reload or in another tab, so that it is applied only once.

import { freshId } from "./api.js";
import { fingerprint } from "./fingerprint.js";
import { load, save } from "./stored.js";

/** It holds no text of a statement, and its name has it outlast signing out. */
const UNSETTLED = "unsettled-apiary-changes";
const MOST_KEPT = 200;

/** Those that the browser had no room to store. */
let unstored = [];

/** `{ id, earlierAt, settle }`, where `earlierAt` is when `sql` was first sent, if this is not the first time. */
export function begin(sql) {
  const hash = fingerprint(new TextEncoder().encode(sql));
  const earlier = [...load(UNSETTLED, []), ...unstored].find((change) => change.hash === hash);
  const change = earlier ?? { hash, id: freshId(), at: Date.now() };
  const others = (changes) => changes.filter(({ id }) => id !== change.id).slice(-MOST_KEPT);
  if (!save(UNSETTLED, [...others(load(UNSETTLED, [])), change])) unstored = [...others(unstored), change];
  const settle = () => {
    save(UNSETTLED, others(load(UNSETTLED, [])));
    unstored = others(unstored);
  };
  return { id: change.id, earlierAt: earlier?.at, settle };
}
