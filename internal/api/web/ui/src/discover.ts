// Finds something to show when the user has not said what, or when.
import { fetchLabels, fetchSeries, fetchTable, fetchValues } from "./api";
import { fetchWholeChart } from "./parts";
import { labelMatchers, matcher, type Series, selector, selectorOf, splitSelectors } from "./series";
import { ALL_TIME, type Range } from "./time";
import { allWith, NAME } from "./words";

const SUGGESTED_PANELS = 6;
const SUGGESTED_LINES = 12;

/** Panels for some sensors of the first device, across all devices if they are few. */
export async function suggestPanels(signal: AbortSignal): Promise<string[]> {
  const [first] = (await fetchSeries([], 1, signal)).series;
  if (!first) return [];
  const [device, peers] = await Promise.all([
    fetchSeries(first.labels.size > 0 ? [`{${labelMatchers(first).join(",")}}`] : [], 200, signal),
    fetchSeries([selector(first.name, [])], SUGGESTED_LINES, signal),
  ]);
  return spread([...new Set(device.series.map((s) => (peers.truncated ? selectorOf(s) : selector(s.name, []))))]);
}

/** Panels for some of the names that a selector matches. */
export async function suggestNames(within: string, signal: AbortSignal): Promise<string[]> {
  return spread((await fetchValues(NAME, [within], 200, signal)).values).map((name) => selector(name, []));
}

function spread(all: string[]): string[] {
  const count = Math.min(all.length, SUGGESTED_PANELS);
  return Array.from({ length: count }, (_, i) => all[Math.floor((i * all.length) / count)]!);
}

/** A selector of this series alone. */
export async function exactSelector(series: Series, signal: AbortSignal): Promise<string> {
  return selector(series.name, await exactMatchers(series, [selectorOf(series)], signal));
}

/** A selector of the series of one device alone. */
export async function exactDevice(device: Series, signal: AbortSignal): Promise<string> {
  return allWith(await exactMatchers(device, [allWith(labelMatchers(device))], signal));
}

/** Rules out the labels that other series within some selectors have besides these. */
export async function exactMatchers(series: Series, within: string[], signal: AbortSignal): Promise<string[]> {
  const labels = await fetchLabels(within, signal, "all");
  const absent = labels.filter((label) => !series.labels.has(label)).map((label) => matcher(label, "=", ""));
  return [...labelMatchers(series), ...absent];
}

/** The range that holds every point of the panels, if they have any. */
export async function extentOf(panels: string[], signal: AbortSignal): Promise<Range | undefined> {
  const times = BigInt64Array.from(
    (await Promise.all(panels.map((panel) => endsOf(splitSelectors(panel), signal)))).flat(),
  ).sort();
  return times.length > 0 ? { start: times[0]!, end: times.at(-1)! + 1n } : undefined;
}

/** Some times of the series, with each one's first and last. */
async function endsOf(series: string[], signal: AbortSignal): Promise<bigint[]> {
  const { lines } = await fetchWholeChart({ series, ...ALL_TIME, method: "m4", points: 1 }, signal);
  if (lines.length > 0) return lines.flatMap((line) => [...line.t]);
  // A chart has no text.
  const request = { series, functions: ["first", "last"] };
  const { rows } = await fetchTable<{ first_t: bigint[]; last_t: bigint[] }>("aggregate", request, signal);
  return rows.flatMap((row) => [...row.first_t, ...row.last_t]);
}
