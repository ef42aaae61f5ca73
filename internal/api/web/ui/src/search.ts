// The side bar: the names that match the search, each of which unfolds into its series.
import { fetchLabels, fetchSeries, fetchValues } from "./api";
import { button, byId, element, setChildren, singleButton, wrappable } from "./dom";
import { fillList } from "./lists";
import { Roving } from "./roving";
import { naturally, type Series, selectorOf, shortNames, splitSelectors } from "./series";
import {
  isSelector,
  NAME,
  type Probe,
  type Reading,
  ranked,
  readingsOf,
  scopeOf,
  selectorFor,
  typedNames,
} from "./words";

const MAX_ROWS = 300;
const MAX_RANKED = 10_000;
/** Series are counted up to this many. */
const MAX_COUNTED = 1000;
const TYPING_PAUSE_MS = 150;
const UPDATE_MS = 30_000;

export interface SearchActions {
  /** Each takes selectors, or one series. */
  open(what: string | Series): void;
  addToLast(what: string | Series): void;
}

export class Search {
  private readonly input = byId<HTMLInputElement>("search");
  private readonly results = byId("results");
  private running = new AbortController();
  private typing = 0;
  /** Whether this search has succeeded. One that was refused is not asked again. */
  private listed = false;
  /** The rows of this search. An update keeps them, with the focus and what is unfolded. */
  private readonly made = new Map<string, HTMLElement>();
  /** For each name's row, what brings its count and its unfolded series up to date. */
  private readonly updates = new WeakMap<Element, () => void>();
  /** A count takes a request, so a row gets one only when it comes into view. */
  private readonly uncounted = new WeakMap<Element, string[]>();
  private readonly viewport = new IntersectionObserver((entries) => {
    for (const { target, isIntersecting } of entries) if (isIntersecting) this.count(target);
  });

  constructor(private readonly actions: SearchActions) {
    new Roving(this.results, ".row", ".open");
    this.input.oninput = () => {
      this.running.abort();
      clearTimeout(this.typing);
      this.typing = window.setTimeout(() => this.run(), TYPING_PAUSE_MS);
    };
    byId("find").onsubmit = async (event) => {
      event.preventDefault();
      clearTimeout(this.typing);
      if (this.holdsSelector()) return actions.open(this.input.value.trim());
      if (await this.run()) this.results.querySelector<HTMLElement>(".open")?.click();
    };
    addEventListener("focus", () => this.update());
    setInterval(() => this.update(), UPDATE_MS);
  }

  /** Lists the matches, and reports whether it was left to finish. */
  async run(): Promise<boolean> {
    this.running.abort();
    this.running = new AbortController();
    const { signal } = this.running;
    this.viewport.disconnect();
    this.made.clear();
    this.listed = false;
    const read = async () => {
      const rows = await this.rows(signal);
      if (!signal.aborted) this.listed = true;
      return rows;
    };
    await fillList(this.results, read, signal);
    return !signal.aborted;
  }

  /** Finds the series that have been written since. If that fails, the list stays as it is. */
  private async update(): Promise<void> {
    const { signal } = this.running;
    if (!this.listed || document.hidden || !this.results.checkVisibility()) return;
    const rows = await this.rows(signal).catch(() => undefined);
    if (!rows || signal.aborted) return;
    setChildren(this.results, rows);
    for (const row of rows) this.updates.get(row)?.();
  }

  private kept(key: unknown[], make: () => HTMLElement): HTMLElement {
    const text = JSON.stringify(key);
    if (!this.made.has(text)) this.made.set(text, make());
    return this.made.get(text)!;
  }

  private holdsSelector(): boolean {
    return isSelector(this.input.value);
  }

