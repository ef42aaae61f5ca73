// A panel: its selectors, its chart or the reason that it has none, its legend and its cost.
import { type Answer, fetchFigures, fetchSeries, Refusal, type Unreachable } from "./api";
import { Colors } from "./colors";
import { csvFile, formatValue } from "./csv";
import { button, download, element } from "./dom";
import { explain, plainly } from "./explain";
import { clipped, gapThreshold, isBlank, type Trace, traceOf, withNeighbours } from "./gaps";
import { Legend } from "./legend";
import { outagesOf, type Paces } from "./pace";
import { Plot, type Pointing } from "./plot";
import { assignScales } from "./scales";
import { type Line, type Series, selectorOf, splitSelectors } from "./series";
import { timePosition } from "./ticks";
import { formatTime, type Range } from "./time";
import type { View } from "./view";

const MAX_LISTED_RANGES = 200;
const NOTHING = { t: new BigInt64Array(), v: new Float64Array(), enters: undefined, leaves: undefined };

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
  private readonly cost = element("span", { className: "cost" });
  private readonly legend = new Legend({
    open: (series) => this.actions.open(series),
    highlight: (index) => this.plot.highlight(index),
  });
  private readonly warning = element("p", { className: "warning" });
  private readonly colors = new Colors();
  private readonly message = element("div", { className: "message" });
  private readonly missing = element("div", { className: "missing" });
  private readonly tip = element("div", { className: "tip", hidden: true });
  private readonly csv = button("CSV", "Download the points shown", () => this.download());
  private readonly plot: Plot;
  private lines: Line[] = [];
  private traces: Trace[] = [];
  private range?: Range;
  /** The selector of the series that is singled out. */
  private only?: string;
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
      this.legend.root,
      this.warning,
      this.cost,
    );
    this.plot = new Plot(host, {
      zoom: actions.zoom,
      zoomOut: actions.zoomOut,
      choose: (trace) => this.singleOut(trace),
      point: (at) => this.point(at),
    });
    this.plot.area.append(this.missing, this.tip);
  }

  /** Marks the chart as out of date: at once for a new view, and for a live refresh only if that is slow. */
  wait(state: "loading" | "refreshing"): void {
    if (state === "refreshing" && this.root.dataset.state === "failed") return; // Its reason still holds.
    this.root.dataset.state = state;
    if (state === "loading") this.legend.setFigures(new Map());
    this.csv.disabled = state === "loading" || this.lines.length === 0;
  }

  show(answer: Answer, paces: Paces | undefined, view: View, method: string): void {
    this.held = answer;
    this.replace("ready", answer, answer.lines, view, paces);
    const sum = (count: (line: Line) => number) => answer.lines.reduce((sum, line) => sum + count(line), 0);
    const [raw, shown] = [sum((line) => line.rawPoints), sum((line) => line.t.length)];
    this.cost.textContent = [
      `${this.lines.length.toLocaleString("en")} series`,
      `${raw.toLocaleString("en")} raw points`,
      raw === shown ? "all shown" : `${shown.toLocaleString("en")} shown by ${method}`,
      `${Math.ceil(answer.millis).toLocaleString("en")} ms`,
    ].join(" · ");
    this.cost.title = [...answer.headers]
      .filter(([name]) => name === "server-timing" || name.startsWith("x-shardline-"))
      .map(([name, value]) => `${name.replace("x-shardline-", "")}: ${value}`)
      .join("\n");
    if (this.lines.length === 0) {
      const fit = button("Show all data", "Go to the range that holds this panel's points", () =>
        this.actions.fit(this),
      );
      this.message.append(element("p", {}, "No points in this range."), fit);
    }
  }

  /** Adds what the chart need not wait for: the legend's figures, and word of selectors that match nothing. */
  async annotate(answer: Answer, signal: AbortSignal): Promise<void> {
    const selectors = splitSelectors(this.text);
    const named = new Set(answer.lines.map((line) => line.name));
    // With lines to show, only a plain name that none of them has is worth a look-up.
    const doubted = selectors.filter(
      (text) => named.size === 0 || !named.has(/^\w+/.exec(text)?.[0] ?? answer.lines[0]!.name),
    );
    try {
      const [figures, ...listings] = await Promise.all([
        this.lines.length > 0 ? fetchFigures(selectors, answer, signal) : new Map(),
        ...doubted.map((text) => fetchSeries([text], 1, signal)),
      ]);
      if (signal.aborted) return;
      this.legend.setFigures(figures);
      const unknown = doubted.filter((_, i) => listings[i]!.series.length === 0);
      const text = unknown.length > 0 ? `No series matches ${unknown.join(" or ")}. Check the spelling.` : "";
      const none = unknown.length === selectors.length;
      if (none) this.message.replaceChildren(element("p", {}, text));
      this.warning.textContent = none ? "" : text;
    } catch (error) {
      if (signal.aborted) return;
      this.legend.setFigures(new Map());
      this.warning.textContent = `No figures: ${plainly(error)}`;
      throw error;
    }
  }

  /** Removes the chart, and says why. */
  fail(error: unknown, view: View, range: Range | undefined): void {
    this.replace("failed", range, [], view);
    this.warning.textContent = "";
    const unreachable = error instanceof Refusal ? error.unreachable : [];
    const heading = unreachable.length > 0 ? "No chart: some data could not be reached" : "No chart";
    this.message.append(element("strong", { role: "alert" }, heading));
    if (range && unreachable.length > 0) this.showMissing(unreachable, range);
    this.message.append(...explain(error));
  }

  destroy(): void {
    this.plot.destroy();
    this.root.remove();
  }

  private replace(state: string, range: Range | undefined, lines: Line[], view: View, paces: Paces = new Map()): void {
    const threshold = range ? gapThreshold(view.gaps, range.end - range.start) : 0n;
    const traces = lines.map((own) => {
      const line = withNeighbours(own, threshold);
      return clipped(traceOf(line, view.gaps === "auto" ? outagesOf(line, own, paces) : undefined), range!);
    });
    this.root.dataset.state = state;
    this.lines = lines.filter((_, i) => !isBlank(traces[i]!));
    this.traces = traces.filter((trace) => !isBlank(trace));
    this.range = range;
    this.zone = view.tz;
    this.csv.disabled = this.lines.length === 0;
    for (const part of [this.message, this.missing, this.cost]) part.replaceChildren();
    this.draw();
  }

  private draw(): void {
    const keys = this.lines.map(selectorOf);
    const only = keys.find((key) => key === this.only);
    const colors = this.colors.of(keys);
    const traces = this.traces.map((trace, i): Trace => {
      return { ...trace, ...(only !== undefined && keys[i] !== only && NOTHING), color: colors[i] };
    });
    const scales = assignScales(
      traces,
      this.lines.map((line) => line.name),
    );
    this.legend.show(
      this.lines,
      traces,
      traces.map((trace) => scales.indexOf(trace.scale!)),
      only,
    );
    this.plot.show(this.range, traces, scales, this.zone);
  }

  /** Shows only one trace, or all again. */
  private singleOut(trace: number | undefined): void {
    const keys = this.lines.map(selectorOf);
    if (keys.length < 2) return;
    this.only = trace === undefined || keys.some((key) => key === this.only) ? undefined : keys[trace];
    this.draw();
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
    this.legend.point(points, this.range, this.zone);
    this.tip.hidden = !nearest;
    if (!nearest) return;
    const { trace, index: i, left, top } = nearest;
    const { t, v } = this.traces[trace]!;
    const parts = [
      this.legend.names[trace]!,
      element("b", {}, formatValue(v[i]!)),
      element("time", {}, formatTime(t[i]!, this.zone)),
    ];
    this.tip.replaceChildren(element("div", {}, ...parts));
    this.tip.classList.toggle("flipped", left > this.plot.area.clientWidth / 2);
    this.tip.style.translate = `${left}px ${top}px`;
    this.tip.style.setProperty("--series", this.colors.of([selectorOf(this.lines[trace]!)])[0]!);
  }

  private async download(): Promise<void> {
    const name = this.text.match(/\w+/g)?.join("-").slice(0, 60) ?? "chart";
    if (this.csv.ariaBusy === "true") return;
    this.csv.ariaBusy = "true";
    const file = await csvFile(this.lines);
    this.csv.ariaBusy = "false";
    download(`${name}.csv`, file);
  }
}
