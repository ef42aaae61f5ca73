// The fleet as a tree of two labels, such as sites and their turbines. A branch is read only when it is unfolded.
import { fetchLabels, fetchValues } from "./api";
import { button, byId, element, singleButton } from "./dom";
import { fillList, showList } from "./lists";
import { Roving } from "./roving";
import { matcher, naturally } from "./series";
import type { Variables } from "./variables";
import { allWith, containing } from "./words";

const KEY = "shardline-tree";
const MAX_VALUES = 10_000;
const ROWS_AT_ONCE = 200;
/** So few branches come unfolded. */
const FEW = 3;
const MAX_GUESSED_LABELS = 20;
const TYPING_PAUSE_MS = 150;
const USUAL = [/^(site|(wind_?)?(farm|park)|plant)(_?(id|name))?$/i, /^(turbine|wtg|device|asset)(_?(id|name))?$/i];

/** The labels of the branches and the leaves. The first is empty in a flat list. */
type Levels = [branch: string, leaf: string];

export class Tree {
  private readonly filter = byId<HTMLInputElement>("tree-filter");
  private readonly list = byId("tree");
  private readonly choices = ["branch", "leaf"].map((id) => byId<HTMLSelectElement>(id));
  private levels?: Levels;
  private running = new AbortController();
  private typing = 0;
  private variables: Variables = new Map();
  private readonly places = new WeakMap<Element, Variables>();

  constructor(private readonly goTo: (place: Variables) => void) {
    new Roving(this.list, ".row", ".open");
    byId("show-series").onclick = () => this.reveal(false);
    byId("show-fleet").onclick = () => this.reveal(true);
    this.filter.oninput = () => {
      clearTimeout(this.typing);
      this.typing = window.setTimeout(() => this.run(), TYPING_PAUSE_MS);
    };
    for (const choice of this.choices) {
      choice.onchange = () => {
        localStorage.setItem(KEY, JSON.stringify(this.choices.map(({ value }) => value)));
        this.refresh();
      };
    }
  }

  /** Marks the row that the variables name. */
  show(variables: Variables): void {
    this.variables = variables;
    for (const row of this.list.querySelectorAll(".row")) this.mark(row);
  }

  private mark(row: Element): void {
    const own = this.places.get(row);
    if (own)
      row.lastElementChild!.ariaPressed = String(
        [...own].every(([label, value]) => this.variables.get(label) === value),
      );
  }

  private placeRow(text: string, own: Variables): HTMLElement {
    const made = row(text, () => this.goTo(own));
    this.places.set(made, own);
    this.mark(made);
    return made;
  }

  refresh(): void {
    this.running.abort();
    this.levels = undefined;
    this.list.replaceChildren();
    if (!byId("fleet").hidden) this.run();
  }

  private reveal(shown: boolean): void {
    showList(shown ? "fleet" : "series");
    if (!this.levels) this.refresh();
  }

  private async run(): Promise<void> {
    this.running.abort();
    this.running = new AbortController();
    const { signal } = this.running;
    await fillList(this.list, () => this.top(signal), signal);
  }

  private async chooseLevels(signal: AbortSignal): Promise<Levels | undefined> {
    const labels = await fetchLabels([], signal);
    if (labels.length === 0) return undefined;
    const kept: Levels | null = JSON.parse(localStorage.getItem(KEY) ?? "null");
    const levels = kept?.every((label) => !label || labels.includes(label)) ? kept : await guessLevels(labels, signal);
    for (const [i, choice] of this.choices.entries()) {
      const offered = i === 0 ? ["", ...labels] : labels;
      choice.replaceChildren(...offered.map((value) => element("option", { value }, value || "No groups")));
      choice.value = levels[i]!;
    }
    return levels[0] === levels[1] ? ["", levels[1]] : levels;
  }

