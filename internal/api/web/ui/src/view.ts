// A view is everything that the page shows. It lives in the URL's fragment.
import { gapsFor } from "./gaps";
import { clamp, DAY, formatUTC, HOUR, MINUTE, parseRelative, parseTyped, type Range, SECOND, zoneOffset } from "./time";
import type { Variables } from "./variables";

/** The ways to sample, with their names on the page. All but classic LTTB are on the grid. */
export const METHODS = new Map([
  ["lttb-time", "LTTB"],
  ["m4", "M4"],
  ["lttb", "classic LTTB"],
]);

/** What a panel shows besides, or in place of, the plain lines of its selectors. docs/reference/page.md describes each. */
export const OPTIONS = ["formula", "where", "with", "hold", "states", "band", "against", "bin"] as const;
export type Options = Partial<Record<(typeof OPTIONS)[number], string>>;

export interface PanelView extends Options {
  /** A selector, or several joined by ";". */
  text: string;
  /** Its title, in place of one that is made from the selectors. */
  name?: string;
  unit?: string;
  /** The selector of the series that is singled out. */
  only?: string;
  /** The legend's column, after "-" if it descends. */
  sort?: string;
  /** The colours that a fresh page might not give. */
  colors?: string;
}

/** In a link, these follow their panel. */
const PANEL_KEYS = ["name", "unit", ...OPTIONS, "only", "sort", "colors"] as const;

/** In a link, this comes before a variable's label. */
export const VARIABLE = "var.";

export interface View {
  /** The ID of the saved board that it began as. */
  board: string;
  /** That board's version then. With 0, the view is still to be fetched. */
  version: number;
  title: string;
  variables: Variables;
  panels: PanelView[];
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

const DEFAULTS = {
  from: "now-1h",
  to: "now",
  tz: "local",
  method: "lttb-time",
  gaps: "auto",
  live: 0,
  cols: 0,
  title: "",
  board: "",
  version: 0,
};

export function parseView(fragment: string): View {
  const pairs = new URLSearchParams(fragment.replace(/^#/, ""));
  const text = (key: "from" | "to" | "tz" | "method" | "gaps" | "title" | "board") =>
    pairs.get(key)?.trim() || DEFAULTS[key];
  const count = (key: string, most: number) => Math.min(most, Math.max(0, Math.ceil(Number(pairs.get(key)) || 0)));
  const panels: PanelView[] = [];
  const variables: Variables = new Map();
  for (const [key, value] of pairs) {
    if (key.startsWith(VARIABLE) && key !== VARIABLE) variables.set(key.slice(VARIABLE.length), value);
    if (key === "panel") panels.push({ text: value });
    const own = PANEL_KEYS.find((known) => known === key);
    if (own && panels.length > 0) panels.at(-1)![own] = value;
  }
  return {
    board: text("board"),
    version: count("version", Number.MAX_SAFE_INTEGER),
    title: text("title"),
    variables,
    panels: panels.filter(({ text }) => text.trim() !== ""),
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
  const pairs = new URLSearchParams();
  for (const panel of view.panels.filter(({ text }) => text.trim() !== "")) {
    pairs.append("panel", panel.text);
    for (const key of PANEL_KEYS) if (panel[key]) pairs.append(key, panel[key]);
  }
  for (const [label, value] of view.variables) pairs.set(VARIABLE + label, value);
  for (const key of Object.keys(DEFAULTS) as (keyof typeof DEFAULTS)[]) {
    if (view[key] !== DEFAULTS[key] || key === "from") pairs.set(key, String(view[key]));
  }
  return `#${pairs}`.replaceAll("%3A", ":");
}

/** The fragment that opens a board as it was last saved, with these values of its variables. */
export function boardLink(board: string, variables: Variables = new Map()): string {
  return `#${new URLSearchParams([["board", board], ...[...variables].map(([label, value]) => [VARIABLE + label, value])])}`;
}

/** The view's range at the time now. It throws if any setting is invalid. */
export function resolve(view: View, now: bigint): Range {
  if (!METHODS.has(view.method)) throw new Error(`The method "${view.method}" is not lttb-time, m4 or lttb`);
  try {
    zoneOffset(0n, view.tz);
  } catch {
    throw new Error(`"${view.tz}" is not a time zone such as UTC or Europe/Oslo`);
  }
  const range = { start: parseTyped(view.from, view.tz, now), end: parseTyped(view.to, view.tz, now) };
  if (range.start >= range.end) throw new Error("The range must start before it ends");
  gapsFor(view.gaps);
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
