// What a panel's selectors and options stand for in a request, and whether a hold that nobody has given matters there.
import { fetchHeldSeries, fetchTable, type Question, refusedAs, wholeOf } from "./api";
import { binsFor } from "./curve";
import { distinctDevices } from "./devices";
import { namesEpisodes } from "./episodes";
import type { StoredFields } from "./fields";
import { bindingsOf, checkItems, itemsFor } from "./formulas";
import { givenHolds, type Hold, inDoubt, inputHolds, requested } from "./holds";
import { splitSelectors } from "./series";
import type { Options } from "./view";

type Moment = Pick<Question, "start" | "end" | "snapshot">;
type Subject = Pick<Question, "series" | "bins" | "hold">;

/** What is left out because some numbers count only at their own time. */
export interface Doubt {
  /** total is the points that there would be if those held without limit. It is unset if only levels are cut short. */
  points?: { dropped: number; total: number };
  /** Each of these leaves some out. */
  holds: Hold[];
}

export interface Plan {
  subject: Subject;
  holds: Hold[];
  doubt?: Doubt;
  /** The moment that was asked about, which is fixed if points had to be counted. */
  moment: Moment;
}

/** It throws at a mistake in the options. */
export async function planFor(
  text: string,
  options: Options,
  fields: Promise<StoredFields>,
  moment: Moment,
  signal: AbortSignal,
): Promise<Plan> {
  if (!options.formula && !options.against) {
    givenHolds(options);
    return { subject: { series: itemsFor(splitSelectors(text), options) }, holds: [], moment };
  }
  try {
    const bins = binsFor(options);
    const [selectors, bound, stored] = await Promise.all([
      options.formula ? distinctDevices(text, signal) : splitSelectors(text),
      boundFields(options, signal),
      fields,
    ]);
    const holds = inputHolds(options, bound, stored);
    const subjectWith = (instants: Hold[]): Subject => {
      const limits = requested(holds, instants);
      return { series: itemsFor(selectors, options, limits), bins, hold: bins && limits[bins.of] };
    };
    // A formula of one field has just that field's times.
    const doubted = () => (bins || holds.length > 1 ? inDoubt(holds) : []);
    let weighed = await weigh(doubted(), subjectWith, moment, signal);
    const episodes = await episodesAmong(weighed.doubt?.holds ?? [], selectors, options, signal);
    for (const hold of episodes) hold.stored = "forever";
    if (episodes.length > 0) weighed = await weigh(doubted(), subjectWith, weighed.moment, signal);
    return { subject: subjectWith(doubted()), holds, ...weighed };
  } catch (error) {
    // The refusal should be of what the user wrote.
    if (refusedAs(error, "bad_request")) await checkItems(text, options, signal);
    throw error;
  }
}

/** The field of each name of With. */
async function boundFields(options: Options, signal: AbortSignal): Promise<Map<string, string>> {
  const pairs = [...bindingsOf(options)].map(async ([name, selector]): Promise<[string, string]> => {
    const written = /^[\w:]+/.exec(selector)?.[0];
    if (written) return [name, written];
    const [one] = (await fetchHeldSeries([selector], 1, signal)).series;
    return [name, one?.name ?? name];
  });
  return new Map(await Promise.all(pairs));
}

/** The inputs that are an alert's episodes, which last until the next. */
async function episodesAmong(holds: Hold[], devices: string[], options: Options, signal: AbortSignal) {
  const found = holds.map(({ name, field }) => {
    const bound = bindingsOf(options).get(name);
    return namesEpisodes(field, bound ? [bound] : devices, signal);
  });
  return (await Promise.all(found)).flatMap((is, i) => (is ? [holds[i]!] : []));
}

/** A longer hold only adds points. So if the shortest and the longest give equally many, every hold gives the same. */
async function weigh(
  doubted: Hold[],
  subjectWith: (instants: Hold[]) => Subject,
  when: Moment,
  signal: AbortSignal,
): Promise<Pick<Plan, "moment" | "doubt">> {
  if (doubted.length === 0) return { moment: when };
  const { count: total, moment } = await countPoints(subjectWith([]), when, signal);
  const droppedBy = async (some: Hold[]) => total - (await countPoints(subjectWith(some), moment, signal)).count;
  const dropped = total > 0 ? await droppedBy(doubted) : 0;
  if (dropped === 0) return { moment };
  const each = doubted.length > 1 ? await Promise.all(doubted.map((hold) => droppedBy([hold]))) : [dropped];
  return { moment, doubt: { points: { dropped, total }, holds: doubted.filter((_, i) => each[i]! > 0) } };
}

async function countPoints({ series, bins, hold }: Subject, when: Moment, signal: AbortSignal) {
  const request = { series, ...when, bins: bins && wholeOf(bins), hold, by: [], type: "number", functions: ["count"] };
  const { rows, snapshot, range } = await fetchTable<{ count: number[] }>("aggregate", request, signal);
  const count = rows.flatMap((row) => row.count).reduce((a, b) => a + b, 0);
  return { count, moment: { ...range, snapshot } };
}
