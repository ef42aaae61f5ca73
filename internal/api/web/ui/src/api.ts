// The node's HTTP API.
import { setClock } from "./clock";
import { type Chart, COMPACT_TYPE, describe, readChart } from "./compact";
import type { Series } from "./series";
import type { Range } from "./time";
import { currentToken, replaceToken } from "./token";

/** A node answers within its own timeout of 5 s unless it is paused or cut off. */
const PATIENCE_MS = 20_000;

export interface Question {
  /** Selectors, or exact series. */
  series: (string | { name: string; labels: Record<string, string> })[];
  /** Nanoseconds, or a time that the node works out, such as now-1h. */
  start: bigint | string;
  end: bigint | string;
  method: string;
  points: number;
  gaps?: bigint;
  align?: boolean;
  snapshot?: string;
}

export interface Answer extends Chart {
  /** From the request to the last byte. */
  millis: number;
  headers: Headers;
}

export interface Unreachable extends Range {
  series: string;
}

export class Refusal extends Error {
  constructor(
    readonly code: string,
    message: string,
    readonly unreachable: Unreachable[] = [],
  ) {
    super(message);
  }
}

/** With a chart that it held before, the node may send only the difference. */
export async function fetchChart(question: Question, signal: AbortSignal, held?: Chart): Promise<Answer> {
  const fields = Object.entries({ ...question, held: held && describe(held) })
    .filter(([, value]) => value !== undefined)
    .map(([key, value]) => `"${key}":${typeof value === "bigint" ? value : JSON.stringify(value)}`);
  const { body, headers, millis } = await send("chart", signal, `{${fields.join(",")}}`);
  return { ...readChart(new Uint8Array(body), held), millis, headers };
}

/** The series that match any selector, or all series if there is none. */
export async function fetchSeries(selectors: string[], limit: number, signal: AbortSignal) {
  type Listing = { series: { name: string; labels: Record<string, string> }[]; truncated: boolean };
  const listing = await lookUp<Listing>("series", selectors, signal, [["limit", String(limit)]]);
  const series = listing.series.map((s): Series => ({ name: s.name, labels: new Map(Object.entries(s.labels)) }));
  return { series, truncated: listing.truncated };
}

export async function fetchLabels(selectors: string[], signal: AbortSignal): Promise<string[]> {
  return (await lookUp<{ labels: string[] }>("labels", selectors, signal)).labels;
}

export async function fetchValues(label: string, selectors: string[], signal: AbortSignal): Promise<string[]> {
  return (await lookUp<{ values: string[] }>(`labels/${encodeURIComponent(label)}/values`, selectors, signal)).values;
}

/** Sets the clock before any answer has. If the node does not answer, the next request says so. */
export async function fetchClock(): Promise<void> {
  const response = await fetch("ping", { signal: AbortSignal.timeout(PATIENCE_MS) }).catch(() => undefined);
  if (response) setClock(response.headers);
}

async function lookUp<T>(path: string, selectors: string[], signal: AbortSignal, more: string[][] = []): Promise<T> {
  const query = new URLSearchParams([...selectors.map((selector) => ["match", selector]), ...more]);
  return JSON.parse(new TextDecoder().decode((await send(`${path}?${query}`, signal)).body));
}

async function send(path: string, signal: AbortSignal, chart?: string) {
  for (;;) {
    const token = currentToken();
    const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
    if (chart) {
      headers.set("Content-Type", "application/json");
      headers.set("Accept", COMPACT_TYPE);
    }
    const began = performance.now();
    let response: Response;
    let body: ArrayBuffer;
    try {
      response = await fetch(`api/v1/${path}`, {
        method: chart ? "POST" : "GET",
        body: chart,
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
    if (response.status !== 401 || !(await replaceToken(token))) {
      throw parseRefusal(response.status, new TextDecoder().decode(body));
    }
  }
}

export function parseRefusal(status: number, text: string): Refusal {
  try {
    // Quote the times, which JSON.parse would round. Inside a string, this pattern's quotes would be escaped.
    const body = JSON.parse(text.replace(/("(?:start|end)":\s*)(-?\d+)/g, '$1"$2"'));
    const listed: Record<keyof Unreachable, string>[] = body.unreachable ?? [];
    const unreachable = listed.map(({ series, start, end }) => ({ series, start: BigInt(start), end: BigInt(end) }));
    return new Refusal(body.code, body.message ?? `HTTP ${status}`, unreachable);
  } catch {
    return new Refusal("", `HTTP ${status}: ${text.slice(0, 200)}`);
  }
}
