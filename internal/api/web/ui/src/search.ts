// The side bar: the names that match the search, each of which unfolds into its series.
import { fetchLabels, fetchSeries, fetchValues, mayPass, RETRY_SECONDS } from "./api";
import { button, byId, element, singleButton, wrappable } from "./dom";
import { plainly } from "./explain";
import { Roving } from "./roving";
import { naturally, type Series, selectorOf, shortNames, splitSelectors } from "./series";
import { NAME, type Probe, type Reading, ranked, readingsOf, scopeOf, selectorFor, typedNames } from "./words";

const MAX_ROWS = 300;
const MAX_RANKED = 10_000;
/** Series are counted up to this many. */
const MAX_COUNTED = 1000;
const TYPING_PAUSE_MS = 150;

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
  }

  /** Lists the matches, and reports whether it was left to finish. */
  async run(): Promise<boolean> {
    this.running.abort();
    this.running = new AbortController();
    const { signal } = this.running;
    this.viewport.disconnect();
    const rows = await this.rows(signal).catch((error) => {
      if (mayPass(error)) setTimeout(() => signal.aborted || this.run(), RETRY_SECONDS * 1000);
      return [note(plainly(error))];
    });
    if (!signal.aborted) this.results.replaceChildren(...rows);
    return !signal.aborted;
  }

  private holdsSelector(): boolean {
    return this.input.value.includes("{");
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
    const rows = names.slice(0, MAX_ROWS).map((name) => this.nameRow(name, selectors.get(name)!));
    return withEnding(rows, names.length > MAX_ROWS);
  }

  private nameRow(name: string, selectors: string[]): HTMLElement {
    const list = element("div", { className: "unfolded", hidden: true });
    const unfold = button("›", `List the series of ${name}`, async () => {
      list.hidden = !list.hidden;
      unfold.ariaExpanded = String(!list.hidden);
      if (!list.hidden)
        list.replaceChildren(...(await rowsOrError(() => this.seriesRows(selectors, this.running.signal))));
    });
    unfold.ariaExpanded = "false";
    const row = this.row(name, selectors.join("; "));
    const count = element("small", { className: "count", title: "Series" });
    row.prepend(unfold);
    row.lastElementChild!.before(count);
    this.uncounted.set(count, selectors);
    this.viewport.observe(count);
    return element("div", {}, row, list);
  }

  private async count(place: Element): Promise<void> {
    this.viewport.unobserve(place);
    const found = await listSeries(this.uncounted.get(place)!, MAX_COUNTED, this.running.signal).catch(() => undefined);
    if (found) place.textContent = `${found.series.length.toLocaleString("en")}${found.truncated ? "+" : ""}`;
  }

  private async seriesRows(selectors: string[], signal: AbortSignal): Promise<HTMLElement[]> {
    const { series, truncated } = await listSeries(selectors, MAX_ROWS, signal);
    const names = shortNames(series);
    return withEnding(
      [...series.keys()].sort((a, b) => naturally(names[a]!, names[b]!)).map((i) => this.row(names[i]!, series[i]!)),
      truncated,
    );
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

function rowsOrError(rows: () => Promise<HTMLElement[]>): Promise<HTMLElement[]> {
  return rows().catch((error) => [note(plainly(error))]);
}
