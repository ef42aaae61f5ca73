// A view is everything that the page shows. It lives in the URL's fragment.
import { gapThreshold } from "./gaps";
import { clamp, DAY, formatUTC, HOUR, MINUTE, parseRelative, parseTime, type Range, SECOND, zoneOffset } from "./time";

export interface View {
  /** Each is a selector, or several joined by ";". */
  panels: string[];
  from: string;
  to: string;
  tz: string;
  method: string;
  /** auto, off or a duration. */
  gaps: string;
  /** Seconds between refreshes, or 0. */
  live: number;
  /** Panels in a row, or 0 for as many as fit. */
  cols: number;
}

const DEFAULTS = { from: "now-1h", to: "now", tz: "local", method: "lttb", gaps: "auto", live: 0, cols: 0 };

export function parseView(fragment: string): View {
  const pairs = new URLSearchParams(fragment.replace(/^#/, ""));
  const text = (key: "from" | "to" | "tz" | "method" | "gaps") => pairs.get(key)?.trim() || DEFAULTS[key];
  const count = (key: string, most: number) => Math.min(most, Math.max(0, Math.ceil(Number(pairs.get(key)) || 0)));
  return {
    panels: pairs.getAll("panel").filter((panel) => panel.trim() !== ""),
    from: text("from"),
    to: text("to"),
    tz: text("tz"),
    method: text("method"),
    gaps: text("gaps"),
    live: count("live", 86_400),
    cols: count("cols", 4),
  };
}

export function formatView(view: View): string {
  const pairs = new URLSearchParams(view.panels.map((panel) => ["panel", panel]));
  for (const key of Object.keys(DEFAULTS) as (keyof typeof DEFAULTS)[]) {
    if (view[key] !== DEFAULTS[key] || key === "from") pairs.set(key, String(view[key]));
  }
  return `#${pairs}`.replaceAll("%3A", ":");
}

/** The view's range at the time now. It throws if any setting is invalid. */
export function resolve(view: View, now: bigint): Range {
  if (view.method !== "lttb" && view.method !== "m4") throw new Error(`The method "${view.method}" is not lttb or m4`);
  try {
    zoneOffset(0n, view.tz);
  } catch {
    throw new Error(`"${view.tz}" is not a time zone such as UTC or Europe/Oslo`);
  }
  const range = { start: parseTime(view.from, view.tz, now), end: parseTime(view.to, view.tz, now) };
  if (range.start >= range.end) throw new Error("The range must start before it ends");
  gapThreshold(view.gaps, range.end - range.start);
  return range;
}

/** The settings that hold a view still on a range. */
export function pinned(range: Range): Partial<View> {
  const start = clamp(range.start + 1n) - 1n;
  const end = clamp(range.end > start ? range.end : start + 1n);
  return { from: formatUTC(clamp(start)), to: formatUTC(end), live: 0 };
}

/** The settings that make a view end now, with a round length no shorter than it has. An invalid view is left alone. */
export function following(view: View, now: bigint): Partial<View> {
  try {
    if (parseRelative(view.to) !== undefined) return {};
    const { start, end } = resolve(view, now);
    const units = Object.entries({ d: DAY, h: HOUR, m: MINUTE });
    const [name, unit] = units.find(([, unit]) => end - start >= 10n * unit || (end - start) % unit === 0n) ?? [
      "s",
      SECOND,
    ];
    const length = end - start > 10n * SECOND ? end - start : 10n * SECOND;
    return { from: `now-${(length + unit - 1n) / unit}${name}`, to: "now" };
  } catch {
    return {};
  }
}
