// The page for questions: the editor, a query's progress, and its answer.

import { read } from "./answer.js";
import * as api from "./api.js";
import { clearChart, drawChart, keepChartFitted } from "./chart.js";
import { byId, count, element, heading, show, size, table } from "./dom.js";
import { examples } from "./examples.js";
import * as past from "./past.js";
import * as running from "./running.js";
import { load, save } from "./stored.js";
import * as unsettled from "./unsettled.js";

const DRAFT = "apiary-draft";
/** The first rows of an answer are shown once it has been arriving for this long. */
const PREVIEW_MS = 300;
const PREVIEW_BYTES = 64 << 10;
/** What a statement changes, if it begins so once its comments and quotations are left out. */
const WRITE = /^[\s;(]*(?:with\b[^]*?)?\b(insert|update|delete|truncate|create|restore|alter|drop)\b/i;
const DONE_TO_ROWS = { update: "updated", delete: "deleted", truncate: "deleted", restore: "restored" };
const IN_DOUBT = "It may or may not have been applied. Run it again unchanged, and it will be applied only once: ";
/** Each look at a query reads all its tasks from the store. */
const PROGRESS_PAUSE_MS = 700;
const CLOCK_MS = 1000;
/** A query that takes longer is explained without being asked. */
const SLOW_MS = 2000;
/** The same statement is not started twice within this time, since that was a double click or tap. */
const DOUBLE_CLICK_MS = 500;
const CANCEL_PATIENCE_MS = 10_000;
const KEYWORDS =
  "all alter and as asc between by case create delete desc distinct drop else end explain from group " +
  "having in insert interval into is join left limit not null on or order over partition select set " +
  "table then union update values when where with within";
const WORDS = new RegExp(`(--.*|'[^']*'|\\b\\d[\\d.]*\\b|\\b(?:${KEYWORDS.replaceAll(" ", "|")})\\b)`, "i");

const editor = byId("sql");
let tables = [];
/** Stops waiting for the query in hand, if there is one. */
let abandon = () => {};
/** The statement that was started last: `{ sql, id, started, signal, isChange, change, isRunning }`. */
let last = {};
let followedLink;

export function setUp() {
  editor.oninput = () => edit(editor.value);
  editor.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) byId("run").click();
  };
  byId("run").onclick = run;
  byId("explain").onclick = () => {
    show(byId("error"));
    explain(editor.value).catch((error) => show(byId("error"), api.explain(error)));
  };
  byId("example-table").onchange = offerExamples;
  keepChartFitted(byId("chart"));
  past.setUp(replaceText);
  // Each tab has its own draft, and a new one begins with the latest of any.
  edit(sessionStorage.getItem(DRAFT) ?? load(DRAFT, ""));
}

/** A link only fills the editor. Whoever sent it must not be able to run a statement with this user's token. */
export async function refresh(linked) {
  const isNew = linked && linked !== followedLink;
  if (!isNew || replaceText(new URLSearchParams(linked).get("sql") ?? "")) followedLink = linked;
  await Promise.all([listTables(), running.refresh()]);
}

async function listTables() {
  ({ tables } = await api.get("tables"));
  const choice = byId("example-table");
  const [largest] = [...tables].sort((a, b) => b.rows - a.rows);
  const chosen = tables.find(({ name }) => name === choice.value) ?? largest;
  show(choice, ...tables.map(({ name }) => new Option(name, name, false, name === chosen.name)));
  offerExamples();
}

function offerExamples() {
  const chosen = tables.find(({ name }) => name === byId("example-table").value);
  if (!chosen) return show(byId("examples"), element("p.quiet", "There are no tables yet."));
  const offer = ({ title, note, sql }) => {
    const onclick = (event) => replaceText(sql) && run(event);
    return element("button", { onclick }, title, element("span.quiet", note));
  };
  show(byId("examples"), ...examples(chosen).map(offer));
}

/** Puts another question in place of the last one and its answer. Returns false if that is a change under way. */
function replaceText(text) {
  if (last.isRunning && last.isChange) {
    show(byId("error"), "This change is still running. Wait for it, or cancel it.");
    return false;
  }
  if (editor.value !== text) past.remember(editor.value);
  edit(text);
  if (last.signal && text.trimEnd() !== last.sql) {
    abandon();
    last = {};
    clearAnswer();
    setState("");
  }
  return true;
}

