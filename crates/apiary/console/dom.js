// Builds the page. Whatever comes from the swarm goes in as text, never as markup.

/** A table gains this many rows whenever it is scrolled to its end. */
const ROWS_AT_ONCE = 500;

export const byId = (id) => document.getElementById(id);

/** `element("p.quiet", { title: "..." }, ...children)`. The properties may be left out. */
export function element(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const made = document.createElement(tag);
  made.classList.add(...classes);
  if (children[0]?.constructor === Object) Object.assign(made, children.shift());
  made.append(...children);
  return made;
}

/** Fills `place`, and hides it if there is nothing to put there. */
export function show(place, ...children) {
  place.replaceChildren(...children);
  place.hidden = children.length === 0;
}

export const number = (value) => Math.round(value).toLocaleString("en");
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${+(bytes / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export const figure = (value, label) =>
  element("div.card", element("strong", value), element("span.quiet", label));

export const heading = (title, note, ...controls) =>
  element("div.bar", element("h2", title), element("span.quiet", note), ...controls);

/** Columns are `{ name, kind }`, as `answer.js` makes them. */
export function table(columns, rows) {
  const align = (index) => (columns[index].kind === "number" ? ".number" : "");
  const readable = (text, index) =>
    columns[index].kind === "time" ? text.replace("T", " ").replace(/Z$/, " UTC") : text;
  const cell = (text, index) =>
    text === null
      ? element(`td.null${align(index)}`, "null")
      : element(`td${align(index)}`, readable(text, index));
  const head = columns.map(({ name }, index) => element(`th${align(index)}`, name));
  const body = element("tbody");
  const addRows = () => {
    const next = rows.slice(body.rows.length, body.rows.length + ROWS_AT_ONCE);
    body.append(...next.map((row) => element("tr", ...row.map(cell))));
  };
  addRows();
  const onscroll = ({ target }) => target.scrollHeight - target.scrollTop < 3 * target.clientHeight && addRows();
  const whole = element("table.rows", element("thead", element("tr", ...head)), body);
  return element("div.scroll", { tabIndex: 0, onscroll }, whole);
}
