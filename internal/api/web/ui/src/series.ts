// Series, and their text in Prometheus' selector syntax.

export interface Series {
  name: string;
  labels: Map<string, string>;
}

export interface Point {
  t: bigint;
  v: number;
}

/** Points in time order. */
export interface Points {
  t: BigInt64Array;
  v: Float64Array;
}

export interface Line extends Series, Points {
  rawPoints: number;
  /** The raw points before and after each gap, in pairs. */
  gaps: Points;
  /** Those are all that are longer than this, or none if it is 0. */
  gapLength: bigint;
  /** The nearest raw point on each side of the range, if it was asked for and there is one. */
  before?: Point;
  after?: Point;
}

/** The number of points at or before t. */
export function upTo(points: Pick<Points, "t">, t: bigint): number {
  let count = 0;
  for (let end = points.t.length; count < end; ) {
    const middle = (count + end) >> 1;
    if (points.t[middle]! <= t) count = middle + 1;
    else end = middle;
  }
  return count;
}

export const QUOTED = /"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|`[^`]*`/.source;
const PLAIN = /^[a-zA-Z_]\w*$/;
/** Words that a selector's parser may take for a number or an operator. */
const RESERVED =
  /^(inf|nan|with|and|or|unless|if|ifnot|default|atan2|offset|bool|on|ignoring|(group|fill)(_left|_right)?)$/i;

/** The selector's parser takes U+FFFD for bad UTF-8 unless it is escaped. */
const escapeOdd = (quoted: string) => quoted.replaceAll("\ufffd", "\\ufffd");
const quote = (text: string) => escapeOdd(JSON.stringify(text));

export const labelText = (label: string) => (PLAIN.test(label) ? label : quote(label));

export function matcher(label: string, operator: string, value: string): string {
  return `${labelText(label)}${operator}${quote(value)}`;
}

export function labelMatchers(series: Series): string[] {
  return [...series.labels].sort(([a], [b]) => (a < b ? -1 : 1)).map(([label, value]) => matcher(label, "=", value));
}

export function selector(name: string, matchers: string[]): string {
  if (!PLAIN.test(name) || RESERVED.test(name)) return `{${[quote(name), ...matchers].join(",")}}`;
  return matchers.length > 0 ? `${name}{${matchers.join(",")}}` : name;
}

export function selectorOf(series: Series): string {
  return selector(series.name, labelMatchers(series));
}

/** A series as a question names it alone. */
export const exactly = ({ name, labels }: Series) => ({ name, labels: Object.fromEntries(labels) });

/** Splits a panel's text at the semicolons outside quotes, and quotes the names that need it. */
export function splitSelectors(text: string): string[] {
  const parts = text.match(/(?:"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|`[^`]*`|[^;])+/gs) ?? [];
  return parts
    .map((part) => part.trim())
    .filter((part) => part !== "")
    .map((part) => part.replace(/`[^`]*`|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'/gs, requote))
    .map(quoteName);
}

/** Text between backquotes can hold no escape. */
function requote(quoted: string): string {
  return quoted.startsWith("`") && quoted.includes("\ufffd") ? quote(quoted.slice(1, -1)) : escapeOdd(quoted);
}

function quoteName(text: string): string {
  const [, name = "", matchers] = /^(\w+)\s*(?:{(.*)})?$/s.exec(text) ?? [];
  return RESERVED.test(name) ? selector(name, matchers?.trim() ? [matchers] : []) : text;
}

/** Orders text as people do, with T2 before T10. */
export const naturally = new Intl.Collator("en", { numeric: true }).compare;

/** For each series, just the name and label values that tell it from the others. */
export function shortNames(all: Series[]): string[] {
  const varies = (part: (series: Series) => string | undefined) => all.some((s) => part(s) !== part(all[0]!));
  const labels = [...new Set(all.flatMap((s) => [...s.labels.keys()]))].filter(
    (label) => (all.length === 1 && !label.startsWith("_")) || varies((s) => s.labels.get(label)),
  );
  const named = all.length === 1 || varies((s) => s.name);
  const nameOf = (s: Series, word: (label: string, value: string) => string) =>
    [named && s.name, ...labels.map((label) => s.labels.has(label) && word(label, s.labels.get(label)!))]
      .filter(Boolean)
      .join(" · ") || s.name;
  const plain = all.map((s) => nameOf(s, (_, value) => value));
  const counts = new Map<string, number>();
  for (const name of plain) counts.set(name, (counts.get(name) ?? 0) + 1);
  // Where the values alone are the same, the labels' names come too.
  return plain.map((name, i) =>
    counts.get(name) === 1 ? name : nameOf(all[i]!, (label, value) => matcher(label, "=", value)),
  );
}

/** Names each device by the values of its own labels, and by more where two would then read alike. */
export function deviceNames(devices: Series[]): string[] {
  const values = ({ labels }: Series, hidden: boolean) =>
    [...labels].flatMap(([label, value]) => (hidden || !label.startsWith("_") ? [value] : [])).join(" · ");
  const spellings = devices.map((one) => [values(one, false), values(one, true), `{${labelMatchers(one).join(",")}}`]);
  const owners = new Map<string, Set<string>>();
  for (const all of spellings) {
    for (const name of all) owners.set(name, (owners.get(name) ?? new Set<string>()).add(all.at(-1)!));
  }
  return spellings.map((all) => all.find((name) => name && owners.get(name)!.size === 1) ?? all.at(-1)!);
}