function edit(text) {
  if (editor.value !== text) editor.value = text;
  sessionStorage.setItem(DRAFT, text);
  save(DRAFT, text);
  byId("link").href = `#ask/${new URLSearchParams({ sql: text })}`;
  const kind = (word) => (word.startsWith("--") ? "comment" : /^['\d]/.test(word) ? "literal" : "keyword");
  const colour = (part, index) => (index % 2 ? element(`span.${kind(part)}`, part) : part);
  byId("coloured").replaceChildren(...text.split(WORDS).map(colour), "\n");
}

async function run(event) {
  const [sql, started] = [editor.value.trimEnd(), performance.now()];
  if (sql === last.sql && (event.detail > 1 || started - last.started < DOUBLE_CLICK_MS)) return;
  abandon();
  // A question gets a new id each time, since an old one would give the old rows.
  let [id, change] = [api.freshId(), undefined];
  const controller = new AbortController();
  const { signal } = controller;
  const seconds = () => ((performance.now() - started) / 1000).toFixed(2);
  const query = (last = { sql, id, started, signal, isChange: Boolean(verbOf(sql)), isRunning: true });
  abandon = () => {
    if (query.isRunning) api.cancel(id).catch(() => {});
    controller.abort();
  };
  byId("cancel").onclick = () => cancel(query, controller);
  clearAnswer();
  setState("Running…", true);
  past.remember(sql);
  setTimeout(() => query.isRunning && explain(sql, signal).catch(() => {}), SLOW_MS);
  try {
    const onRetry = (reason) => setState(`Trying again: ${reason}`, true);
    // Whoever may not write is told so by the statement's own answer.
    const unlessForbidden = (error) => (error.status === 403 ? undefined : Promise.reject(error));
    if (query.isChange) change = await unsettled.begin(sql, id, signal, onRetry).catch(unlessForbidden);
    id = change?.id ?? id;
    Object.assign(query, { id, change });
    running.began(id, sql);
    follow(query);
    const { csv, versions, notice } = await api.sql(sql, { id, signal, onRetry, onPart: preview(signal) });
    running.ended(id);
    const [took, answer] = [seconds(), await read(csv)];
    if (signal.aborted) return;
    change?.settle();
    show(byId("error"), ...(notice ? [`Note: ${notice}.`] : []));
    showAnswer(answer, csv);
    const changed = rowsChanged(sql, answer);
    const amount = !csv.size ? "Done" : (changed ?? (answer.isWhole ? count(answer.rows.length, "row") : size(csv.size)));
    const at = versions ? `, at ${versions.replaceAll("=", " version ").replaceAll(",", ", ")}` : "";
    const earlier = change?.earlierAt && new Date(change.earlierAt).toLocaleString();
    const once = earlier ? `. It was first sent on ${earlier}, and has been applied only once.` : "";
    setState(`${amount} in ${took} s${at}${once}`);
    if (!csv.size || changed) listTables().catch(() => {}); // The tables have changed.
  } catch (error) {
    if (signal.aborted) return;
    show(byId("rows"));
    if (error.code === "cancelled") return showCancelled(query);
    const isInDoubt = change && (change.earlierAt ? !api.isVerdict(error) : api.isInDoubt(error));
    if (!isInDoubt) change?.settle();
    show(byId("error"), `${isInDoubt ? IN_DOUBT : ""}${api.explain(error)}`);
    setState("");
  } finally {
    query.isRunning = false;
  }
}

const verbOf = (sql) => sql.replace(/--.*|\/\*[^]*?\*\/|'[^']*'|"[^"]*"/g, " ").match(WRITE)?.[1].toLowerCase();

/** Such as "3 rows deleted", if `answer` is a write's. */
function rowsChanged(sql, { columns, rows }) {
  if (rows.length !== 1 || columns.length !== 1 || columns[0].name !== "count") return null;
  const verb = verbOf(sql);
  return verb && `${count(+rows[0][0], "row")} ${DONE_TO_ROWS[verb] ?? "written"}`;
}

/** What shows the first rows of a long answer, and how much of it has come. */
function preview(signal) {
  let [due, isShown] = [undefined, false];
  return async (parts) => {
    due ??= performance.now() + PREVIEW_MS;
    if (performance.now() < due || signal.aborted) return;
    due = performance.now() + PREVIEW_MS;
    const soFar = new Blob(parts);
    setState(`Receiving… ${size(soFar.size)}`, true);
    if (isShown) return;
    const { columns, rows } = await read(soFar.slice(0, PREVIEW_BYTES));
    isShown = rows.length > 0;
    if (!signal.aborted) show(byId("rows"), heading("Rows", "Only the first so far."), table(columns, rows));
  };
}

/** Says "Cancelled" only if the swarm does. Until then the statement's own answer is awaited. */
async function cancel(query, controller) {
  setState("Cancelling…", true);
  const outcome = await api.cancel(query.id, AbortSignal.timeout(CANCEL_PATIENCE_MS)).then(
    ({ state }) => (state === "cancelled" ? null : `it has already ${state === "failed" ? state : "finished"}`),
    (error) => (error.status === 404 ? "the node has not started it yet" : api.explain(error)),
  );
  if (!query.isRunning || query.signal.aborted) return;
  if (outcome === null) {
    controller.abort();
    return showCancelled(query);
  }
  show(byId("error"), `Not cancelled: ${outcome}.`);
  setState("Running…", true);
}

function showCancelled({ change }) {
  change?.settle();
  setState("Cancelled.");
  for (const id of ["error", "progress", "rows"]) show(byId(id));
}

/** Shows how much a query reads, from what, and why it is slow if it is. */
async function explain(sql, signal) {
  const { csv } = await api.sql(`EXPLAIN ${sql}`, { signal });
  const { cost = "It reads no table.", summaries } = Object.fromEntries((await read(csv)).rows);
  if (signal?.aborted) return;
  const ways = summaries ? [element("p.quiet", summaries)] : [];
  show(byId("plan"), heading("What it reads", ""), element("p", cost), ...ways);
}

function setState(text, isRunning = false) {
  byId("status").textContent = text;
  byId("run").disabled = isRunning;
  byId("cancel").hidden = !isRunning;
  if (!isRunning) byId("so-far").textContent = "";
}

function clearAnswer() {
  byId("so-far").textContent = "";
  for (const id of ["error", "rows", "progress", "plan"]) show(byId(id));
  clearChart(byId("chart"));
  URL.revokeObjectURL(byId("download").href);
  byId("download").hidden = true;
}

function showAnswer(answer, csv) {
  const { columns, rows } = answer;
  if (!columns.length) return;
  Object.assign(byId("download"), { href: URL.createObjectURL(csv), hidden: false });
  const note = !answer.isWhole ? "Only the first; the download has them all." : rows.length ? "" : "None match.";
  show(byId("rows"), heading("Rows", note), table(columns, rows));
  drawChart(byId("chart"), answer, new Set(tables.flatMap(({ series }) => series)));
}

/** Shows for how long a query has run and how far it has come, and the tasks of one that is spread up to its end. */
async function follow(query) {
  let latest = {};
  const tell = () => {
    if (!query.isRunning || query.signal.aborted) return clearInterval(clock);
    byId("so-far").textContent = running.soFar({ ...latest, seconds: (performance.now() - query.started) / 1000 });
  };
  const clock = setInterval(tell, CLOCK_MS);
  await api.sleep(PROGRESS_PAUSE_MS / 2);
  for (let isShown = false; query.isRunning || isShown; await api.sleep(PROGRESS_PAUSE_MS)) {
    const isLastLook = !query.isRunning;
    const progress = await api.progress(query.id).catch(() => null);
    if (query.signal.aborted) return;
    latest = progress ?? latest;
    if (progress && !progress.local) {
      const tasks = progress.stages.flatMap(({ tasks }) => tasks);
      latest.progress = tasks.filter(({ state }) => ["done", "skipped"].includes(state)).length / tasks.length;
      show(byId("progress"), ...progress.stages.flatMap(stage));
      isShown = true;
    }
    if (isLastLook) return;
  }
}

function stage({ tasks }, index) {
  const cell = ({ state, attempts }) => {
    const story = attempts.map((attempt) => `node ${attempt.node}: ${attempt.state}`);
    return element(`span.cell.${state}`, { title: story.join("\n") || state });
  };
  const done = tasks.filter(({ state }) => state === "done").length;
  const nodes = new Set(tasks.flatMap(({ attempts }) => attempts.map(({ node }) => node)));
  const summary = `Step ${index + 1}: ${done} of ${count(tasks.length, "task")}, on ${count(nodes.size, "node")}`;
  return [element("span.quiet", summary), element("div.cells", ...tasks.map(cell))];
}
