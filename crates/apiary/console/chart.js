// Draws an answer against time, if it is that sort of answer: one column is the time, some say
// which line a row belongs to, and the other numbers can be plotted.

import { element, heading, show } from "./dom.js";

const COLOURS = ["#2f8f5b", "#e0a020", "#3b82c4", "#d1603d", "#8d6bc1", "#25a5a8", "#c95d94", "#8a9a2b"];
const MOST_LINES = 120;
const MOST_POINTS = 5_000_000;
const HEIGHT = 260;
const DAY_SECONDS = 86_400;
/** A line breaks where it has nothing for this many of its usual steps. Months and local days differ by less. */
const GAP_STEPS = 1.5;

let plot;

/** `seriesNames` are the columns that some table declares as its series. */
export function drawChart(place, answer, seriesNames) {
  clearChart(place);
  const shape = answer?.isWhole && arrange(answer, seriesNames);
  if (!shape) return;
  const { time, measures, times, lines } = shape;
  const clock = time.isInstant ? "UTC" : time.name;
  const names = measures.map((index) => answer.columns[index].name);
  const choice = element("select", { ariaLabel: "Column to draw", hidden: names.length === 1 });
  choice.append(...names.map((name, index) => new Option(name, measures[index])));
  const hint = lines.size > COLOURS.length ? "; click a name to hide its line, or with Ctrl to see it alone" : "";
  const title = names.length === 1 ? names[0] : "Over time";
  const canvas = element("div");
  show(place, heading(title, `Drag or pinch to zoom, double-click to go back${hint}`, choice), canvas);

  choice.onchange = () => {
    // To uPlot, null is a gap in a line and undefined is a time that only other lines have.
    const point = (row) => row && finite(row[choice.value]);
    const values = [...lines.values()].map((rows) => times.map((time) => point(rows.get(time))));
    const labels = [...lines.keys()].map((label) => label || choice.selectedOptions[0].text);
    plot?.destroy();
    plot = new uPlot(options(clock, labels, width(place)), [times, ...values], canvas);
    followFingers(plot);
  };
  choice.onchange();
}

export function clearChart(place) {
  plot?.destroy();
  plot = undefined;
  show(place);
}

export function keepChartFitted(place) {
  const fit = () => place.clientWidth && plot?.setSize({ width: width(place), height: HEIGHT });
  new ResizeObserver(() => requestAnimationFrame(fit)).observe(place);
}

/** One finger reads values, two zoom, and a double tap goes back. uPlot itself knows only the mouse. */
function followFingers(plot) {
  const places = ({ targetTouches }) => {
    const { left, top } = plot.over.getBoundingClientRect();
    return [...targetTouches].map(({ clientX, clientY }) => ({ left: clientX - left, top: clientY - top }));
  };
  let held = [];
  const move = (event) => {
    const [one, other] = places(event);
    if (!other) return plot.setCursor(one);
    const perPixel = (held[1] - held[0]) / (other.left - one.left);
    const min = held[0] - one.left * perPixel;
    if (perPixel > 0 && perPixel < Infinity) plot.setScale("x", { min, max: min + plot.over.clientWidth * perPixel });
  };
  const start = (event) => {
    held = places(event).map(({ left }) => plot.posToVal(left, "x"));
    move(event);
  };
  plot.over.addEventListener("touchstart", start, { passive: true });
  plot.over.addEventListener("touchmove", move, { passive: true });
}

const width = (place) => place.clientWidth - 16;
const finite = (text) => (text !== null && Number.isFinite(+text) ? +text : null);
const seconds = (text) => Date.parse(/T[\d:.]+$/.test(text) ? `${text}Z` : text) / 1000;

/** Finds the columns' parts. Whole numbers name lines only if the rows need them to. */
function arrange({ columns, rows }, seriesNames) {
  const where = (test) => columns.flatMap((column, index) => (test(column, index) ? [index] : []));
  const [time] = where(({ kind }) => kind === "time");
  if (time === undefined) return null;
  const labels = where(({ name, kind }) => kind === "text" || seriesNames.has(name));
  const measures = where(({ kind }, index) => kind === "number" && !labels.includes(index));
  const isWhole = (index) => rows.every((row) => !row[index]?.includes("."));

  let lines = gather(columns, rows, time, labels);
  if (!lines && measures.length > 1 && isWhole(measures[0])) {
    lines = gather(columns, rows, time, [...labels, measures.shift()]);
  }
  if (!lines || !measures.length || lines.size * 2 > rows.length) return null;
  markGaps(lines);
  const times = timesOf([...lines.values()]);
  if (times.length * lines.size > MOST_POINTS) return null;
  return { time: columns[time], measures, lines, times };
}

