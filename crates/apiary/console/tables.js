// The page of tables: how large each is, its columns, and its latest versions.

import { read } from "./answer.js";
import * as api from "./api.js";
import { byId, count, element, figure, heading, number, show, size, table } from "./dom.js";
import { quote } from "./examples.js";
import { news, uploader } from "./upload.js";

/** Each costs a request to the store. */
const VERSIONS_SHOWN = 25;
const TYPES = [
  [/^(Float|Decimal)/, "number"],
  [/^Int/, "whole number"],
  [/Utf8/, "text"],
  [/^Timestamp/, "time"],
  [/^Date/, "date"],
  [/^Boolean/, "true or false"],
  [/Binary/, "bytes"],
];

/** The name in the address, as of the latest refresh. An earlier one may end after that. */
let wanted;

/** Another table's form must not take a file while this one's is on its way. */
export function turnTo(name) {
  if (name !== wanted) show(byId("table"), element("p.quiet", "Reading…"));
  wanted = name;
}

export const refresh = (_, scope) => draw(scope);

async function draw(scope) {
  const { tables } = await api.get("tables");
  const chosen = wanted ? tables.find(({ name }) => name === wanted) : tables[0];
  const link = ({ name, kind, rows }) => {
    const properties = { href: `#tables/${name}`, ariaCurrent: name === chosen?.name };
    return element("a", properties, name, element("span.quiet", kind === "table" ? count(rows, "row") : kind.replace("_", " ")));
  };
  show(byId("table-names"), ...tables.map(link));
  if (!chosen) {
    const absence = wanted ? `There is no table called ${wanted}.` : "There are no tables yet.";
    return show(byId("table"), ...news(), element("p.quiet", absence));
  }

  const history = element("section.card", heading("History", "Reading…"));
  const isTable = chosen.kind === "table";
  const parts = [
    ...news(chosen.name),
    isTable && figures(chosen),
    columns(chosen),
    isTable && scope !== "read" && uploader(chosen.name, () => draw(scope)),
    history,
  ];
  show(byId("table"), ...parts.filter(Boolean));
  const { csv } = await api.sql(
    `SELECT version, date_trunc('second', committed_at) AS "committed (UTC)",
            lower(operation) AS operation, rows_written AS "rows written",
            files_added AS "files added", files_removed AS "files removed"
     FROM ${quote(`${chosen.name}$history`)} ORDER BY version DESC LIMIT ${VERSIONS_SHOWN}`,
  );
  const answer = await read(csv);
  const note = `Ask about an earlier version with FROM ${quote(chosen.name)} VERSION AS OF n`;
  show(history, heading("History", note), table(answer.columns, answer.rows));
}

function figures({ rows, bytes, files, version }) {
  return element(
    "div.figures",
    figure(number(rows), "rows"),
    figure(size(bytes), `in ${count(files, "file")}`),
    figure(number(version), "is the latest version"),
  );
}

function columns({ columns, time_column, series }) {
  const part = (name) =>
    name === time_column ? "when it was read" : series.includes(name) ? "says which sensor" : "";
  const holds = (type) => TYPES.find(([pattern]) => pattern.test(type))?.[1] ?? type;
  const rows = columns.map(({ name, type }) => [name, holds(type), part(name)]);
  const head = ["name", "holds", "role"].map((name) => ({ name }));
  return element("section.card", heading("Columns", ""), table(head, rows));
}
