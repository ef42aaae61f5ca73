// A panel: its selectors, its chart or the reason that it has none, its legend and its cost.
import { type Answer, Refusal, type Unreachable } from "./api";
import { formatValue, toCSV } from "./csv";
import { button, download, element, messageOf } from "./dom";
import { type Trace, traceOf } from "./gaps";
import { briefTime, briefValue } from "./hover";
import { Paces } from "./pace";
import { colorOf } from "./paint";
import { Plot, type Pointing } from "./plot";
import { type Line, type Series, selectorOf, shortNames } from "./series";
import { timePosition } from "./ticks";
import { formatTime, type Range } from "./time";
import type { View } from "./view";

const MAX_LISTED_RANGES = 200;
/** Larger legends scroll, and show no values. */
const MAX_LEGEND_VALUES = 24;

export interface PanelActions {
  edit(panel: Panel, text: string): void;
  open(series: Series): void;
  fit(panel: Panel): void;
  zoom(range: Range): void;
  zoomOut(): void;
}

export class Panel {
  readonly root = element("section", { className: "panel" });
  /** The last answer, which a refresh builds on. */
  held?: Answer;
  paces = new Paces();
  private readonly cost = element("span", { className: "cost" });
  private readonly legend = element("div", { className: "legend" });
  private readonly message = element("div", { className: "message" });
  private readonly missing = element("div", { className: "missing" });
  private readonly tip = element("div", { className: "tip", hidden: true });
  private readonly csv = button("CSV", "Download the points shown", () => this.download());
  private readonly plot: Plot;
  private lines: Line[] = [];
  private traces: Trace[] = [];
  private names: string[] = [];
  private zone = "UTC";

  constructor(
    readonly text: string,
    private readonly actions: PanelActions,
  ) {
    const input = element("input", { value: text, title: text, ariaLabel: "Selectors", spellcheck: false });
    input.onchange = () => actions.edit(this, input.value);
    const close = button("×", "Close the panel", () => actions.edit(this, ""));
    const host = element("div", { className: "plot" });
    this.root.append(
      element("div", { className: "title" }, input, this.csv, close),
      element("div", { className: "body" }, host, this.message),
      this.legend,
      this.cost,
    );
    this.plot = new Plot(host, { zoom: actions.zoom, zoomOut: actions.zoomOut, point: (at) => this.point(at) });
    this.plot.area.append(this.missing, this.tip);
  }

  /** Marks the chart as out of date: at once for a new view, and for a live refresh only if that is slow. */
  wait(state: "loading" | "refreshing"): void {
    this.root.dataset.state = state;
    if (state === "loading") this.paces = new Paces();
    this.csv.disabled = state === "loading" || this.lines.length === 0;
  }

  show(answer: Answer, view: View, method: string): void {
    this.held = answer;
    this.replace("ready", answer, answer.lines, view);
    const sum = (count: (line: Line) => number) => answer.lines.reduce((sum, line) => sum + count(line), 0);
    const [raw, shown] = [sum((line) => line.rawPoints), sum((line) => line.t.length)];
    this.cost.textContent = [
      `${answer.lines.length.toLocaleString("en")} series`,
      `${raw.toLocaleString("en")} raw points`,
      raw === shown ? "all shown" : `${shown.toLocaleString("en")} shown by ${method}`,
      `${Math.ceil(answer.millis).toLocaleString("en")} ms`,
    ].join(" · ");
    this.cost.title = [...answer.headers]
      .filter(([name]) => name === "server-timing" || name.startsWith("x-shardline-"))
      .map(([name, value]) => `${name.replace("x-shardline-", "")}: ${value}`)
      .join("\n");
    if (shown === 0) {
      const fit = button("Show all data", "Go to the range that holds this panel's points", () =>
        this.actions.fit(this),
      );
      this.message.append(element("p", {}, "No points in this range."), fit);
    }
  }

  /** Removes the chart, and says why. */
  fail(error: unknown, view: View, range: Range | undefined): void {
    this.replace("failed", range, [], view);
    const unreachable = error instanceof Refusal ? error.unreachable : [];
    const heading = unreachable.length > 0 ? "No chart: some data could not be reached" : "No chart";
    this.message.append(element("strong", { role: "alert" }, heading), element("p", {}, messageOf(error)));
    if (range && unreachable.length > 0) this.showMissing(unreachable, range);
  }

