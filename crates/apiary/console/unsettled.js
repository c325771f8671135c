// The ids of the changes whose outcome has not been shown. The swarm keeps them, so such a change has its id when it is
// run again, after a reload, in another tab or at another node, and is applied only once.

import * as api from "./api.js";
import { fingerprint } from "./fingerprint.js";
import { load, save } from "./stored.js";

/** The ids whose outcome has been shown, since the swarm may not have heard of that. Its name has it outlast signing out. */
const SETTLED = "settled-apiary-changes";
const MOST_KEPT = 200;

/** The same, in case the browser has no room to store them. */
const settledHere = new Set();

/** `{ id, earlierAt, settle }`, where `earlierAt` is when `sql` was first sent, if this is not the first time. */
export async function begin(sql, freshId, signal, onRetry) {
  const hash = fingerprint(new TextEncoder().encode(sql));
  const path = (id) => `unsettled/${hash}/${encodeURIComponent(id)}`;
  const send = (method, id) => api.patiently(path(id), { method, signal }, onRetry);
  for (;;) {
    const { id, at_ms } = await (await send("POST", freshId)).json();
    if (settledHere.has(id) || load(SETTLED, []).includes(id)) {
      await send("DELETE", id);
      continue;
    }
    const settle = () => {
      settledHere.add(id);
      save(SETTLED, [...load(SETTLED, []), id].slice(-MOST_KEPT));
      api.call(path(id), { method: "DELETE", keepalive: true }).catch(() => {});
    };
    return { id, earlierAt: id === freshId ? undefined : at_ms, settle };
  }
}
