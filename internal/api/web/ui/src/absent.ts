// Names the series that a panel has no line for. A stopped turbine must not just vanish.
import type { Answer, Question } from "./api";
import { type Devices, deviceKey } from "./devices";
import { withNeighbours } from "./gaps";
import { fetchWholeChart } from "./parts";
import { deviceNames, type Line, naturally, type Series, selectorOf, shortNames, upTo } from "./series";
import { floorTo, formatTime, type Range, SECOND } from "./time";

const MOST_NAMED = 5;
const MOST_LEFT_OUT = 50;

/** An answer's series, each with its last point. A curve tells neither, so it takes a chart. */
export async function fetchKnown(answer: Answer, series: Question["series"], signal: AbortSignal): Promise<Line[]> {
  if (!answer.bins) return [...answer.lines, ...(answer.ended ?? [])];
  const { asked, snapshot } = answer;
  const question = { series, ...asked, snapshot, method: "m4", points: 1, neighbours: !answer.doubt };
  return fetchKnown(await fetchWholeChart(question, signal), series, signal);
}

const measurementOf = ({ labels }: Series) => labels.get("_measurement") ?? "";

function lastTime(line: Line, range: Range): bigint | undefined {
  const { t } = withNeighbours(line);
  return t[upTo({ t }, range.end - 1n) - 1];
}

/** Words the devices at which a formula has no value, and has had no point that describeAbsent could tell of. */
export function describeLeftOut({ all, truncated }: Devices, known: Line[], valued: Series[], range: Range): string {
  const told = new Set([...valued, ...known.filter((line) => lastTime(line, range) !== undefined)].map(deviceKey));
  // A selector of labels also picks masts and statistics, which must not crowd out the one turbine.
  const whole = new Map<string, number>();
  for (const one of all.values()) whole.set(measurementOf(one), (whole.get(measurementOf(one)) ?? 0) + 1);
  for (const [key, one] of all) if (told.has(key)) whole.delete(measurementOf(one));
  for (const [name, count] of whole) if (!name || count < 2) whole.delete(name);
  const single = [...all].filter(([, one]) => !whole.has(measurementOf(one)));
  const names = deviceNames(single.map(([, one]) => one));
  const left = [
    ...single.flatMap(([key], i) => (told.has(key) ? [] : [names[i]!])).sort(naturally),
    ...[...whole].map(([name, count]) => `all ${count.toLocaleString("en")} devices of ${name}`),
  ];
  const more = left.length > MOST_LEFT_OUT ? ` and ${(left.length - MOST_LEFT_OUT).toLocaleString("en")} more` : "";
  const named = `The formula leaves out ${left.slice(0, MOST_LEFT_OUT).join(", ")}${more}, where an input has no value or Where is not met.`;
  const unchecked = "There are too many series to name every device that the formula leaves out.";
  return [left.length > 0 && named, truncated && unchecked].filter(Boolean).join(" ");
}

/** Words those of the known series that had begun and are not drawn. The one that stopped last comes first. */
export function describeAbsent(known: Line[], drawn: Series[], range: Range, zone: string): string {
  const keys = new Set(drawn.map(selectorOf));
  const absent = known.flatMap((line, index) => {
    const last = keys.has(selectorOf(line)) ? undefined : lastTime(line, range);
    return last === undefined ? [] : [{ index, last }];
  });
  if (absent.length === 0) return "";
  const names = shortNames(known);
  absent.sort((a, b) => Number(b.last - a.last) || naturally(names[a.index]!, names[b.index]!));
  const named = absent
    .slice(0, MOST_NAMED)
    .map(({ index, last }) => `${names[index]} (last point ${formatTime(floorTo(last, SECOND), zone)})`);
  const more = absent.length > named.length ? ` and ${(absent.length - named.length).toLocaleString("en")} more` : "";
  return `Nothing to draw in this range for ${named.join(", ")}${more}.`;
}
