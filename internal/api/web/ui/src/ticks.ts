// Axis ticks. Both axes run from 0 to 1 on screen, so that no int64 time or float64 value is too large to draw.
import {
  clamp,
  DAY,
  floorTo,
  formatUTC,
  HOUR,
  MILLISECOND,
  MINUTE,
  momentsOf,
  type Range,
  SECOND,
  toDate,
  toWall,
} from "./time";

export interface Tick {
  at: number;
  label: string;
}

const times = (unit: bigint, counts: number[]) => counts.map((count) => BigInt(count) * unit);

const STEPS = [
  ...Array.from({ length: 9 }, (_, power) => times(10n ** BigInt(power), [1, 2, 5])).flat(),
  ...times(SECOND, [1, 2, 5, 10, 15, 30]),
  ...times(MINUTE, [1, 2, 5, 10, 15, 30]),
  ...times(HOUR, [1, 2, 3, 6, 12]),
  ...times(DAY, [1, 2, 4, 7, 14]),
];
const MONTH_STEPS = [1, 2, 3, 6, 12, 24, 60, 120, 240, 600, 1200, 2400];

/** A round length of time, no shorter than least. */
export function roundStep(least: bigint): bigint {
  return STEPS.find((step) => step >= least) ?? clamp(floorTo(least + DAY - 1n, DAY));
}

export function timePosition(t: bigint, range: Range): number {
  return Number(t - range.start) / Number(range.end - range.start);
}

export function timeAt(position: number, range: Range): bigint {
  return range.start + BigInt(Math.round(position * Number(range.end - range.start)));
}

/** About count ticks, at round times on the zone's clocks. A second line names the day, or the minute, when it changes. */
export function timeTicks(range: Range, zone: string, count: number): Tick[] {
  const least = (range.end - range.start) / BigInt(Math.max(1, Math.floor(count)));
  const step = STEPS.find((step) => step >= least);
  // A change of the clocks inside the range shows wall times outside those of its ends.
  const ends = [toWall(range.start, zone), toWall(range.end, zone)] as const;
  const slack = ends[1] - ends[0] === range.end - range.start ? 0n : HOUR;
  const walls: bigint[] = [];
  if (!step) {
    walls.push(...monthStarts(...ends, MONTH_STEPS.find((months) => BigInt(months) * 30n * DAY >= least) ?? 2400));
  } else if (slack && step < MINUTE) {
    for (let t = floorTo(range.start, step); t <= range.end; t += step) walls.push(toWall(t, zone));
  } else {
    for (let wall = floorTo(ends[0] - slack, step); wall <= ends[1] + slack; wall += step) walls.push(wall);
  }
  let lastContext = "";
  return walls
    .flatMap((wall) => momentsOf(wall, zone).map((t) => ({ wall, at: timePosition(t, range) })))
    .filter(({ at }) => at >= 0 && at <= 1)
    .sort((a, b) => a.at - b.at)
    .map(({ wall, at }) => {
      const [detail, context] = timeLabel(wall, step);
      const label = context === lastContext ? detail : `${detail}\n${context}`;
      lastContext = context;
      return { at, label };
    });
}

function monthStarts(from: bigint, to: bigint, every: number): bigint[] {
  const starts: bigint[] = [];
  for (let month = Math.floor((toDate(from).getUTCFullYear() * 12) / every) * every; ; month += every) {
    const wall = BigInt(Date.UTC(Math.floor(month / 12), month % 12)) * MILLISECOND;
    if (wall > to) return starts;
    starts.push(wall);
  }
}

function timeLabel(wall: bigint, step: bigint | undefined): [detail: string, context: string] {
  const text = formatUTC(wall);
  const month = toDate(wall).toUTCString().slice(8, 11);
  if (!step) return [month, text.slice(0, 4)];
  if (step >= DAY) return [`${Number(text.slice(8, 10))} ${month}`, text.slice(0, 4)];
  if (step >= SECOND) return [text.slice(11, step >= MINUTE ? 16 : 19), text.slice(0, 10)];
  const fraction = String(wall - floorTo(wall, SECOND)).padStart(9, "0");
  return [`.${fraction.slice(0, 10 - String(step).length)}`, text.slice(11, 19)];
}

/** Maps the values of a chart onto 0..1, with a margin. */
export class ValueScale {
  /** Halves values whose difference would overflow. */
  private readonly shrink: number;
  private readonly span: number;

  constructor(
    private readonly low: number,
    private readonly high: number,
  ) {
    this.shrink = Number.isFinite(high - low) ? 1 : 0.5;
    this.span = high * this.shrink - low * this.shrink;
  }

  /** The significant digits that tell apart values a 10,000th of the scale apart, and keep every whole unit below 1e15. */
  get digits(): number {
    const places = (value: number) => Math.floor(Math.log10(value)) + 1;
    const whole = places(Math.max(Math.abs(this.low), Math.abs(this.high)));
    return this.span > 0 ? Math.min(17, Math.max(5 + whole - places(this.span), 5, whole <= 15 ? whole : 0)) : 17;
  }

  position(value: number): number {
    // A scale of one value has no unit, but a line that runs on to another must still slope.
    if (this.span === 0) return 0.5 + (value - this.low) / (Math.abs(this.low) || 1);
    return 0.05 + 0.9 * ((value * this.shrink - this.low * this.shrink) / this.span);
  }

  /** About count ticks at round values, or just the extremes where float64 has no round values between them. */
  ticks(count: number): Tick[] {
    const least = this.span / Math.max(2, count) / this.shrink;
    const power = Math.floor(Math.log10(least));
    const digit = [1, 2, 5].find((digit) => Number(`${digit}e${power}`) >= least) ?? 10;
    const step = Number(`${digit}e${power}`);
    const first = Math.floor(this.low / step);
    const round = Array.from({ length: Math.ceil(count) + 3 }, (_, i) => Number(`${(first + i) * digit}e${power}`));
    const shown = Math.abs(first) < 1e14 ? round.filter((v) => this.position(v) >= 0 && this.position(v) <= 1) : [];
    return [...new Set(shown.length > 1 ? shown : [this.low, this.high])].map((value) => ({
      at: this.position(value),
      label: Math.abs(value) >= 1e10 ? value.toExponential() : String(value),
    }));
  }
}
