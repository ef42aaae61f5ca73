// What is asked for after a chart, at its snapshot, and shown together with it.
import { type Answer, fetchHeldSeries, fetchSeries } from "./api";
import { type Band, fetchBand } from "./band";
import { type Edges, fetchEdges } from "./edges";
import { isEpisodes, isOfEpisodes } from "./episodes";
import type { StoredFields } from "./fields";
import { type Hold, stated, timelineHold } from "./holds";
import { fetchLevels, type Levels } from "./levels";
import { learnPaces, type Paces } from "./pace";
import { type Series, selectorOf, splitSelectors } from "./series";
import { fetchTimelines, type Timeline } from "./states";
import { fetchHolding, type HoldsOn } from "./stops";
import { type Doubt, planFor } from "./subject";
import type { Options, View } from "./view";

export interface Surroundings extends Partial<Levels> {
  edges: Edges;
  paces?: Paces;
  /** Set for a formula. */
  holdsOn?: HoldsOn;
  timelines?: Timeline[];
  /** Those of the timelines' fields. */
  timelineHolds?: Hold[];
  band?: Band;
  bandDoubt?: Doubt;
  /** What the chart must do without, and why. */
  lacks: { what: string; error: unknown }[];
}

const NO_PACES = "Lines may break where there is no outage, as the sensors' pace could not be read.";
const NO_LEVELS = "Lines may slope where a value held, as the holds could not be read.";
const NO_SHORT_LEVELS = "Some levels are drawn only at their points.";
const IDLE_HOLD = "It is for formulas and timelines, and for a line that it names, as in setpoint = 1h.";
export const NEEDS_TIME = "This needs time along the bottom. Clear it, or Against.";
const NO_STOPS = "Points are not joined, as the times at which the formula holds could not be read.";

export async function fetchSurroundings(
  answer: Answer,
  text: string,
  options: Options,
  fields: Promise<StoredFields>,
  view: View,
  signal: AbortSignal,
): Promise<Surroundings> {
  const lacks: Surroundings["lacks"] = [];
  const without = (what: string) => (error: unknown) => void lacks.push({ what, error });
  if (answer.bins) {
    if (options.band) without("No band.")(NEEDS_TIME);
    if (options.states) without("No states.")(NEEDS_TIME);
    return { edges: new Map(), lacks };
  }
  const joinNone = (error: unknown): HoldsOn => {
    without(NO_STOPS)(error);
    return () => false;
  };
  const [edges, paces, holdsOn, held, states, fleet] = await Promise.all([
    fetchEdges(answer, signal),
    view.gaps === "auto" ? learnPaces(answer, signal).catch(without(NO_PACES)) : undefined,
    options.formula && answer.lines.length > 0 ? fetchHolding(answer, signal).catch(joinNone) : undefined,
    fetchLevels(answer, text, options, fields, signal).catch(without(NO_LEVELS)),
    timelinesFor(answer, text, options, fields, signal).catch(without("No states.")),
    options.band ? bandFor(answer, options.band, options, fields, signal).catch(without("No band.")) : undefined,
  ]);
  if (held?.isCut) without(NO_SHORT_LEVELS)("There are too many. Choose a shorter range or fewer devices.");
  if (states && splitSelectors(options.states ?? "").some(isOfEpisodes) && !states.timelines.some(isEpisodes)) {
    without("No episodes.")("None is stored up to then, or your token may not read the measurement _alerts.");
  } else if (options.states && states?.timelines.length === 0) {
    without("No states.")(`Nothing that ${options.states} matches has a known state then.`);
  }
  const breaking = view.gaps === "auto" ? [...(held?.lineHolds?.values() ?? [])] : [];
  const holds = [answer.holds, held?.levelHolds, breaking, states?.timelineHolds].flatMap((some) => some ?? []);
  if (options.hold && lacks.length === 0 && answer.lines.length > 0 && !holds.some(({ given }) => given)) {
    without("Hold does nothing here.")(IDLE_HOLD);
  }
  return { edges, paces, holdsOn, ...held, ...states, ...fleet, lacks };
}

async function bandFor(
  answer: Answer,
  fleet: string,
  options: Options,
  fields: Promise<StoredFields>,
  signal: AbortSignal,
) {
  const { asked, snapshot } = answer;
  const { subject, doubt } = await planFor(fleet, options, fields, { ...asked, snapshot }, signal);
  // The band may lack every point, and then only the question helps.
  const isEmpty = doubt?.points && doubt.points.dropped === doubt.points.total;
  return { band: isEmpty ? undefined : await fetchBand(subject.series, answer, signal), bandDoubt: doubt };
}

/** The states that the options name, and those of the panel's selectors that pick only text. */
async function timelinesFor(
  answer: Answer,
  text: string,
  options: Options,
  fields: Promise<StoredFields>,
  signal: AbortSignal,
) {
  const own = options.formula ? [] : splitSelectors(text);
  const hasText = async (one: string) => (await fetchHeldSeries([one], 1, signal, "text")).series.length > 0;
  const hasNumbers = async (one: string) => (await fetchSeries([one], 1, signal)).series.length > 0;
  // The usual selector has plainly given a line, and costs no look-up.
  const drawn = (one: string) => answer.lines.some(({ name }) => own.length === 1 || /^\w+/.exec(one)?.[0] === name);
  const isText = await Promise.all(
    own.map(async (one) => !drawn(one) && (await hasText(one)) && !(await hasNumbers(one))),
  );
  const selectors = [...splitSelectors(options.states ?? ""), ...own.filter((_, i) => isText[i])];
  if (selectors.length === 0) return { timelines: [] };
  const stored = await fields;
  const holdOf = (series: Series) => timelineHold(series, options, stored);
  const timelines = await fetchTimelines(selectors, (series) => stated(holdOf(series)), answer, signal);
  return { timelines, timelineHolds: timelines.filter((one) => !isEpisodes(one)).map(holdOf) };
}

/** Names the text that has no timeline because its selector picks numbers too. */
export async function describeUnshownText(selectors: string[], timelines: Timeline[], signal: AbortSignal) {
  const shown = new Set(timelines.map(selectorOf));
  const lists = await Promise.all(
    selectors.map(async (one) => {
      const { series } = await fetchSeries([one], shown.size + 2, signal, "text");
      const unshown = series.map(selectorOf).filter((key) => !shown.has(key));
      return unshown.length > 0 && (await fetchSeries([one], 1, signal)).series.length > 0 ? unshown : [];
    }),
  );
  const [first, another] = new Set(lists.flat());
  return first ? `The text of ${first}${another ? " and others" : ""} is not shown. See States, under Options.` : "";
}
