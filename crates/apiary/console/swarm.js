// The page of the swarm: its nodes by site, its boards by name, and what the store charges for them.

import * as api from "./api.js";
import { byId, count, element, figure, heading, number, show, size, table } from "./dom.js";
import { showForwarders } from "./forwarders.js";

/** The bill and the list of boards each take many requests. */
const BILL_PAUSE_MS = 60_000;

export const refreshEveryMs = 5000;
let billedAt = -Infinity;
let listedNodes;

export async function refresh() {
  const isDue = performance.now() - billedAt > BILL_PAUSE_MS;
  if (isDue) showBill();
  if (isDue) showForwarders();
  const { nodes } = await api.get("nodes");
  if (isDue || listedNodes !== JSON.stringify(nodes)) showBoards();
  listedNodes = JSON.stringify(nodes);
  const sites = new Map(nodes.map(({ site }) => [site, []]));
  for (const node of nodes) sites.get(node.site).push(node);
  const byName = ([a], [b]) => a.localeCompare(b, "en", { numeric: true });
  show(byId("sites"), ...[...sites].sort(byName).map(site));

  const lit = [...sites.values()].filter((nodes) => tally(nodes, "alive")).length;
  show(
    byId("totals"),
    figure(number(tally(nodes, "alive")), "nodes alive"),
    figure(`${lit} of ${sites.size}`, "sites with a live node"),
    figure(number(tally(nodes, "expired")), "lost in the last hour"),
  );
}

const STATES = { alive: "alive", expired: "lost", left: "shut down" };

const tally = (nodes, wanted) => nodes.filter(({ state }) => state === wanted).length;

function site([name, nodes]) {
  const cell = ({ id, state }) => element(`span.cell.${state}`, { title: `node ${id}: ${state}` });
  const summary = Object.entries(STATES)
    .filter(([state]) => tally(nodes, state))
    .map(([state, word]) => `${tally(nodes, state)} ${word}`);
  return element(
    "section.card",
    element("h2", name),
    element("span.quiet", summary.join(", ")),
    element("div.cells", ...nodes.map(cell)),
  );
}

async function showBoards() {
  try {
    const { boards } = await api.get("boards");
    boards.sort((a, b) => (a.state === "alive") - (b.state === "alive"));
    const names = ["board", "site", "state", "last heard", "address", "disk", "build"];
    const columns = names.map((name) => ({ name, kind: name === "last heard" ? "time" : "text" }));
    const row = ({ name, site, state, last_heard, address, disk_bytes, disk_free_bytes, build }) => {
      const disk = disk_bytes === null ? "" : `${size(disk_free_bytes)} free of ${size(disk_bytes)}`;
      return [name, site, STATES[state], last_heard?.replace(/\.\d+/, "") ?? "", address ?? "", disk, build];
    };
    const note = `As of ${new Date().toLocaleTimeString()}. Those that are down come first.`;
    show(byId("boards"), heading("Boards", note), table(columns, boards.map(row)));
  } catch (error) {
    listedNodes = undefined;
    show(byId("boards"), heading("Boards", api.explain(error)));
  }
}

async function showBill() {
  const [place, title] = [byId("bill"), "The store's bill for a month"];
  billedAt = performance.now();
  if (!place.hasChildNodes()) show(place, heading(title, "Adding it up…"));
  try {
    const bill = await api.get("bill");
    const names = ["requests cost", "reads", "writes", "listings", "downloaded", "uploaded"];
    const columns = [{ name: "" }, ...names.map((name) => ({ name, kind: "number" }))];
    const price = (dollars) => dollars.toLocaleString("en", { style: "currency", currency: "USD" });
    const row = (who, { dollars, gets, puts, lists, bytes_read, bytes_written }) => [
      who,
      price(dollars),
      ...[gets, puts, lists].map(number),
      ...[bytes_read, bytes_written].map(size),
    ];
    const { requests, transfer, storage, total } = bill.dollars;
    const stored = storage === null ? "" : `, ${price(storage)} to store ${size(bill.stored_bytes)}`;
    const note =
      `${price(total)} at S3's prices: ${price(requests)} in requests, ${price(transfer)} in transfer${stored}. ` +
      `From ${bill.nodes_reporting} of ${count(bill.nodes, "node")}.` +
      (bill.provisional ? " A first guess, since this node has run for less than a day." : "");
    const rows = [row("the whole swarm", bill.swarm), row("this node", bill.this_node)];
    show(place, heading(title, note), table(columns, rows));
  } catch (error) {
    billedAt = -Infinity;
    show(place, heading(title, api.explain(error)));
  }
}
