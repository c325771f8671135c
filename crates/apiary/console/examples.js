// Questions to start from, made for a table out of its own columns.

const RESERVED = /^(all|case|end|from|group|having|join|limit|order|select|table|user|where|with)$/;

export const quote = (name) =>
  /^[a-z_][a-z0-9_]*$/.test(name) && !RESERVED.test(name) ? name : `"${name.replaceAll('"', '""')}"`;

const list = (...parts) => parts.flat().join(", ");

/** `[{ title, note, sql }]` for an entry of `GET /v1/tables`. */
export function examples(table) {
  const from = `FROM ${quote(table.name)}`;
  const plain = [
    { title: "A few rows", note: "as they are stored", sql: `SELECT *\n${from}\nLIMIT 100` },
  ];
  const measures = table.columns.filter(({ name }) => !table.series.includes(name));
  const measure =
    measures.find(({ type }) => /^(Float|Decimal)/.test(type)) ??
    measures.find(({ type }) => /^Int/.test(type));
  if (!table.time_column || !measure) return plain;

  const [time, value] = [table.time_column, measure.name].map(quote);
  const series = table.series.map(quote);
  const group = series.slice(0, 1);
  const by = group.length ? ` by ${table.series[0]}` : "";
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  const isDate = table.columns.some(({ name, type }) => name === table.time_column && /^Date/.test(type));
  const lately = (span) => `WHERE ${time} BETWEEN now() - INTERVAL '${span}' AND now()`;
  const averages = (bucket, name, span) => [
    `SELECT ${list(`${bucket} AS ${name}`, group, `round(avg(${value}), 4) AS ${value}`)}`,
    `${from}\n${lately(span)}`,
    `GROUP BY ALL\nORDER BY ${list(`${name} DESC`, group)}`,
  ];
  const questions = [
    {
      title: `Hourly ${measure.name}${by}`,
      note: "the last three weeks",
      lines: averages(`date_trunc('hour', ${time})`, "hour", "21 days"),
    },
    {
      title: `Daily ${measure.name}${by}`,
      note: "six months, in local days",
      lines: averages(isDate ? time : `CAST(${time} AT TIME ZONE '${zone}' AS DATE)`, "day", "6 months"),
    },
    series.length && {
      title: "Latest readings",
      note: `from each ${table.series.at(-1)}`,
      lines: [
        `SELECT ${list(series, `max(${time}) AS latest`)},`,
        `       last_value(${value} ORDER BY ${time}) AS ${value}`,
        `${from}\nGROUP BY ALL\nORDER BY ${list(series)}`,
      ],
    },
    series.length && {
      title: "Gone silent",
      note: "nothing heard for an hour",
      lines: [
        `SELECT ${list(series, `max(${time}) AS last_heard`)}`,
        `${from}\nGROUP BY ${list(series)}`,
        `HAVING max(${time}) < now() - INTERVAL '1 hour'\nORDER BY last_heard`,
      ],
    },
    {
      title: `Low and typical ${measure.name}`,
      note: "from every row: slower",
      lines: [
        `SELECT ${list(group, `median(${value}) AS typical`)},`,
        `       percentile_cont(0.05) WITHIN GROUP (ORDER BY ${value}) AS lowest_twentieth`,
        `${from}\nGROUP BY ALL\nORDER BY lowest_twentieth`,
      ],
    },
  ];
  const joined = ({ title, note, lines }) => ({ title, note, sql: lines.join("\n") });
  return [...questions.filter(Boolean).map(joined), ...plain];
}
