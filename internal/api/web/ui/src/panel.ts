// A panel: its selectors, its chart or the reason that it has none, its legend and its cost.
import { type Answer, type Figures, fetchSeries } from "./api";
import { Colors } from "./colors";
import { csvFile, formatValue } from "./csv";
import { button, download, element, singleButton, wrappable } from "./dom";
import type { Edges } from "./edges";
import { plainly } from "./explain";
import { bands, missingParts, report } from "./failure";
import { clipped, isBlank, type Trace, traceOf, within, withNeighbours, withPoints } from "./gaps";
import { Legend } from "./legend";
import { outagesOf, type Paces } from "./pace";
import { fetchAllFigures } from "./parts";
import { Plot, type Pointing } from "./plot";
import { assignScales } from "./scales";
import { type Line, type Series, selectorOf, splitSelectors } from "./series";
import { formatTime, type Range } from "./time";
import { titleOf } from "./titles";
import { METHODS, type PanelView, type View } from "./view";

const NOTHING = { t: new BigInt64Array(), v: new Float64Array(), enters: undefined, leaves: undefined };

export type Remembering = "step" | "amend" | "undo";

export interface PanelActions {
  edit(panel: Panel, text: string): void;
  /** Writes the panels' settings to the link: as a step that Back undoes, as a part of the last step, or to undo that. */
  remember(how: Remembering): void;
  open(series: Series): void;
  fit(panel: Panel): void;
  zoom(range: Range): void;
  zoomOut(): void;
}

/** What was asked for after a chart, to draw it rightly. */
export interface Surroundings {
  edges: Edges;
  paces?: Paces;
  /** Why there are no paces, if they were needed. */
  paceError?: unknown;
}

export class Panel {
  readonly root = element("section", { className: "panel" });
  /** The last answer, which a refresh builds on. */
  held?: Answer;
  private readonly heading = element("h2");
  private readonly cost = element("span", { className: "cost" });
  private readonly legend = new Legend({
    open: (series) => this.actions.open(series),
    highlight: (index) => this.plot.highlight(index),
    sort: (sort) => {
      this.adjust({ sort: sort === "name" ? "" : sort }, "step");
      this.legend.setOrder(sort);
    },
  });
  private readonly warning = element("p", { className: "warning" });
  private readonly gapWarning = element("p", { className: "warning", hidden: true });
  private readonly colors = new Colors();
  private readonly message = element("div", { className: "message" });
  private readonly missing = element("div", { className: "missing" });
  private readonly tip = element("div", { className: "tip", hidden: true });
  private readonly csv = button("CSV", "Download the points shown", () => this.download());
  private readonly plot: Plot;
  private lines: Line[] = [];
  private traces: Trace[] = [];
  private range?: Range;
  private readonly showAll = button("", "Show all series", () => this.singleOut(undefined));
  /** Its part of the view. */
  private own: PanelView = { text: "" };
  /** The series that was singled out before the last click on the chart. */
  private onlyBeforeClick = "";
  /** The selectors that are not known to match a series. */
  private doubted: string[] = [];
  private zone = "UTC";

  constructor(
    readonly text: string,
    /** The text with the variables' values. */
    readonly filled: string,
    private readonly actions: PanelActions,
  ) {
    const input = element("input", { value: text, title: text, ariaLabel: "Selectors", spellcheck: false });
    input.onchange = () => actions.edit(this, input.value);
    const close = singleButton("×", "Close the panel", () => {
      input.onchange = null;
      actions.edit(this, "");
    });
    // Leaving the box would replace the panel, and this button with it, before the click has ended.
    close.onmousedown = (event) => event.preventDefault();
    const host = element("div", { className: "plot" });
    // The box lies over the heading, and shows while it has the focus.
    const name = element("div", { className: "name" }, this.heading, input);
    Object.assign(this.showAll, { className: "only", hidden: true });
    this.root.append(
      element("div", { className: "title" }, name, this.showAll, this.csv, close),
      element("div", { className: "body" }, host, this.message),
      this.legend.root,
      this.gapWarning,
      this.warning,
      this.cost,
    );
    this.plot = new Plot(host, {
      zoom: actions.zoom,
      zoomOut: actions.zoomOut,
      choose: (trace) => {
        this.onlyBeforeClick = this.own.only ?? "";
        this.singleOut(trace);
      },
      unchoose: () => this.showOnly(this.onlyBeforeClick, "undo"),
      point: (at) => this.point(at),
    });
    this.plot.area.append(this.missing, this.tip);
  }