  private async top(signal: AbortSignal): Promise<HTMLElement[]> {
    this.levels ??= await this.chooseLevels(signal);
    const { levels } = this;
    if (!levels) return [element("p", {}, "No series has labels.")];
    const [branch, leaf] = levels;
    if (!branch) return this.leaves(levels, "", signal);
    const [{ values, truncated }, loose] = await Promise.all([
      fetchValues(branch, this.matches(levels, []), MAX_VALUES, signal),
      fetchValues(leaf, this.matches(levels, [matcher(branch, "=", "")]), 1, signal),
    ]);
    const all = [...values.sort(naturally), ...loose.values.map(() => "")];
    return paged(all, truncated, (value) => this.branch(levels, value, all.length <= FEW, signal));
  }

  /** The selectors of what passes some matchers, and has the filter's text at either level. */
  private matches(levels: Levels, matchers: string[]): string[] {
    const text = this.filter.value.trim();
    if (!text) return [allWith(matchers)];
    return levels.filter(Boolean).map((label) => allWith([...matchers, containing(label, text)]));
  }

  private branch(levels: Levels, value: string, unfolded: boolean, signal: AbortSignal): HTMLElement {
    const name = value || `No ${levels[0]}`;
    const list = element("div", { className: "unfolded" });
    const unfold = async (open: boolean) => {
      list.hidden = !open;
      toggle.ariaExpanded = String(open);
      list.replaceChildren();
      if (open) await fillList(list, () => this.leaves(levels, value, signal), signal);
    };
    const flip = () => unfold(Boolean(list.hidden));
    const toggle = button("›", `Unfold ${name}`, flip);
    toggle.ariaLabel = toggle.title;
    const head = value ? this.placeRow(name, place(levels, value, "")) : row(name, flip);
    head.prepend(toggle);
    head.onkeydown = ({ key }) => {
      if (key === (list.hidden ? "ArrowRight" : "ArrowLeft")) flip();
    };
    unfold(unfolded);
    return element("div", {}, head, list);
  }

  private async leaves(levels: Levels, within: string, signal: AbortSignal): Promise<HTMLElement[]> {
    const [branch, leaf] = levels;
    const selectors = this.matches(levels, branch ? [matcher(branch, "=", within)] : []);
    const { values, truncated } = await fetchValues(leaf, selectors, MAX_VALUES, signal);
    return paged(values.sort(naturally), truncated, (value) => this.placeRow(value, place(levels, within, value)));
  }
}

/** Labels with the usual names, or else those with the most values. */
async function guessLevels(labels: string[], signal: AbortSignal): Promise<Levels> {
  const [site, turbine] = USUAL.map((usual) => labels.find((label) => usual.test(label)));
  if (site && turbine) return [site, turbine];
  const counted = labels
    .filter((label) => !label.startsWith("_") && label !== site && label !== turbine)
    .slice(0, MAX_GUESSED_LABELS)
    .map(async (label) => ({ label, count: (await fetchValues(label, [], MAX_VALUES, signal)).values.length }));
  const others = (await Promise.all(counted)).sort((a, b) => b.count - a.count).map(({ label }) => label);
  const leaf = turbine ?? others.shift() ?? site ?? labels[0]!;
  return [site ?? others[0] ?? "", leaf];
}

function place(levels: Levels, ...values: Levels): Variables {
  return new Map(levels.flatMap((label, i) => (label ? [[label, values[i]!]] : [])));
}

function row(text: string, onclick: () => void): HTMLElement {
  const open = singleButton(text, `Show ${text}`, onclick);
  open.className = "open";
  return element("div", { className: "row" }, open);
}

/** The first rows, and one that brings the next. */
function paged(values: string[], truncated: boolean, rowOf: (value: string) => HTMLElement): HTMLElement[] {
  if (values.length === 0) return [element("p", {}, "Nothing found.")];
  const [rows, rest] = [values.slice(0, ROWS_AT_ONCE).map(rowOf), values.slice(ROWS_AT_ONCE)];
  if (rest.length === 0) return truncated ? [...rows, element("p", {}, "There are more. Search for them.")] : rows;
  const more = row(`${rest.length.toLocaleString("en")}${truncated ? "+" : ""} more`, () => {
    const next = paged(rest, truncated, rowOf);
    more.replaceWith(...next);
    next[0]!.querySelector<HTMLElement>(".open")!.focus();
  });
  return [...rows, more];
}