  private async rows(signal: AbortSignal): Promise<HTMLElement[]> {
    const text = this.input.value.trim();
    if (this.holdsSelector()) {
      return [note("Press Enter to chart them all."), ...(await this.seriesRows(splitSelectors(text), signal))];
    }
    const probe: Probe = async (label, selector) => (await fetchValues(label, [selector], 2, signal, "all")).values;
    // Each search asks anew, so that it finds what was written a moment ago.
    const readings = await readingsOf(text, text ? await fetchLabels([], signal, "all") : [], probe);
    const found = await Promise.all(readings.map((reading) => namesOf(reading, text, signal)));
    const selectors = new Map<string, string[]>();
    for (const [i, reading] of readings.entries()) {
      for (const name of found[i]!) selectors.set(name, [...(selectors.get(name) ?? []), selectorFor(name, reading)]);
    }
    const names = ranked(selectors.keys(), text);
    const rows = names
      .slice(0, MAX_ROWS)
      .map((name) => this.kept([name, selectors.get(name)], () => this.nameRow(name, selectors.get(name)!)));
    return withEnding(rows, names.length > MAX_ROWS);
  }

  private nameRow(name: string, selectors: string[]): HTMLElement {
    const list = element("div", { className: "unfolded", hidden: true });
    const fill = () => {
      const { signal } = this.running;
      if (!list.hidden) fillList(list, () => this.seriesRows(selectors, signal), signal);
    };
    const unfold = button("›", `List the series of ${name}`, () => {
      list.hidden = !list.hidden;
      unfold.ariaExpanded = String(!list.hidden);
      fill();
    });
    unfold.ariaExpanded = "false";
    const row = this.row(name, selectors.join("; "));
    const count = element("small", { className: "count", title: "Series" });
    row.prepend(unfold);
    row.lastElementChild!.before(count);
    this.uncounted.set(count, selectors);
    this.viewport.observe(count);
    const whole = element("div", {}, row, list);
    this.updates.set(whole, () => {
      this.viewport.observe(count);
      fill();
    });
    return whole;
  }

  private async count(place: Element): Promise<void> {
    this.viewport.unobserve(place);
    const found = await listSeries(this.uncounted.get(place)!, MAX_COUNTED, this.running.signal).catch(() => undefined);
    if (found) place.textContent = `${found.series.length.toLocaleString("en")}${found.truncated ? "+" : ""}`;
  }

  private async seriesRows(selectors: string[], signal: AbortSignal): Promise<HTMLElement[]> {
    const { series, truncated } = await listSeries(selectors, MAX_ROWS, signal);
    const names = shortNames(series);
    const order = [...series.keys()].sort((a, b) => naturally(names[a]!, names[b]!));
    const rowOf = (i: number) => this.kept([names[i], selectorOf(series[i]!)], () => this.row(names[i]!, series[i]!));
    return withEnding(order.map(rowOf), truncated);
  }

  private row(text: string, what: string | Series): HTMLElement {
    const title = `Open ${typeof what === "string" ? what : selectorOf(what)}`;
    const open = singleButton("", title, () => this.actions.open(what));
    open.append(...wrappable(text));
    const add = singleButton("+", "Add to the last panel", () => this.actions.addToLast(what));
    open.className = "open";
    add.className = "add";
    return element("div", { className: "row" }, open, add);
  }
}

/** The first names that a reading picks. Those that were typed in full are among them, however many there are. */
async function namesOf(reading: Reading, text: string, signal: AbortSignal): Promise<Set<string>> {
  const list = (...more: string[]) => fetchValues(NAME, [scopeOf(reading, ...more)], MAX_RANKED, signal, "all");
  const { values, truncated } = await list();
  return new Set([...values, ...(truncated && text ? (await list(typedNames(text))).values : [])]);
}

/** The series of numbers that match, or if there is none, those of text. */
async function listSeries(selectors: string[], limit: number, signal: AbortSignal) {
  const numbers = await fetchSeries(selectors, limit, signal);
  return numbers.series.length > 0 ? numbers : fetchSeries(selectors, limit, signal, "text");
}

function note(text: string): HTMLElement {
  return element("p", {}, text);
}

function withEnding(rows: HTMLElement[], truncated: boolean): HTMLElement[] {
  if (rows.length === 0) return [note("No series found.")];
  return truncated ? [...rows, note("There are more. Narrow the search.")] : rows;
}
