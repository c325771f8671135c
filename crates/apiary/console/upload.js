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
  const add = async (file, isAgain, key = api.freshId()) => {
    const end = (isAdded, message, ...controls) => {
      show(outcome, message, ...controls);
      endings.push({ table, text: message.textContent, isAdded });
    };
    endings = [];
    input.disabled = true;
    show(outcome, `Sending ${file.name}…`);
    const again = element("button", { onclick: () => add(file, true) }, "Add its rows again");
    try {
      const ack = await send(table, file, isAgain, key);
      const title = ack?.title_lines ? ` Passed over ${count(ack.title_lines, "line")} above its header.` : "";
      if (ack) end(true, element("span", `Added ${count(ack.rows, "row")} from ${file.name}.${title}`));
      else end(false, element("span", `This table has had ${file.name} before, so it was not added again.`), again);
    } catch (error) {
      const verdict = api.isInDoubt(error) ? "It may or may not have been added" : "Nothing was added";
      const settle = element("button", { onclick: () => add(file, isAgain, isAgain ? key : undefined) }, "Make sure that it is added once");
      const controls = api.isInDoubt(error) ? [settle] : /it begins like|it has rows like/.test(error.message) ? [again] : [];
      end(false, element("p.error", `${verdict}: ${api.explain(error)}`), ...controls);
    }
    Object.assign(input, { disabled: false, value: "" });
    onEnd().catch(() => {});
  };
  input.onchange = () => {
    const [file] = input.files;
    if (!file || input.isConnected) return file && add(file, false);
    // The page has turned to another table while the file was being chosen.
    endings = [{ table, text: `${file.name} was not added, since another table is open. Choose it again.`, isAdded: false }];
    input.value = "";
    onEnd().catch(() => {});
  };
  const note = `A CSV file of up to ${MOST_MIB} MiB, whose first line names its columns.`;
  return element("section.card", { id: "upload" }, heading(`Add rows to ${table}`, note, input), outcome);
}

/** The node's answer, or null if the table had the rows already. Each sending of one upload has the same `key`. */
async function send(table, file, isAgain, key) {
  if (file.size > MOST_MIB << 20) throw new api.Refusal(413, "a file of this size needs `apiary load`");
  const body = new Uint8Array(await file.arrayBuffer());
  if (!isAgain && (await hasEarlierRecord(table, file, body))) return null;
  const headers = { "Content-Type": "text/csv", "Idempotency-Key": key };
  const name = new URLSearchParams({ [isAgain ? "again" : "unless-loaded"]: file.name });
  return api.insist(`tables/${table}/rows?${name}`, { method: "POST", headers, body }).catch((error) => {
    if (error.status !== 409 || !error.message.includes("loaded before")) throw error;
    return null;
  });
}

/** Earlier releases recorded an upload under its fingerprint. */
async function hasEarlierRecord(table, file, body) {
  const hash = fingerprint(body);
  const none = { file: file.name, key_prefix: `console-${hash}`, batch_bytes: 1, batches: 0, rows: 0, is_complete: false };
  const { last } = await api.insist(`tables/${table}/loads/${hash}`, { method: "POST", body: JSON.stringify(none) });
  return last.rows > 0;
}
