// A fleet's band: how the means of its series are spread in each window of time.
import { type Answer, fetchTable, type Question, refusedAs } from "./api";
import type { Trace } from "./gaps";
import type { Series } from "./series";
import { roundStep, timePosition, type ValueScale } from "./ticks";
import { clamp, floorTo, type Range } from "./time";

const MOST_WINDOWS = 200;
const FEW_WINDOWS = 20n;
const RANKS = ["p10", "p25", "median", "p75", "p90"] as const;
const GREY = "#8490a5";

type Rank = (typeof RANKS)[number];
type Spread = Range & Record<Rank, number>;

export interface Band extends Series {
  every: bigint;
  /** In time order. Those with no points are left out. */
  windows: Spread[];
  scale?: ValueScale;
}

/** Windows shorter than the sensors' period would each have only some of the fleet. Its median series tells that period. */
async function windowFor(series: Question["series"], { asked, snapshot }: Answer, signal: AbortSignal) {
  const request = { series, ...asked, snapshot, by: [], each: "count", functions: ["median"] };
  const { rows } = await fetchTable<{ median: number[] }>("aggregate", request, signal);
  const intervals = Math.ceil(rows[0]?.median[0] ?? 0) - 1;
  return roundStep((asked.end - asked.start) / BigInt(Math.max(1, Math.min(MOST_WINDOWS - 1, intervals))));
}

/** A fleet that is over the budget gets fewer windows. */
export async function fetchBand(series: Question["series"], answer: Answer, signal: AbortSignal): Promise<Band> {
  for (let every = await windowFor(series, answer, signal); ; every = roundStep(3n * every)) {
    try {
      return await fetchSpreads(series, answer, every, signal);
    } catch (error) {
      const windows = (answer.asked.end - answer.asked.start) / every;
      if (!refusedAs(error, "over_budget") || windows < FEW_WINDOWS) throw error;
    }
  }
}

async function fetchSpreads(series: Question["series"], answer: Answer, every: bigint, signal: AbortSignal) {
  const { asked, snapshot } = answer;
  const request = { series, ...asked, snapshot, every: `${every}ns`, by: [], each: "mean", functions: RANKS };
  const { rows } = await fetchTable<{ t: bigint[] } & Record<Rank, number[]>>("aggregate", request, signal);
  if (rows.length === 0) throw new Error("Its selector matches no points in this range.");
  if (rows.length > 1) throw new Error("Its selector must pick series of one name.");
  const row = rows[0]!;
  const windows = row.t.map(
    (start, i): Spread => ({
      start,
      end: clamp(floorTo(start, every) + every, asked),
      ...(Object.fromEntries(RANKS.map((rank) => [rank, row[rank][i]])) as Record<Rank, number>),
    }),
  );
  return { name: row.name, labels: row.labels, every, windows };
}

/** Stands for the band where scales are chosen. */
export function outlineOf({ windows }: Band): Trace {
  const v = Float64Array.from(windows.flatMap(({ p10, p90 }) => [p10, p90]));
  return { t: new BigInt64Array(v.length), v, breaks: new Set() };
}

export function paintBand(canvas: HTMLCanvasElement, { windows, scale }: Band, range: Range): void {
  const runs: Spread[][] = [];
  for (const [i, window] of windows.entries()) {
    if (windows[i - 1]?.end !== window.start) runs.push([]);
    runs.at(-1)!.push(window);
  }
  // Through the middle of each window, and level to the ends of the run.
  const along = (run: Spread[], rank: Rank) =>
    [
      { t: run[0]!.start, v: run[0]![rank] },
      ...run.map((window) => ({ t: (window.start + window.end) / 2n, v: window[rank] })),
      { t: run.at(-1)!.end, v: run.at(-1)![rank] },
    ].map(({ t, v }) => [timePosition(t, range) * canvas.width, (1 - scale!.position(v)) * canvas.height] as const);
  const pathOf = (corners: ReturnType<typeof along>) => {
    const path = new Path2D();
    for (const corner of corners) path.lineTo(...corner);
    return path;
  };
  const context = canvas.getContext("2d")!;
  context.save();
  Object.assign(context, { fillStyle: `${GREY}30`, strokeStyle: GREY, lineWidth: 1.25 * devicePixelRatio });
  context.setLineDash([4 * devicePixelRatio, 3 * devicePixelRatio]);
  for (const run of runs) {
    context.fill(pathOf([...along(run, "p10"), ...along(run, "p90").reverse()]));
    context.fill(pathOf([...along(run, "p25"), ...along(run, "p75").reverse()]));
    context.stroke(pathOf(along(run, "median")));
  }
  context.restore();
}
