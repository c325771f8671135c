// Adding a CSV file to a table: all of its rows or none, and only once unless asked to again.

import * as api from "./api.js";
import { count, element, heading, show } from "./dom.js";
import { fingerprint } from "./fingerprint.js";

const MOST_MIB = 64;

/** Each table's form. It outlasts the drawing of the page, so that an upload under way keeps its place. */
const forms = new Map();
/** How the uploads have ended since the last one began: `{ table, text, isAdded }`. */
let endings = [];

/** What to say of those above the `shown` table, whose own form has its refusals. */
export const news = (shown) =>
  endings
    .filter(({ table, isAdded }) => isAdded || table !== shown)
    .map(({ table, text }) => element("p.card.bar", `${table}: ${text}`));

/** The form for `table`. `onEnd` is called whenever there is news. */
export function uploader(table, onEnd) {
  if (!forms.has(table)) forms.set(table, form(table, onEnd));
  return forms.get(table);
}

function form(table, onEnd) {
  const input = element("input", { type: "file", accept: ".csv,text/csv", ariaLabel: "CSV file" });
  const outcome = element("div.bar", { hidden: true });
  const add = async (file, isAgain) => {
    const end = (isAdded, message, ...controls) => {
      show(outcome, message, ...controls);
      endings.push({ table, text: message.textContent, isAdded });
    };
    endings = [];
    input.disabled = true;
    show(outcome, `Sending ${file.name}…`);
    try {
      const rows = await send(table, file, isAgain);
      const again = element("button", { onclick: () => add(file, true) }, "Add its rows again");
      if (rows !== null) end(true, element("span", `Added ${count(rows, "row")} from ${file.name}.`));
      else end(false, element("span", `This table has had ${file.name} before, so it was not added again.`), again);
    } catch (error) {
      const verdict = api.isInDoubt(error) ? "It may or may not have been added" : "Nothing was added";
      const settle = element("button", { onclick: () => add(file, isAgain) }, "Make sure that it is added once");
      end(false, element("p.error", `${verdict}: ${api.explain(error)}`), ...(api.isInDoubt(error) ? [settle] : []));
    }
    Object.assign(input, { disabled: false, value: "" });
    onEnd().catch(() => {});
  };
  input.onchange = () => input.files.length && add(input.files[0], false);
  const note = `A CSV file of up to ${MOST_MIB} MiB, whose first line names its columns.`;
  return element("section.card", { id: "upload" }, heading(`Add rows to ${table}`, note, input), outcome);
}

/** How many rows were added, or null if the table had them already. */
async function send(table, file, isAgain) {
  if (file.size > MOST_MIB << 20) throw new api.Refusal(413, "a file of this size needs `apiary load`");
  const body = new Uint8Array(await file.arrayBuffer());
  const hash = fingerprint(body);
  const [path, key] = [`tables/${table}/loads/${hash}`, `console-${hash}`];
  const record = { file: file.name, key_prefix: key, batch_bytes: file.size, batches: 0, rows: 0, is_complete: false };
  const earlier = await api.insist(path, { method: "POST", body: JSON.stringify(record) });
  const isUndone = earlier.undone.some(([after, before]) => after < earlier.version && earlier.version < before);
  if (earlier.is_complete && !isUndone && !isAgain) return null;
  const headers = { "Content-Type": "text/csv", "Idempotency-Key": `${key}-${earlier.batches}` };
  const before = await api.insist(`tables/${table}`, {});
  // The node knows what `apiary load` has loaded by a hash that a page cannot make.
  const unlessLoaded = isAgain ? "" : `?${new URLSearchParams({ "unless-loaded": file.name })}`;
  const ack = await api.insist(`tables/${table}/rows${unlessLoaded}`, { method: "POST", headers, body }).catch((error) => {
    if (error.status !== 409 || !error.message.includes("loaded before")) throw error;
  });
  if (!ack) return null;
  const { rows, version } = ack;
  const done = { ...record, batches: earlier.batches + 1, rows, version, is_complete: true };
  // Without the record, the idempotency key still keeps a repeat out for a day.
  await api.insist(path, { method: "PUT", body: JSON.stringify(done) }).catch(() => {});
  // A key that has been used is answered with the version of that time.
  return version > before.version || rows === 0 ? rows : null;
}
