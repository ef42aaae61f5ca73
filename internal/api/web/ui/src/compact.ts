// Compact answers, and what to say of one to get only its difference from the next.
import { Reader, Writer, zigzag } from "./bytes";
import { type Line, type Points, upTo } from "./series";
import { type Range, SECOND } from "./time";

export const COMPACT_TYPE = "application/vnd.shardline.chart";

/** The first bytes of an answer off the grid, and of one on it. */
const [PLAIN, ON_GRID] = ["SHC\x01", "SHC\x02"];
/** The points of a line that stand for it, counted from its start and from its end. */
const FRONT_MARKS = [0, 2, 5, 14, 60, 300];
const BACK_MARKS = [300, 20, 3, 2, 0];

export interface Chart extends Range {
  snapshot: string;
  /** The step of the grid, or 0 off it. */
  step: bigint;
  lines: Line[];
  /** The answer's first bytes, and the key of each line. */
  basis: Uint8Array;
  keys: bigint[];
}

const originOf = (start: bigint) => start - (start % SECOND);

/** Reads an answer. held is the chart that the request described, which is left as it is. */
export function readChart(body: Uint8Array, held?: Chart): Chart {
  const reader = new Reader(body);
  const magic = String.fromCharCode(...reader.take(PLAIN.length));
  if (magic !== PLAIN && magic !== ON_GRID) throw new Error("The answer is not a chart");
  const [snapshot, _method] = [reader.text(), reader.text()];
  const [start, end, _points, gapLength] = [reader.number(), reader.number(), reader.number(), reader.number()];
  const step = magic === ON_GRID ? reader.varint() : 0n;
  const chart: Chart = { snapshot, start, end, step, lines: [], basis: body.slice(0, reader.at), keys: [] };
  const origin = originOf(start);
  const readGaps = () => (gapLength === 0n ? join() : reader.points(origin));
  for (let left = reader.count(), patched = -1; left > 0; left--) {
    const skip = Number(reader.number());
    if (skip === 0) {
      chart.keys.push(reader.varint());
      const name = reader.text();
      const labels = new Map(Array.from({ length: reader.count() }, () => [reader.text(), reader.text()]));
      chart.lines.push({
        name,
        labels,
        gapLength,
        rawPoints: reader.count(),
        ...reader.points(origin),
        gaps: readGaps(),
      });
      continue;
    }
    patched += skip;
    const old = held!.lines[patched]!;
    const [rawPoints, front] = [reader.count(), reader.points(origin)];
    const until = BigInt.asIntN(64, origin + reader.number());
    const points = join(front, part(old, upTo(old, front.t.at(-1)!), upTo(old, until)), reader.points(until));
    // A gap's two points lie at an even index and the next.
    const kept = part(old.gaps, (upTo(old.gaps, front.t[0]! - 1n) + 1) & ~1, upTo(old.gaps, until) & ~1);
    chart.keys.push(held!.keys[patched]!);
    chart.lines.push({ ...old, gapLength, rawPoints, ...points, gaps: join(kept, readGaps()) });
  }
  const neighbour = () => {
    const { t, v } = reader.points(origin);
    return t.length > 0 ? { t: t[0]!, v: v[0]! } : undefined;
  };
  const asked = reader.at < body.length;
  for (const line of chart.lines) [line.before, line.after] = asked ? [neighbour(), neighbour()] : [];
  return chart;
}

/** The value of a request's field "held". */
export function describe(chart: Chart): string {
  const writer = new Writer();
  writer.varint(BigInt(chart.lines.length));
  const before: bigint[] = [];
  for (const [i, { t, rawPoints }] of chart.lines.entries()) {
    const front = FRONT_MARKS.filter((k) => k < t.length / 2);
    const back = BACK_MARKS.map((k) => t.length - 1 - k).filter((k) => k > (front.at(-1) ?? -1));
    const marks = [...front, ...back].map((k) => t[k]!);
    const steps = marks.slice(1).map((mark, k) => mark - marks[k]!);
    const unit = steps.reduce(gcd, 0n);
    writer.varint(chart.keys[i]!);
    writer.bytes.push(2 * marks.length + Number(rawPoints === t.length));
    if (marks.length === 0) continue;
    writer.number(marks[0]! - originOf(chart.start));
    writer.number(unit);
    for (const [k, step] of steps.entries()) {
      writer.varint(zigzag(BigInt.asIntN(64, step / unit - (before[k] ?? 0n) / unit)));
      before[k] = step;
    }
  }
  return btoa([...chart.basis, ...writer.bytes].map((byte) => String.fromCharCode(byte)).join(""));
}

function gcd(a: bigint, b: bigint): bigint {
  return b === 0n ? a : gcd(b, a % b);
}

function part({ t, v }: Points, from: number, to: number): Points {
  return { t: t.subarray(from, to), v: v.subarray(from, to) };
}

function join(...parts: Points[]): Points {
  const count = parts.reduce((sum, { t }) => sum + t.length, 0);
  const all = { t: new BigInt64Array(count), v: new Float64Array(count) };
  let at = 0;
  for (const { t, v } of parts) {
    all.t.set(t, at);
    all.v.set(v, at);
    at += t.length;
  }
  return all;
}
