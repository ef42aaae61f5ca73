// What a panel shows in place of a chart that it could not get.
import { Refusal, type Unreachable } from "./api";
import { element } from "./dom";
import { explain } from "./explain";
import { timePosition } from "./ticks";
import { clamp, formatTime, type Range } from "./time";

const MAX_LISTED_RANGES = 200;

/** The unreachable parts of the range on screen. The cluster also lists those just around it. */
export function missingParts(error: unknown, range: Range | undefined): Unreachable[] {
  if (!(error instanceof Refusal) || !range) return [];
  const inside = (t: bigint) => clamp(t, range);
  return error.unreachable
    .map(({ series, start, end }) => ({ series, start: inside(start), end: inside(end) }))
    .filter(({ start, end }) => start < end);
}

/** The missing ranges first, and then the cause. */
export function report(error: unknown, missing: Unreachable[], zone: string): HTMLElement[] {
  const heading = missing.length > 0 ? "No chart: some data could not be reached" : "No chart";
  const items = missing.slice(0, MAX_LISTED_RANGES).map(({ series, start, end }) => {
    const span = `${formatTime(start, zone)} to ${formatTime(end, zone)}`;
    return element("li", {}, element("b", {}, span), " ", series);
  });
  if (missing.length > items.length) items.push(element("li", {}, `and ${missing.length - items.length} more`));
  return [element("strong", { role: "alert" }, heading), element("ul", {}, ...items), ...explain(error)];
}

/** A band over the chart for each range. */
export function bands(missing: Unreachable[], range: Range): HTMLElement[] {
  return [...new Map(missing.map((part) => [`${part.start} ${part.end}`, part])).values()].map(({ start, end }) => {
    const band = element("div");
    band.style.left = `${100 * timePosition(start, range)}%`;
    band.style.right = `${100 * (1 - timePosition(end, range))}%`;
    return band;
  });
}
