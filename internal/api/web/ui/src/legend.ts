// A panel's legend: each series' colour and name, and its figures over all raw points of the range.
import { FIGURES, type Figures } from "./api";
import { formatValue } from "./csv";
import { button, element, singleButton, wrappable } from "./dom";
import type { Trace } from "./gaps";
import { briefValue } from "./hover";
import { Roving } from "./roving";
import { naturally, type Series, selectorOf, shortNames } from "./series";
import { withUnit } from "./units";

/** Larger legends do not follow the mouse. */
const MOST_POINTED = 24;
const HEADINGS = { name: "Series", last: "Last", min: "Lowest", max: "Highest", mean: "Mean" };
type Column = keyof typeof HEADINGS;

/** The figures lose digits, in these steps, until they fit the panel. */
const DIGITS = [Infinity, 7, 5, 4, 3, 2];

/** Two lines. */
const MOST_NAME_PIXELS = 40;

export interface LegendEvents {
  open(series: Series): void;
  highlight(index: number | undefined): void;
  /** Takes a column's name, after "-" if it descends. */
  sort(order: string): void;
}

export class Legend {
  readonly root = element("div", { className: "key", hidden: true });
  /** These are in the order of the panel's lines. */
  names: string[] = [];
  private keys: string[] = [];
  private units: string[] = [];
  /** A series keeps its row, and so the focus, while others come and go. */
  private rows: HTMLElement[] = [];
  private traces: Trace[] = [];
  private readonly list = element("tbody", { className: "legend" });
  private readonly headings = new Map<Column, HTMLElement>();
  private readonly resizing = new ResizeObserver(() => requestAnimationFrame(() => this.fill()));
  private figures = new Map<string, Figures>();
  private order = { by: "name" as Column, sign: 1 };
  /** The series that is singled out, and whether its row is still to be brought into view. */
  private only?: string;
  private reveal = false;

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
    new Roving(this.root, "tr");
    this.resizing.observe(this.root);
  }

  destroy(): void {
    this.resizing.disconnect();
  }

  /** The line whose row has the keyboard's focus or is under the mouse. */
  get pointedAt(): number | undefined {
    const index = this.rows.findIndex((row) => row.matches(":hover, :has(:focus-visible)"));
    return index < 0 ? undefined : index;
  }

  setOrder(order = ""): void {
    const by = [...this.headings.keys()].find((column) => column === order.replace(/^-/, ""));
    this.order = { by: by ?? "name", sign: by && order.startsWith("-") ? -1 : 1 };
    this.sort();
  }

  /** axes has the place of each series' scale, only is the selector of one that is singled out, and units follow the names. */
  show(all: Series[], traces: Trace[], axes: number[], only: string | undefined, units: string[]): void {
    const keys = all.map(selectorOf);
    if (keys.join() !== this.keys.join() || units.join() !== this.units.join()) {
      const old = new Map(this.keys.map((key, i) => [key, this.rows[i]!]));
      [this.keys, this.names, this.units] = [keys, shortNames(all), units];
      this.rows = all.map((series, i) => old.get(keys[i]!) ?? this.row(series));
      for (const [i, row] of this.rows.entries())
        row.querySelector("span")!.replaceChildren(...wrappable(withUnit(this.names[i]!, units[i])));
    }
    this.reveal ||= only !== this.only;
    [this.traces, this.only] = [traces, only];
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
    this.sort();
    this.fill();
    const row = this.reveal ? this.rows[this.keys.indexOf(this.only!)] : undefined;
    if (row) this.root.scrollTop = row.getBoundingClientRect().top - this.list.getBoundingClientRect().top;
    // The first figures may sort it elsewhere.
    if (figures.size > 0) this.reveal = false;
  }

  /** Shows a point of each trace in place of its figures. Each has its own picks, so each value comes with its time. */
  point(points: (number | undefined)[], wordsFor: (t: bigint) => string): void {
    const pointing = points.length > 0 && points.length <= MOST_POINTED;
    this.root.classList.toggle("pointing", pointing);
    for (const [trace, row] of pointing ? this.rows.entries() : []) {
      const [{ t, v, scale }, i] = [this.traces[trace]!, points[trace]];
      row.querySelector("b")!.textContent = i === undefined ? "" : briefValue(v[i]!, scale);
      row.querySelector("time")!.textContent = i === undefined ? "" : wordsFor(t[i]!);
    }
  }

  private fill(): void {
    const { scrollTop } = this.root;
    this.root.classList.remove("stacked");
    this.fitFigures();
    // A name that has little width beside its figures gets a line of its own.
    const isCramped = (row: HTMLElement) => row.querySelector("span")!.offsetHeight > MOST_NAME_PIXELS;
    if (!this.rows.some(isCramped)) return;
    this.root.classList.add("stacked");
    this.fitFigures();
    this.root.scrollTop = scrollTop;
  }

  private fitFigures(): void {
    for (const digits of DIGITS) {
      for (const [i, row] of this.rows.entries()) {
        for (const [k, cell] of row.querySelectorAll("data").entries()) {
          const value = this.figures.get(this.keys[i]!)?.[FIGURES[k]!];
          cell.textContent = value === undefined ? "" : briefValue(value, this.traces[i]!.scale, digits);
          cell.title = value === undefined ? "" : formatValue(value);
        }
      }
      if (this.root.scrollWidth <= this.root.clientWidth) return;
    }
  }

  private row({ name, labels }: Series): HTMLElement {
    const open = singleButton("", `Open ${selectorOf({ name, labels })}`, () => this.events.open({ name, labels }));
    open.append(element("span"));
    const cells = FIGURES.map(() => element("td", {}, element("data")));
    cells.at(-1)!.append(element("div", { className: "pointed" }, element("b"), element("time")));
    const row = element("tr", {}, element("th", { scope: "row" }, open), ...cells);
    row.onmouseenter = open.onfocus = () => this.events.highlight(this.rows.indexOf(row));
    row.onmouseleave = open.onblur = () => this.events.highlight(undefined);
    return row;
  }

  private sortBy(by: Column): void {
    const first = by === "name" || by === "min" ? 1 : -1;
    const sign = by === this.order.by ? -this.order.sign : first;
    this.events.sort(sign < 0 ? `-${by}` : by);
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
    this.arrange([...this.rows.keys()].sort(compare).map((i) => this.rows[i]!));
    for (const [column, heading] of this.headings) {
      heading.dataset.order = column !== by ? "" : sign > 0 ? "↑" : "↓";
    }
  }

  /** Moves the other rows around the one that has the focus, which would lose it if it moved. */
  private arrange(rows: HTMLElement[]): void {
    const { list, root } = this;
    if (rows.length === list.children.length && rows.every((row, i) => row === list.children[i])) return;
    const { scrollTop } = root;
    const focused = rows.findIndex((row) => row.contains(document.activeElement));
    for (const row of [...list.children]) if (row !== rows[focused]) row.remove();
    list.prepend(...rows.slice(0, Math.max(0, focused)));
    list.append(...rows.slice(focused + 1));
    root.scrollTop = scrollTop;
  }
}
