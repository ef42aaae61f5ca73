// The node's HTTP API.
import { dateOf, now, setClock } from "./clock";
import { type Chart, COMPACT_TYPE, describe, readChart } from "./compact";
import type { Hold } from "./holds";
import { type Line, type Series, selectorOf } from "./series";
import type { Doubt } from "./subject";
import { parseTime, type Range } from "./time";
import { currentToken, replaceToken } from "./token";

/** A node answers within its own timeout of 5 s unless it is paused or cut off. */
const PATIENCE_MS = 20_000;

/** A formula, which gives a series for each device. */
export interface Derived {
  name: string;
  expr: string;
  devices: string;
  where?: string;
  with?: Record<string, string>;
  holds?: Record<string, string | undefined>;
}

export interface Bins {
  of: string;
  width: number;
}

/** Bins that have the same points, with just one on each side of zero. */
export const wholeOf = ({ of }: Bins): Bins => ({ of, width: Number.MAX_VALUE });

export interface Question {
  /** Selectors, exact series or formulas. */
  series: (string | { name: string; labels: Record<string, string> } | Derived)[];
  /** Nanoseconds, or a time that the node works out, such as now-1h. */
  start: bigint | string;
  end: bigint | string;
  method: string;
  points: number;
  gaps?: bigint | "step";
  grid?: boolean;
  neighbours?: boolean;
  snapshot?: string;
  /** These two ask for curves in place of a chart. */
  bins?: Bins;
  hold?: string;
}

export const formulasOf = (series: Question["series"]) =>
  series.filter((item) => typeof item !== "string" && "expr" in item);

export interface Answer extends Chart {
  /** The range that was asked for. On the grid, the chart's own is wider. */
  asked: Range;
  /** From the request to the last byte. */
  millis: number;
  headers: Headers;
  /** The series that ended before the range, if it was read in parts. Otherwise they are among its lines. */
  ended?: Line[];
  /** What its lines were worked out by. They cannot be asked for by name. */
  formulas?: Derived[];
  /** Those of a formula's or a curve's inputs, and what is left out for want of one. */
  holds?: Hold[];
  doubt?: Doubt;
  /** Set if its lines are curves, with the limit of the bins' field. */
  bins?: Bins;
  hold?: string;
}

export interface Unreachable extends Range {
  series: string;
}

export class Refusal extends Error {
  constructor(
    readonly code: string,
    message: string,
    readonly unreachable: Unreachable[] = [],
    readonly silentNodes: string[] = [],
  ) {
    super(message);
  }

  /** Whether the same request may succeed in a while. An empty code is a proxy's answer. */
  get passing(): boolean {
    return ["", "no_answer", "unavailable", "overloaded", "snapshot_expired"].includes(this.code);
  }
}

/** How long the page waits before it asks again for what it could not get. */
export const RETRY_SECONDS = 3;

export const refusedAs = (error: unknown, code: string) => error instanceof Refusal && error.code === code;

export const mayPass = (error: unknown) => error instanceof Refusal && error.passing;

/** With a chart that it held before, the node may send only the difference. */
export async function fetchChart(question: Question, signal: AbortSignal, held?: Chart): Promise<Answer> {
  const { body, headers, millis } = await send("chart", signal, encode({ ...question, held: held && describe(held) }));
  return {
    ...readChart(new Uint8Array(body), held),
    asked: rangeAsked(question, headers),
    formulas: formulasOf(question.series),
    millis,
    headers,
  };
}

/** A question's range, at the time of an answer. */
export function rangeAsked({ start, end }: Pick<Question, "start" | "end">, headers: Headers): Range {
  const fixed = (t: bigint | string) => (typeof t === "bigint" ? t : parseTime(t, "UTC", dateOf(headers) ?? now()));
  return { start: fixed(start), end: fixed(end) };
}

export const FIGURES = ["last", "min", "max", "mean"] as const;
export type Figures = Record<(typeof FIGURES)[number] | "count", number>;

/** The figures of all raw points in the range that was asked for, by selector. Those of a curve are of the points in its bins. */
export async function fetchFigures(series: Question["series"], answer: Answer, signal: AbortSignal) {
  const { asked, snapshot, hold } = answer;
  const bins = answer.bins && wholeOf(answer.bins);
  const request = { series, ...asked, snapshot, bins, hold, functions: [...FIGURES, "count"] };
  const { rows } = await fetchTable<FigureLists>("aggregate", request, signal);
  // An exact series comes even if it has no points.
  return new Map(rows.filter(({ count }) => count[0]! > 0).map((row) => [selectorOf(row), figuresOf(row)]));
}

type FigureLists = Record<keyof Figures, number[]> & { last_t: bigint[] };

function figuresOf({ last, last_t, min, max, mean, count }: FigureLists): Figures {
  const total = count.reduce((a, b) => a + b);
  return {
    last: last[last_t.findIndex((t) => last_t.every((other) => other <= t))]!,
    min: Math.min(...min),
    max: Math.max(...max),
    mean: mean.map((part, i) => part * (count[i]! / total)).reduce((a, b) => a + b),
    count: total,
  };
}