  destroy(): void {
    this.plot.destroy();
    this.root.remove();
  }

  private replace(state: string, range: Range | undefined, lines: Line[], view: View): void {
    const sameSeries = lines.map(selectorOf).join() === this.lines.map(selectorOf).join();
    this.root.dataset.state = state;
    this.lines = lines;
    this.zone = view.tz;
    this.traces = lines.map((line) => traceOf(line, view.gaps === "auto" ? this.paces.outages(line) : undefined));
    this.plot.show(range, this.traces, view.tz);
    this.csv.disabled = lines.length === 0;
    for (const part of [this.message, this.missing, this.cost]) part.replaceChildren();
    const { frame } = this.plot;
    if (frame && lines.length > 0) {
      this.legend.style.setProperty("--value", `${frame.scale.digits + 3}ch`);
      this.legend.style.setProperty("--time", `${briefTime(frame.range.start, frame.range, "UTC").length - 1}ch`);
    }
    if (sameSeries) return;
    this.names = shortNames(lines);
    this.legend.classList.toggle("valued", lines.length <= MAX_LEGEND_VALUES);
    this.legend.replaceChildren(...lines.map((line, i) => this.legendEntry(line, i)));
  }

  private legendEntry({ name, labels }: Series, index: number): HTMLElement {
    const entry = button("", `Open ${selectorOf({ name, labels })}`, () => this.actions.open({ name, labels }));
    entry.append(element("span", {}, this.names[index]!), element("b"), element("time"));
    entry.style.setProperty("--series", colorOf(index));
    entry.onmouseenter = entry.onfocus = () => this.plot.highlight(index);
    entry.onmouseleave = entry.onblur = () => this.plot.highlight(undefined);
    return entry;
  }

  private showMissing(unreachable: Unreachable[], range: Range): void {
    const items = unreachable.slice(0, MAX_LISTED_RANGES).map(({ series, start, end }) => {
      const span = `${formatTime(start, this.zone)} to ${formatTime(end, this.zone)}`;
      return element("li", {}, element("b", {}, span), " ", series);
    });
    if (unreachable.length > items.length)
      items.push(element("li", {}, `and ${unreachable.length - items.length} more`));
    this.message.append(element("ul", {}, ...items));
    for (const { start, end } of new Map(unreachable.map((part) => [`${part.start} ${part.end}`, part])).values()) {
      const band = this.missing.appendChild(element("div"));
      band.style.left = `${100 * Math.max(0, timePosition(start, range))}%`;
      band.style.right = `${100 * Math.max(0, 1 - timePosition(end, range))}%`;
    }
  }

  private point({ points, nearest }: Pointing): void {
    const { frame } = this.plot;
    // Each series has its own picks, which may lie far from the time pointed at, so each value comes with its time.
    for (const [trace, entry] of this.root.querySelectorAll(".valued button").entries()) {
      const [{ t, v }, i] = [this.traces[trace]!, points[trace]];
      const shown = frame && i !== undefined;
      entry.querySelector("b")!.textContent = shown ? briefValue(v[i]!, frame.scale) : "";
      entry.querySelector("time")!.textContent = shown ? briefTime(t[i]!, frame.range, this.zone) : "";
    }
    this.tip.hidden = !nearest;
    if (!nearest) return;
    const { trace, index: i, left, top } = nearest;
    const { t, v } = this.traces[trace]!;
    const parts = [
      this.names[trace]!,
      element("b", {}, formatValue(v[i]!)),
      element("time", {}, formatTime(t[i]!, this.zone)),
    ];
    this.tip.replaceChildren(element("div", {}, ...parts));
    this.tip.classList.toggle("flipped", left > this.plot.area.clientWidth / 2);
    this.tip.style.translate = `${left}px ${top}px`;
    this.tip.style.setProperty("--series", colorOf(trace));
  }

  private download(): void {
    const name = this.text.match(/\w+/g)?.join("-").slice(0, 60) ?? "chart";
    download(`${name}.csv`, new Blob(toCSV(this.lines), { type: "text/csv" }));
  }
}