  get failed(): boolean {
    return this.root.dataset.state === "failed";
  }

  /** Takes its part of a new view, which it keeps up to date. */
  adopt(own: PanelView): void {
    this.own = own;
    this.heading.replaceChildren(...wrappable(own.name || titleOf(this.filled)));
    if (own.unit) this.heading.append(" ", element("span", { className: "unit" }, `(${own.unit})`));
    this.legend.setOrder(own.sort);
  }

  /** Marks the chart as out of date: at once for a new view, and for a live refresh only if that is slow. */
  wait(state: "loading" | "refreshing"): void {
    if (state === "refreshing" && this.failed) return; // Its reason still holds.
    this.root.dataset.state = state;
    if (state === "loading") {
      this.legend.setFigures(new Map());
      this.doubted = splitSelectors(this.filled);
    }
    this.csv.disabled = state === "loading" || this.shown.length === 0;
  }

  show(answer: Answer, view: View, { edges, paces, paceError }: Surroundings): void {
    this.held = answer;
    const traces = answer.lines.map((own) => {
      const [key, line] = [selectorOf(own), withNeighbours(own)];
      const outages = view.gaps === "auto" ? outagesOf(line, own, paces?.get(key)) : undefined;
      return clipped(traceOf(withPoints(line, edges.get(key)), outages), answer.asked);
    });
    const lines = answer.lines.map((line) => ({
      ...line,
      ...within(withPoints(line, edges.get(selectorOf(line))), answer.asked),
    }));
    if (this.root.dataset.state !== "refreshing") this.cost.textContent = "";
    this.replace("ready", answer.asked, lines, traces, view);
    this.root.classList.add("old-figures");
    this.sayIfEmpty();
    if (paceError) {
      const text = `Lines may break where there is no outage, as the sensors' pace could not be read. ${plainly(paceError)}`;
      Object.assign(this.gapWarning, { textContent: text, hidden: false });
    }
  }

  /** Adds what the chart need not wait for: the figures, the cost, and word of selectors that match nothing. */
  async annotate(answer: Answer, view: View, signal: AbortSignal): Promise<void> {
    const selectors = splitSelectors(this.filled);
    if (selectors.length === 1 && answer.lines.length > 0) this.doubted = [];
    try {
      const [figures, ...listings] = await Promise.all([
        this.lines.length > 0 ? fetchAllFigures(selectors, answer, signal) : new Map(),
        ...this.doubted.map((text) => fetchSeries([text], 1, signal)),
      ]);
      if (signal.aborted) return;
      this.legend.setFigures(figures);
      this.showCost(answer, figures, view);
      const unknown = this.doubted.filter((_, i) => listings[i]!.series.length === 0);
      const text = unknown.length > 0 ? `No series matches ${unknown.join(" or ")}. Check the spelling.` : "";
      const none = unknown.length === selectors.length;
      this.doubted = unknown;
      if (none) this.message.replaceChildren(element("p", {}, text));
      this.warning.textContent = none ? "" : text;
    } catch (error) {
      if (signal.aborted) return;
      this.legend.setFigures(new Map());
      this.cost.textContent = "";
      this.warning.textContent = `No figures: ${plainly(error)}`;
      throw error;
    } finally {
      if (!signal.aborted) this.root.classList.remove("old-figures");
    }
  }

  /** Removes the chart, and says why. */
  fail(error: unknown, view: View, range: Range | undefined): void {
    const opened = this.message.querySelector("details")?.open ?? false;
    const missing = missingParts(error, range);
    this.replace("failed", range, [], [], view);
    this.warning.textContent = this.cost.textContent = "";
    this.message.append(...report(error, missing, view.tz));
    this.message.querySelector("details")?.toggleAttribute("open", opened);
    if (range) this.missing.append(...bands(missing, range));
  }

  destroy(): void {
    this.plot.destroy();
    this.legend.destroy();
    this.root.remove();
  }