/** An answer that has lists for each series. Those of times, durations and bins are of bigints. */
export async function fetchTable<Lists>(path: "aggregate" | "states", request: object, signal: AbortSignal) {
  const { body, headers, millis } = await send(path, signal, encode(request));
  const wide = ["t", "start", "end", "duration", "bin", "first_t", "last_t"];
  // Quote what JSON.parse would round. Inside a string, this pattern's quotes would be escaped.
  const lists = new RegExp(`("(?:${wide.join("|")})":\\s*)\\[([^\\]]*)\\]`, "g");
  const text = new TextDecoder().decode(body).replace(lists, '$1"$2"');
  const { snapshot, start = 0, end = 0, series } = JSON.parse(quoteBounds(text));
  for (const row of series) {
    row.labels = new Map(Object.entries(row.labels ?? {}));
    for (const key of wide) row[key] = row[key] ? row[key].split(",").map(BigInt) : [];
  }
  const range: Range = { start: BigInt(start), end: BigInt(end) };
  return { snapshot: snapshot as string, range, rows: series as (Series & Lists)[], headers, millis };
}

/** JSON, with bigints as numbers. */
function encode(question: object): string {
  const fields = Object.entries(question)
    .filter(([, value]) => value !== undefined)
    .map(([key, value]) => `"${key}":${typeof value === "bigint" ? value : JSON.stringify(value)}`);
  return `{${fields.join(",")}}`;
}

/** Which of a field's two series a look-up is about. */
export type Kind = "number" | "text" | "all";

/** The series that match any selector, or all series if there is none. */
export const fetchSeries = (selectors: string[], limit: number, signal: AbortSignal, kind: Kind = "number") =>
  listSeries(selectors, kind, signal, [["limit", String(limit)]]);

/** The same, with those whose last value has outlasted its point. States and formulas count them. */
export const fetchHeldSeries = (selectors: string[], limit: number, signal: AbortSignal, kind: Kind = "all") =>
  listSeries(selectors, kind, signal, [
    ["limit", String(limit)],
    ["held", "true"],
  ]);

async function listSeries(selectors: string[], kind: Kind, signal: AbortSignal, more: string[][]) {
  type Listing = { series: { name: string; labels: Record<string, string> }[]; truncated: boolean };
  const listing = await lookUp<Listing>("series", selectors, kind, signal, more);
  const series = listing.series.map((s): Series => ({ name: s.name, labels: new Map(Object.entries(s.labels)) }));
  return { series, truncated: listing.truncated };
}

export async function fetchLabels(selectors: string[], signal: AbortSignal, kind: Kind = "number"): Promise<string[]> {
  return (await lookUp<{ labels: string[] }>("labels", selectors, kind, signal)).labels;
}

/** The first values of a label. */
export function fetchValues(
  label: string,
  selectors: string[],
  limit: number,
  signal: AbortSignal,
  kind: Kind = "number",
) {
  return lookUp<{ values: string[]; truncated: boolean }>("values", selectors, kind, signal, [
    ["label", label],
    ["limit", String(limit)],
  ]);
}

/** The first names of fields, with those whose last value has outlasted its point. */
export function fetchHeldNames(selectors: string[], limit: number, signal: AbortSignal, kind: Kind) {
  return lookUp<{ values: string[]; truncated: boolean }>("labels/__name__/values", selectors, kind, signal, [
    ["limit", String(limit)],
    ["held", "true"],
  ]);
}

/** Sets the clock before any answer has. If the node does not answer, the next request says so. */
export async function fetchClock(): Promise<void> {
  const response = await fetch("ping", { signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => undefined);
  if (response) setClock(response.headers);
}

async function lookUp<T>(
  path: string,
  selectors: string[],
  kind: Kind,
  signal: AbortSignal,
  more: string[][] = [],
): Promise<T> {
  const query = new URLSearchParams([...selectors.map((selector) => ["match", selector]), ["type", kind], ...more]);
  return callJSON("GET", `${path}?${query}`, undefined, signal);
}

export async function callJSON<T>(
  method: string,
  path: string,
  body?: object,
  signal = new AbortController().signal,
): Promise<T> {
  return JSON.parse(new TextDecoder().decode((await send(path, signal, body && JSON.stringify(body), method)).body));
}

async function send(path: string, signal: AbortSignal, question?: string, method = "POST") {
  for (;;) {
    const token = currentToken();
    const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
    if (question) {
      headers.set("Content-Type", "application/json");
      headers.set("Accept", path === "chart" ? COMPACT_TYPE : "application/json");
    }
    const began = performance.now();
    let response: Response;
    let body: ArrayBuffer;
    try {
      response = await fetch(`api/v1/${path}`, {
        method,
        body: question,
        headers,
        signal: AbortSignal.any([signal, AbortSignal.timeout(PATIENCE_MS)]),
      });
      setClock(response.headers);
      body = await response.arrayBuffer();
    } catch {
      signal.throwIfAborted();
      throw new Refusal("no_answer", "This node did not answer. Any other node of the cluster serves the same page.");
    }
    if (response.ok) return { body, headers: response.headers, millis: performance.now() - began };
    if (response.status === 401 && (await replaceToken(token))) continue;
    throw parseRefusal(response.status, new TextDecoder().decode(body));
  }
}

/** Quotes the bounds of ranges, which JSON.parse would round. Inside a string, this pattern's quotes would be escaped. */
const quoteBounds = (json: string) => json.replace(/("(?:start|end)":\s*)(-?\d+)/g, '$1"$2"');

export function parseRefusal(status: number, text: string): Refusal {
  try {
    const body = JSON.parse(quoteBounds(text));
    const listed: Record<keyof Unreachable, string>[] = body.unreachable ?? [];
    const unreachable = listed.map(({ series, start, end }) => ({ series, start: BigInt(start), end: BigInt(end) }));
    return new Refusal(body.code, body.message ?? `HTTP ${status}`, unreachable, body.silent_nodes);
  } catch {
    return new Refusal("", `HTTP ${status}: ${text.slice(0, 200)}`);
  }
}
