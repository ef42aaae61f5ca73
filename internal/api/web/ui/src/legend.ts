// A panel's legend: each series' colour and name, and its figures over all raw points of the range.
import { FIGURES, type Figures } from "./api";
import { formatValue } from "./csv";
import { button, element, wrappable } from "./dom";
import type { Trace } from "./gaps";
import { briefTime, briefValue } from "./hover";
import { naturally, type Series, selectorOf, shortNames } from "./series";
import type { Range } from "./time";

/** Larger legends do not follow the mouse. */
const MOST_POINTED = 24;
const HEADINGS = { name: "Series", last: "Last", min: "Lowest", max: "Highest", mean: "Mean" };
type Column = keyof typeof HEADINGS;

export interface LegendEvents {
  open(series: Series): void;
  highlight(index: number | undefined): void;
}

export class Legend {
  readonly root = element("div", { className: "key", hidden: true });
  /** These are in the order of the panel's lines. */
  names: string[] = [];
  private keys: string[] = [];
  private rows: HTMLElement[] = [];
  private traces: Trace[] = [];
  private readonly list = element("tbody", { className: "legend" });
  private readonly headings = new Map<Column, HTMLElement>();
  private figures = new Map<string, Figures>();
  private order = { by: "name" as Column, sign: 1 };

  constructor(private readonly events: LegendEvents) {
    for (const [column, text] of Object.entries(HEADINGS) as [Column, string][]) {
      this.headings.set(
        column,
        button(text, `Sort by ${text.toLowerCase()}`, () => this.sortBy(column)),
      );
    }
    const cells = [...this.headings.values()].map((heading) => element("th", { scope: "col" }, heading));
    const head = element("thead", { className: "headings" }, element("tr", {}, ...cells));
    this.root.append(element("table", {}, head, this.list));
  }

  /** axes has the place of each series' scale, and only is the selector of one that is singled out. */
  show(all: Series[], traces: Trace[], axes: number[], only: string | undefined): void {
    const keys = all.map(selectorOf);
    if (keys.join() !== this.keys.join()) {
      [this.keys, this.names] = [keys, shortNames(all)];
      this.rows = all.map((series, i) => this.row(series, i));
      this.list.replaceChildren(...this.rows);
    }
    this.traces = traces;
    this.root.hidden = all.length === 0;
    for (const [i, row] of this.rows.entries()) {
      row.style.setProperty("--series", traces[i]!.color!);
      row.classList.toggle("aside", only !== undefined && only !== keys[i]);
      row.querySelector("span")!.dataset.axis = ["", "right axis"][axes[i]!] ?? "own scale";
    }
    this.setFigures(this.figures);
  }

  /** Takes the figures by selector. */
  setFigures(figures: Map<string, Figures>): void {
    this.figures = figures;
    for (const [i, row] of this.rows.entries()) {
      for (const [k, cell] of row.querySelectorAll("data").entries()) {
        const value = figures.get(this.keys[i]!)?.[FIGURES[k]!];
        cell.textContent = value === undefined ? "" : briefValue(value, this.traces[i]!.scale!);
        cell.title = value === undefined ? "" : formatValue(value);
      }
    }
    this.sort();
  }

  /** Shows a point of each trace in place of its figures. Each has its own picks, so each value comes with its time. */
  point(points: (number | undefined)[], range: Range | undefined, zone: string): void {
    const pointing = range && points.length > 0 && points.length <= MOST_POINTED;
    this.root.classList.toggle("pointing", Boolean(pointing));
    for (const [trace, row] of pointing ? this.rows.entries() : []) {
      const [{ t, v, scale }, i] = [this.traces[trace]!, points[trace]];
      row.querySelector("b")!.textContent = i === undefined ? "" : briefValue(v[i]!, scale!);
      row.querySelector("time")!.textContent = i === undefined ? "" : briefTime(t[i]!, range!, zone);
    }
  }

  private row({ name, labels }: Series, index: number): HTMLElement {
    const open = button("", `Open ${selectorOf({ name, labels })}`, () => this.events.open({ name, labels }));
    open.append(element("span", {}, ...wrappable(this.names[index]!)));
    const cells = FIGURES.map(() => element("td", {}, element("data")));
    cells.at(-1)!.append(element("div", { className: "pointed" }, element("b"), element("time")));
    const row = element("tr", {}, element("th", { scope: "row" }, open), ...cells);
    row.onmouseenter = open.onfocus = () => this.events.highlight(index);
    row.onmouseleave = open.onblur = () => this.events.highlight(undefined);
    return row;
  }

  private sortBy(by: Column): void {
    const first = by === "name" || by === "min" ? 1 : -1;
    this.order = { by, sign: by === this.order.by ? -this.order.sign : first };
    this.sort();
    this.root.scrollTop = 0;
  }

  private sort(): void {
    const { by, sign } = this.order;
    const byName = (a: number, b: number) => naturally(this.names[a]!, this.names[b]!);
    const compare = (a: number, b: number) => {
      if (by === "name") return sign * byName(a, b);
      const [x, y] = [a, b].map((i) => this.figures.get(this.keys[i]!)?.[by] ?? sign * Infinity);
      return sign * (x! - y!) || byName(a, b);
    };
    const sorted = [...this.rows.keys()].sort(compare).map((i) => this.rows[i]!);
    if (sorted.some((row, i) => row !== this.list.children[i])) this.list.append(...sorted);
    for (const [column, heading] of this.headings) {
      heading.dataset.order = column !== by ? "" : sign > 0 ? "↑" : "↓";
    }
  }
}
