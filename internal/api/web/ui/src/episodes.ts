// The series in which alerts record their episodes. Each value there lasts until the next, so none takes a hold.
import { fetchHeldSeries } from "./api";
import { exactMatchers } from "./discover";
import { labelMatchers, matcher, type Series, selector, selectorOf } from "./series";
import { matchersOnLabels, namedValue } from "./variables";
import { allWith, NAME } from "./words";

const [MEASUREMENT, SOURCE, ALERTS] = ["_measurement", "_source_measurement", "_alerts"];

export const isEpisodes = ({ labels }: Series) => labels.get(MEASUREMENT) === ALERTS;

/** The labels of a series' device. For episodes, that is the one which they are about. */
export function deviceOf(series: Series): Series["labels"] {
  if (!isEpisodes(series)) return series.labels;
  const others = [...series.labels].filter(([label]) => label !== MEASUREMENT && label !== SOURCE);
  const source = series.labels.get(SOURCE);
  return new Map(source ? [[MEASUREMENT, source], ...others] : others);
}

/** Whether a selector spells out their measurement. */
export const isOfEpisodes = (text: string) => namedValue(text, MEASUREMENT) === ALERTS;

/** A selector of one rule's episodes on one device alone. It also rules out like devices that have none yet. */
export async function exactEpisodes(rule: string, device: Series, signal: AbortSignal): Promise<string> {
  const episodes = { name: rule, labels: new Map(device.labels).set(MEASUREMENT, ALERTS) };
  const source = device.labels.get(MEASUREMENT);
  if (source) episodes.labels.set(SOURCE, source);
  const matchers = await exactMatchers(episodes, [selectorOf(episodes), allWith(labelMatchers(device))], signal);
  return selector(rule, source ? matchers : [...new Set([...matchers, matcher(SOURCE, "=", "")])]);
}

/** Whether a name stands for episodes on the devices of some selectors. */
export async function namesEpisodes(name: string, devices: string[], signal: AbortSignal): Promise<boolean> {
  const selectors = devices.map((one) => allWith([matcher(NAME, "=", name), ...matchersOnLabels(one)]));
  return (await fetchHeldSeries(selectors, 1, signal)).series.some(isEpisodes);
}