  private showCost(answer: Answer, figures: Map<string, Figures>, view: View): void {
    const raw = [...figures.values()].reduce((sum, { count }) => sum + count, 0);
    const shown = this.lines.reduce((sum, line) => sum + line.t.length, 0);
    this.cost.textContent = [
      `${this.lines.length.toLocaleString("en")} series`,
      `${raw.toLocaleString("en")} raw points`,
      raw === shown ? "all shown" : `${shown.toLocaleString("en")} shown by ${METHODS.get(view.method)}`,
      `${Math.ceil(answer.millis).toLocaleString("en")} ms`,
    ].join(" · ");
    this.cost.title = [...answer.headers]
      .filter(([name]) => name === "server-timing" || name.startsWith("x-shardline-"))
      .map(([name, value]) => `${name.replace("x-shardline-", "")}: ${value}`)
      .join("\n");
  }

  private replace(state: string, range: Range | undefined, lines: Line[], traces: Trace[], view: View): void {
    this.root.dataset.state = state;
    this.lines = lines.filter((_, i) => !isBlank(traces[i]!));
    this.traces = traces.filter((trace) => !isBlank(trace));
    this.range = range;
    this.zone = view.tz;
    for (const part of [this.message, this.missing, this.gapWarning]) part.replaceChildren();
    this.gapWarning.hidden = true;
    this.draw();
  }

  private sayIfEmpty(): void {
    const fit = button("Show all data", "Go to the range that holds this panel's points", () => this.actions.fit(this));
    this.message.replaceChildren(...(this.shown.length > 0 ? [] : [element("p", {}, "No points in this range."), fit]));
  }

  /** All lines, or the one that is singled out if it is among them. */
  private get shown(): Line[] {
    return this.own.only ? this.lines.filter((line) => selectorOf(line) === this.own.only) : this.lines;
  }

  private draw(): void {
    const only = this.own.only || undefined;
    const keys = this.lines.map(selectorOf);
    const { colors, pins } = this.colors.of(keys, this.own.colors);
    if (keys.length > 0) this.adjust({ colors: pins }, "amend");
    for (const [i, trace] of this.traces.entries()) trace.color = colors[i];
    const traces = this.traces.map((trace, i): Trace => ({ ...trace, ...(only && keys[i] !== only && NOTHING) }));
    const scales = assignScales(traces, this.lines);
    const axes = traces.map((trace) => scales.indexOf(trace.scale!));
    this.legend.show(this.lines, traces, axes, only);
    this.plot.show(this.range, traces, scales, this.zone);
    this.plot.highlight(this.legend.pointedAt);
    this.showAll.hidden = !only;
    if (only) this.showAll.textContent = `Only ${this.legend.names[keys.indexOf(only)] ?? titleOf(only)} ×`;
    this.csv.disabled = this.root.dataset.state === "loading" || this.shown.length === 0;
  }

  /** Changes what the link says of this panel, which needs no new chart. */
  private adjust(settings: Omit<PanelView, "text">, how: Remembering): void {
    const changed = Object.entries(settings).some(([key, value]) => value !== (this.own[key as keyof PanelView] ?? ""));
    Object.assign(this.own, settings);
    if (changed) this.actions.remember(how);
  }

  /** Shows only one trace, or all again. */
  private singleOut(trace: number | undefined): void {
    const all = trace === undefined || this.own.only || this.lines.length < 2;
    this.showOnly(all ? "" : selectorOf(this.lines[trace]!), "step");
  }

  private showOnly(only: string, how: Remembering): void {
    this.adjust({ only }, how);
    this.draw();
    if (this.lines.length > 0) this.sayIfEmpty();
  }

  private point({ points, nearest }: Pointing): void {
    this.legend.point(points, this.range, this.zone);
    this.tip.hidden = !nearest;
    if (!nearest) return;
    const { trace, index: i, left, top } = nearest;
    const { t, v, color } = this.traces[trace]!;
    const parts = [
      this.legend.names[trace]!,
      element("b", {}, formatValue(v[i]!), this.own.unit ? ` ${this.own.unit}` : ""),
      element("time", {}, formatTime(t[i]!, this.zone)),
    ];
    this.tip.replaceChildren(element("div", {}, ...parts));
    this.tip.classList.toggle("flipped", left > this.plot.area.clientWidth / 2);
    this.tip.style.translate = `${left}px ${top}px`;
    this.tip.style.setProperty("--series", color!);
  }

  private async download(): Promise<void> {
    const name =
      titleOf(this.own.only || this.filled)
        .match(/\w+/g)
        ?.join("-")
        .slice(0, 60) ?? "chart";
    if (this.csv.ariaBusy === "true") return;
    this.csv.ariaBusy = "true";
    const file = await csvFile(this.shown);
    this.csv.ariaBusy = "false";
    download(`${name}.csv`, file);
  }
}
