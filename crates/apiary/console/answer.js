// Reads an answer. It comes as CSV, which unlike JSON in a browser keeps every digit and the order
// of the columns, and which can be saved just as it came.

/** More than this is only offered for download. */
const MOST_BYTES = 48 << 20;
const NUMBER = /^(-?\d+(\.\d+)?(e[-+]?\d+)?|NaN|-?inf)$/i;
const TIME = /^\d{4}-\d\d-\d\d(T\d\d:\d\d:\d\d(\.\d+)?(Z|[-+]\d\d:\d\d)?)?$/;
const INSTANT = /T.*(Z|[-+]\d\d:\d\d)$/;

/** `{ columns: [{ name, kind, isInstant }], rows, isWhole }`. A value is text, or null. */
export async function read(csv) {
  const isWhole = csv.size <= MOST_BYTES;
  const [names = [], ...rows] = parse(await csv.slice(0, MOST_BYTES).text());
  const kind = (index) => {
    const all = (pattern) => rows.every((row) => row[index] === null || pattern.test(row[index]));
    return all(NUMBER) ? "number" : all(TIME) ? "time" : "text";
  };
  // A local time, as AT TIME ZONE gives, has neither a Z nor an offset.
  const isInstant = (index) => rows.some((row) => INSTANT.test(row[index]));
  const column = (name, index) => ({ name, kind: kind(index), isInstant: isInstant(index) });
  return { columns: names.map(column), rows, isWhole };
}

/** A last line that was cut short is left out. */
function parse(text) {
  const field = /(?:"([^"]*(?:""[^"]*)*)"|([^",\n]*))([,\n])/y;
  const lines = [];
  let line = [];
  for (let match; (match = field.exec(text)); ) {
    const [, quoted, bare, end] = match;
    line.push(quoted?.replaceAll('""', '"') ?? (bare || null));
    if (end === "\n") {
      lines.push(line);
      line = [];
    }
  }
  return lines;
}