const ascending = (numbers) => numbers.sort((a, b) => a - b);
const timesOf = (lines) => ascending([...new Set(lines.flatMap((line) => [...line.keys()]))]);

/** The lower quartile of the steps between `times`, since many of them may be gaps. */
function usualStep(times) {
  const steps = ascending(times.slice(1).map((time, index) => time - times[index]));
  return steps[(steps.length - 1) >> 2];
}

/** Gives each line a null in place of the first row that each of its gaps lacks. */
function markGaps(lines) {
  const stepOfAll = usualStep(timesOf([...lines.values()]));
  for (const line of lines.values()) {
    const times = timesOf([line]);
    const step = times.length > 2 ? usualStep(times) : stepOfAll;
    times.forEach((time, index) => times[index + 1] - time > GAP_STEPS * step && line.set(time + step, null));
  }
}

/** The places of the values that have no neighbour to be joined to, which are drawn as dots. */
function loneValues(values) {
  const own = values.flatMap((value, index) => (value === undefined ? [] : [index]));
  const has = (at) => typeof values[own[at]] === "number";
  return own.filter((_, at) => has(at) && !has(at - 1) && !has(at + 1));
}

/** Each line's rows by time. Null if there are too many lines, or one has two rows at one time. */
function gather(columns, rows, time, labels) {
  const part = (row, index) =>
    columns[index].kind === "number" ? `${columns[index].name} ${row[index]}` : `${row[index]}`;
  const lines = new Map();
  for (const row of rows.filter((row) => row[time] !== null)) {
    const [label, at] = [labels.map((index) => part(row, index)).join(", "), seconds(row[time])];
    if (!lines.has(label)) lines.set(label, new Map());
    if (lines.get(label).has(at) || lines.size > MOST_LINES) return null;
    lines.get(label).set(at, row);
  }
  return new Map([...lines].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true })));
}

/** Local times are drawn as they are written, so `clock` is then the name of their column. */
function options(clock, labels, width) {
  const colour = (name) => () => getComputedStyle(document.body).getPropertyValue(name);
  const rule = { stroke: colour("--line"), width: 1 };
  const axis = { stroke: colour("--quiet"), grid: rule, ticks: rule, font: "12px system-ui, sans-serif" };
  const line = (label, index) => ({
    label,
    // Steps of the golden angle keep the hues of neighbours far apart.
    stroke: COLOURS[index] ?? `hsl(${index * 137.5} 55% ${index % 2 ? 42 : 58}%)`,
    width: 1.5,
    points: { filter: (plot, at, showsAll) => (showsAll ? null : loneValues(plot.data[at])) },
    value: (_, value) => value ?? "",
  });
  const when = (_, at) => (at === null ? "" : new Date(at * 1000).toISOString().slice(0, 19).replace("T", " "));
  return {
    width,
    height: HEIGHT,
    tzDate: (at) => uPlot.tzDate(new Date(at * 1000), "Etc/UTC"),
    series: [{ label: clock, value: when }, ...labels.map(line)],
    axes: [{ ...axis, space: 110, size: 32, values: tickLabels }, { ...axis, size: 64 }],
    legend: { markers: { width: 0, fill: (plot, index) => plot.series[index].stroke(plot, index) } },
    cursor: { y: false, focus: { prox: 16 } },
  };
}

function tickLabels(_plot, ticks, _axis, _space, stepSeconds) {
  const date = { day: "numeric", month: "short" };
  const clock = { hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
  const parts =
    stepSeconds >= 28 * DAY_SECONDS ? { month: "short", year: "numeric" }
    : stepSeconds >= DAY_SECONDS ? date
    : stepSeconds >= 60 ? { ...date, ...clock }
    : { ...clock, second: "2-digit" };
  const format = new Intl.DateTimeFormat(undefined, { ...parts, timeZone: "UTC" });
  return ticks.map((at) => format.format(at * 1000));
}
