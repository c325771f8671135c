// Adding a CSV file to a table: all of its rows or none, and only once unless asked to again.

import * as api from "./api.js";
import { count, element, heading, show } from "./dom.js";

const MOST_MIB = 64;

/** `onAdded` is given what to tell the user. */
export function uploader(table, onAdded) {
  const input = element("input", { type: "file", accept: ".csv,text/csv", ariaLabel: "CSV file" });
  const outcome = element("div.bar", { hidden: true });
  const add = async (file, isAgain) => {
    input.disabled = true;
    show(outcome, `Sending ${file.name}…`);
    try {
      const rows = await send(table, file, isAgain);
      if (rows !== null) {
        show(outcome, `Added ${count(rows, "row")} from ${file.name}.`);
        return onAdded(outcome.textContent).catch(() => {});
      }
      const again = element("button", { onclick: () => add(file, true) }, "Add its rows again");
      show(outcome, `This table has had ${file.name} before, so nothing was added.`, again);
    } catch (error) {
      const verdict = api.mayPass(error) ? "It may or may not have been added" : "Nothing was added";
      show(outcome, element("p.error", `${verdict}: ${api.explain(error)}`));
    } finally {
      Object.assign(input, { disabled: false, value: "" });
    }
  };
  input.onchange = () => input.files.length && add(input.files[0], false);
  const note = `A CSV file of up to ${MOST_MIB} MiB, whose first line names its columns.`;
  return element("section.card", { id: "upload" }, heading("Add rows", note, input), outcome);
}

/** How many rows were added, or null if the table has a record of this file. */
async function send(table, file, isAgain) {
  if (file.size > MOST_MIB << 20) throw new api.Refusal(413, "a file of this size needs `apiary load`");
  const body = new Uint8Array(await file.arrayBuffer());
  const hash = fingerprint(body);
  const [path, key] = [`tables/${table}/loads/${hash}`, `console-${hash}`];
  const record = { file: file.name, key_prefix: key, batch_bytes: file.size, batches: 0, rows: 0, is_complete: false };
  const earlier = await api.insist(path, { method: "POST", body: JSON.stringify(record) });
  if (earlier.is_complete && !isAgain) return null;
  const headers = { "Content-Type": "text/csv", "Idempotency-Key": `${key}-${earlier.batches}` };
  const { rows, version } = await api.insist(`tables/${table}/rows`, { method: "POST", headers, body });
  const done = { ...record, batches: earlier.batches + 1, rows, version, is_complete: true };
  // Without the record, the idempotency key still keeps a repeat out for a day.
  await api.insist(path, { method: "PUT", body: JSON.stringify(done) }).catch(() => {});
  return rows;
}

/** 64 hex digits, of which 32 are a hash. A page that is served without TLS has no `crypto.subtle`. */
function fingerprint(bytes) {
  const word = (factor) => {
    let hash = factor;
    for (let at = 0; at < bytes.length; at++) {
      hash = Math.imul(hash ^ bytes[at], factor);
      hash ^= hash >>> 15;
    }
    return (hash >>> 0).toString(16).padStart(8, "0");
  };
  const words = [0x9e3779b1, 0x85ebca77, 0xc2b2ae3d, 0x27d4eb2f].map(word);
  return words.join("") + bytes.length.toString(16).padStart(32, "0");
}
