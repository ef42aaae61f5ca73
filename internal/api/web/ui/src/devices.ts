// The devices of a formula. Several of a panel's selectors may pick the same one, which must get only one line.
import { fetchHeldSeries } from "./api";
import { isEpisodes } from "./episodes";
import { orAll } from "./formulas";
import { labelMatchers, matcher, type Series, splitSelectors } from "./series";
import { allWith, NAME } from "./words";

const MOST_SERIES = 10_000;

export interface Devices {
  /** A series of each, by deviceKey. */
  all: Map<string, Series>;
  truncated: boolean;
}

export const deviceKey = (series: Series) => labelMatchers(series).join();

/** Selectors that pick the same devices as a panel's, and each only once. */
export async function distinctDevices(text: string, signal: AbortSignal): Promise<string[]> {
  const selectors = [...new Set(splitSelectors(text))].map(orAll);
  if (selectors.length < 2) return selectors;
  const listings = selectors.map(async (selector) => {
    const { series } = await fetchHeldSeries([selector], MOST_SERIES, signal);
    return { selector, devices: new Map(series.map((one) => [deviceKey(one), one])) };
  });
  const picks = (await Promise.all(listings)).sort((a, b) => b.devices.size - a.devices.size);
  const seen = new Set<string>();
  return picks.flatMap(({ selector, devices }) => {
    const fresh = [...devices].filter(([key]) => !seen.has(key));
    for (const [key] of fresh) seen.add(key);
    if (fresh.length === devices.size) return [selector];
    const labels = [...new Set([...devices.values()].flatMap((one) => [...one.labels.keys()]))];
    return fresh.map(([, one]) =>
      allWith([matcher(NAME, "=", one.name), ...labels.map((key) => matcher(key, "=", one.labels.get(key) ?? ""))]),
    );
  });
}

/** The devices that a panel's selectors pick. Episodes count only where they are all that it picks. */
export async function fetchDevices(text: string, signal: AbortSignal): Promise<Devices> {
  const { series, truncated } = await fetchHeldSeries(splitSelectors(text).map(orAll), MOST_SERIES, signal);
  const picked = series.every(isEpisodes) ? series : series.filter((one) => !isEpisodes(one));
  return { all: new Map(picked.map((one) => [deviceKey(one), one])), truncated };
}
