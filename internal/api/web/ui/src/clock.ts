// The node's clock, which the browser's may be far from. Every answer sets it, to within a second.
import { MILLISECOND } from "./time";

let last = { node: Date.now(), browser: performance.now() };

export function now(): bigint {
  return BigInt(Math.round(last.node + performance.now() - last.browser)) * MILLISECOND;
}

/** The time at which the node began a chart, or sent another answer. */
export function dateOf(headers: Headers): bigint | undefined {
  const exact = headers.get("X-Shardline-Time");
  if (exact) return BigInt(exact);
  const millis = Date.parse(headers.get("Date") ?? "");
  return Number.isNaN(millis) ? undefined : BigInt(millis) * MILLISECOND;
}

export function setClock(headers: Headers): void {
  const date = dateOf(headers);
  if (date !== undefined) last = { node: Number(date / MILLISECOND), browser: performance.now() };
}
