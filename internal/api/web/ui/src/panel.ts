// A panel: its selectors, its chart or the reason that it has none, its legend and its cost.
import { describeAbsent, describeLeftOut, fetchKnown } from "./absent";
import { type Answer, type Bins, type Figures, fetchSeries } from "./api";
import { type Holding, HoldNotes } from "./asking";
import { type Band, outlineOf } from "./band";
import { Colors } from "./colors";
import { csvFile, formatValue } from "./csv";
import { binName, type CurveLine, curveLayout } from "./curve";
import { type Devices, fetchDevices } from "./devices";
import { button, cancelOnEscape, download, element, singleButton, wrappable } from "./dom";
import { curvesToDraw, linesToDraw } from "./drawing";
import { explain, plainly } from "./explain";
import { bands, missingParts, report } from "./failure";
import type { StoredFields } from "./fields";
import { describeBindings, located, Mistake, mayHideField, misspelt } from "./formulas";
import { isBlank, type Trace } from "./gaps";
import type { Limit } from "./holds";
import { briefTime, briefValue } from "./hover";
import { Legend } from "./legend";
import { fetchAllFigures } from "./parts";
import { Plot, type Pointing } from "./plot";
import { assignScales } from "./scales";
import { type Line, type Series, selectorOf, splitSelectors } from "./series";
import type { Timeline } from "./states";
import { describeUnshownText, type Surroundings } from "./surroundings";
import { formatLength, formatTime, type Range } from "./time";
import { Timelines } from "./timelines";
import { fileNameOf, titleOf, titleWith } from "./titles";
import { unitsOf, withUnit } from "./units";
import { METHODS, type Options, type PanelView, type View } from "./view";

const NOTHING = {
  held: undefined,
  t: new BigInt64Array(),
  v: new Float64Array(),
  enters: undefined,
  leaves: undefined,
};

/** A live formula lists its devices this often. */
const DEVICES_MS = 60_000;

export type Remembering = "step" | "amend" | "undo";

export interface PanelActions {
  edit(panel: Panel, text: string): void;
  openOptions(panel: Panel): void;
  /** Shows the panel again with new holds. Those that the cluster has not stored go into its Hold. */
  keepHolds(panel: Panel, kept: Map<string, Limit>): void;
  /** Writes the panels' settings to the link: as a step that Back undoes, as a part of the last step, or to undo that. */
  remember(how: Remembering): void;
  open(panel: Panel, line: Series): void;
  fit(panel: Panel): void;
  zoom(range: Range): void;
  zoomOut(): void;
}

/** What a panel draws beside its lines. */
type Extras = Pick<Surroundings, "band" | "timelines"> & Pick<Answer, "bins"> & Holding;

export class Panel {
  readonly root = element("section", { className: "panel" });
  /** The last answer, which a refresh builds on. */
  held?: Answer;
  private readonly heading = element("h2");
  private readonly cost = element("span", { className: "cost" });
  private readonly legend = new Legend({
    open: (series) => this.actions.open(this, series),
    highlight: (index) => this.plot.highlight(index),
    sort: (sort) => {
      this.adjust({ sort: sort === "name" ? "" : sort }, "step");
      this.legend.setOrder(sort);
    },
  });
  private readonly warning = element("p", { className: "warning" });
  private readonly lacking = element("p", { className: "warning", hidden: true });
  private readonly bandKey = element("p", { className: "band", hidden: true });
  private readonly absent = element("p", { className: "note absent" });
  private readonly holdNotes = new HoldNotes((kept) => this.actions.keepHolds(this, kept));
  private fields: StoredFields = new Map();
  /** Those of its lines. */
  private units: string[] = [];
  private readonly timelines = new Timelines((range) => this.actions.zoom(range));
  readonly optionsButton = singleButton("Options", "Add states, a formula, a band or a curve", () =>
    this.actions.openOptions(this),
  );
  private band?: Band;
  private bins?: Bins;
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
  private states: Timeline[] = [];
  /** What it says of the text that it leaves out, once that has been looked up for this view. */
  private unshownText?: string;
  private devices?: { listed: Devices; askedAt: number };
  private isInDoubt = false;
  /** Beside those that are drawn, the devices at which its formula may have a value. It is unset if any may. */
  private valued?: Series[];
  private zone = "UTC";

  constructor(
    readonly text: string,
    /** The text with the variables' values. */
    readonly filled: string,
    /** These have the variables' values too. */
    readonly options: Options,
    private readonly actions: PanelActions,
  ) {
    const input = element("input", { value: text, title: text, ariaLabel: "Selectors", spellcheck: false });
    input.onchange = () => actions.edit(this, input.value);
    cancelOnEscape(input, () => text);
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
      element("div", { className: "title" }, name, this.showAll, this.optionsButton, this.csv, close),
      element("div", { className: "body" }, host, this.message),
      this.holdNotes.question,
      this.timelines.root,
      this.bandKey,
      this.holdNotes.key,
      element("p", { className: "note bound" }, describeBindings(options)),
      this.legend.root,
      this.absent,
      this.lacking,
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
      laidOut: (area) => this.timelines.align(area),
    });
    this.plot.area.append(this.missing, this.tip);
  }

  get usesHolds(): boolean {
    return (
      Boolean(this.options.formula || this.options.against) ||
      this.states.length > 0 ||
      this.traces.some(({ held }) => held)
    );
  }

  get failed(): boolean {
    return this.root.dataset.state === "failed";
  }

  /** Takes its part of a new view, which it keeps up to date. */
  adopt(own: PanelView): void {
    this.own = own;
    this.showTitle();
    this.legend.setOrder(own.sort);
  }

  takeUnits(fields: StoredFields): void {
    const units = (of: StoredFields) =>
      JSON.stringify([unitsOf(this.lines, this.own, of), of.get(this.bins?.of ?? "")?.unit]);
    const changed = units(fields) !== units(this.fields);
    this.fields = fields;
    if (changed) this.draw();
  }

  /** The unit that all its lines have. Where they differ, the legend has each one's. */
  private get sharedUnit(): string | undefined {
    return this.own.unit || (new Set(this.units).size === 1 ? this.units[0] : undefined);
  }

  private showTitle(): void {
    this.heading.replaceChildren(...wrappable(this.own.name || titleWith(this.filled, this.options)));
    if (this.sharedUnit) this.heading.append(" ", element("span", { className: "unit" }, `(${this.sharedUnit})`));
  }

  /** Marks the chart as out of date: at once for a new view, and for a live refresh only if that is slow. */
  wait(state: "loading" | "refreshing"): void {
    if (state === "refreshing" && this.failed) return; // Its reason still holds.
    this.root.dataset.state = state;
    if (state === "loading") {
      this.legend.setFigures(new Map());
      this.doubted = splitSelectors(this.filled);
      this.devices = undefined;
      this.unshownText = this.options.formula ? "" : undefined;
    }
    this.csv.disabled = state === "loading" || this.shown.length === 0;
  }

  show(answer: Answer, view: View, around: Surroundings): void {
    this.held = answer;
    const { bins, doubt = around.levelDoubt } = answer;
    [this.isInDoubt, this.valued] = [doubt !== undefined, bins ? (doubt ? undefined : []) : around.valued];
    const holds = [...(answer.holds ?? []), ...(around.timelineHolds ?? []), ...(around.levelHolds ?? [])];
    const { range, lines, traces } = bins ? curvesToDraw(answer) : linesToDraw(answer, view, around);
    if (this.root.dataset.state !== "refreshing") this.cost.textContent = this.absent.textContent = "";
    this.replace("ready", range, lines, traces, view, { ...around, bins, holds, doubt });
    this.root.classList.add("old-figures");
    this.sayIfEmpty();
    const text = around.lacks.map(({ what, error }) => `${what} ${plainly(error)}`).join(" ");
    Object.assign(this.lacking, { textContent: text, hidden: text === "" });
  }

  /** Adds what the chart need not wait for: the figures, the cost, and word of what its selectors miss. */
  async annotate(answer: Answer, view: View, signal: AbortSignal): Promise<void> {
    const selectors = splitSelectors(this.filled);
    if (selectors.length === 1 && answer.lines.length > 0) this.doubted = [];
    const series = answer.formulas?.length ? answer.formulas : selectors;
    const isBare = this.lines.length === 0;
    try {
      const [figures, known, devices, mistake, unshown, ...listings] = await Promise.all([
        this.lines.length > 0 ? fetchAllFigures(series, answer, signal) : new Map(),
        this.lines.length > 0 ? fetchKnown(answer, series, signal) : [],
        this.options.formula ? this.listDevices(signal) : undefined,
        isBare || mayHideField(this.options) ? misspelt(this.filled, this.options, signal) : undefined,
        this.unshownText ?? (answer.bins ? "" : describeUnshownText(selectors, this.states, signal)),
        ...this.doubted.map((text) => fetchSeries([text], 1, signal, "all")),
      ]);
      if (signal.aborted) return;
      this.legend.setFigures(figures);
      this.showCost(answer, figures, view);
      const valued = this.valued && [...this.lines, ...this.valued];
      const leftOut =
        devices && valued && !(mistake && isBare) ? describeLeftOut(devices, known, valued, answer.asked) : "";
      this.absent.textContent = `${describeAbsent(known, this.lines, answer.asked, view.tz)} ${leftOut}`.trim();
      const unknown = this.doubted.filter((_, i) => listings[i]!.series.length === 0);
      const text = unknown.length > 0 ? `No series matches ${unknown.join(" or ")}. Check the spelling.` : "";
      const none = unknown.length === selectors.length;
      this.doubted = unknown;
      if (none) this.message.replaceChildren(element("p", {}, text));
      else if (mistake && isBare) this.message.replaceChildren(...explain(mistake), this.mendButton());
      this.unshownText = unshown;
      this.warning.textContent = none ? "" : [text, !isBare && mistake?.message, unshown].filter(Boolean).join(" ");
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
  fail(cause: unknown, view: View, range: Range | undefined): void {
    const error = located(cause, this.options);
    const opened = this.message.querySelector("details")?.open ?? false;
    const missing = missingParts(error, range);
    this.replace("failed", range, [], [], view);
    this.warning.textContent = this.cost.textContent = this.absent.textContent = "";
    this.message.append(...report(error, missing, view.tz));
    if (error instanceof Mistake) this.message.append(this.mendButton());
    this.message.querySelector("details")?.toggleAttribute("open", opened);
    if (range) this.missing.append(...bands(missing, range));
  }

  destroy(): void {
    this.plot.destroy();
    this.legend.destroy();
    this.root.remove();
  }

  private async listDevices(signal: AbortSignal): Promise<Devices> {
    if (!this.devices || performance.now() > this.devices.askedAt + DEVICES_MS) {
      this.devices = { askedAt: performance.now(), listed: await fetchDevices(this.filled, signal) };
    }
    return this.devices.listed;
  }

  private mendButton(): HTMLElement {
    return button("Correct it", "Open the panel's options", () => this.actions.openOptions(this));
  }

  private showCost(answer: Answer, figures: Map<string, Figures>, view: View): void {
    const raw = [...figures.values()].reduce((sum, { count }) => sum + count, 0);
    const shown = this.lines.reduce((sum, line) => sum + line.t.length, 0);
    this.cost.textContent = [
      `${this.lines.length.toLocaleString("en")} series`,
      `${raw.toLocaleString("en")} raw points`,
      this.bins
        ? `means in bins of ${this.bins.width}`
        : raw === shown
          ? "all shown"
          : `${shown.toLocaleString("en")} shown by ${METHODS.get(view.method)}`,
      `${Math.ceil(answer.millis).toLocaleString("en")} ms`,
    ].join(" · ");
    this.cost.title = [...answer.headers]
      .filter(([name]) => name === "server-timing" || name.startsWith("x-shardline-"))
      .map(([name, value]) => `${name.replace("x-shardline-", "")}: ${value}`)
      .join("\n");
  }

  private replace(
    state: string,
    range: Range | undefined,
    lines: Line[],
    traces: Trace[],
    view: View,
    { band, bins, timelines = [], ...holding }: Extras = {},
  ): void {
    this.root.dataset.state = state;
    this.root.classList.remove("states-only");
    this.lines = lines.filter((_, i) => !isBlank(traces[i]!));
    this.traces = traces.filter((trace) => !isBlank(trace));
    this.range = range;
    this.zone = view.tz;
    [this.band, this.bins, this.states] = [band, bins, timelines];
    this.holdNotes.show(holding);
    this.bandKey.hidden = !band;
    if (band) {
      const what = `${formatLength(band.every)} means ${this.options.formula ? "for" : "of"} ${titleOf(this.options.band!)}`;
      this.bandKey.textContent = `Median, quartiles and 10th to 90th percentile of the ${what}`;
    }
    this.timelines.show(timelines, this.lines, range, view.tz);
    for (const part of [this.message, this.missing, this.lacking]) part.replaceChildren();
    this.lacking.hidden = true;
    this.draw();
  }

  private sayIfEmpty(): void {
    const fit = button("Show all data", "Go to the range that holds this panel's points", () => this.actions.fit(this));
    const statesOnly = this.lines.length === 0 && !this.options.states && !this.timelines.root.hidden;
    this.root.classList.toggle("states-only", statesOnly);
    if (this.shown.length > 0 || statesOnly) this.message.replaceChildren();
    else if (this.isInDoubt) this.message.replaceChildren(element("p", {}, "Nothing can be drawn without a hold."));
    else this.message.replaceChildren(element("p", {}, "No points in this range."), fit);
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
    const { band, bins } = this;
    const outlines = band ? [outlineOf(band)] : [];
    // A band is there to be compared with, so it counts as the quantity of a line.
    const peer = this.lines.find(({ name }) => name === band?.name) ?? this.lines[0] ?? band;
    const scales = assignScales([...traces, ...outlines], [...this.lines, ...outlines.map(() => peer!)]);
    for (const [i, trace] of this.traces.entries()) trace.scale = traces[i]!.scale;
    if (band) band.scale = outlines[0]!.scale;
    const axes = traces.map((trace) => scales.indexOf(trace.scale!));
    this.units = unitsOf(this.lines, this.own, this.fields);
    this.showTitle();
    this.legend.show(this.lines, traces, axes, only, this.sharedUnit ? [] : this.units);
    const binsTitle = bins && withUnit(bins.of, this.fields.get(bins.of)?.unit);
    this.plot.show(this.range, traces, scales, this.zone, { band, bins, binsTitle, gutter: this.timelines.gutter });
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

  private point({ points, nearest, time }: Pointing): void {
    const { bins, band } = this;
    this.legend.point(points, (t) => (bins ? binName(t, bins) : briefTime(t, this.range!, this.zone)));
    this.timelines.point(time);
    this.tip.hidden = !nearest;
    if (!nearest) return;
    const { trace, index: i, left, top } = nearest;
    const { t, v, color, scale } = this.traces[trace]!;
    const brief = (value: number) => briefValue(value, scale!);
    const parts = [
      this.legend.names[trace]!,
      element("b", {}, bins ? brief(v[i]!) : formatValue(v[i]!), this.units[trace] ? ` ${this.units[trace]}` : ""),
      element("time", {}, bins ? `${bins.of} ${binName(t[i]!, bins)}` : formatTime(t[i]!, this.zone)),
    ];
    const fleet = band?.windows.find(({ start, end }) => start <= t[i]! && t[i]! < end);
    if (fleet) parts.push(`Fleet: ${brief(fleet.median)} (${brief(fleet.p10)} to ${brief(fleet.p90)})`);
    if (bins) parts.push(`Raw points: ${(this.lines[trace] as CurveLine).counts[i]!.toLocaleString("en")}`);
    this.tip.replaceChildren(element("div", {}, ...parts));
    this.tip.classList.toggle("flipped", left > this.plot.area.clientWidth / 2);
    this.tip.style.translate = `${left}px ${top}px`;
    this.tip.style.setProperty("--series", color!);
  }

  private async download(): Promise<void> {
    if (this.csv.ariaBusy === "true") return;
    this.csv.ariaBusy = "true";
    const file = await csvFile(this.shown, this.bins && curveLayout(this.bins));
    this.csv.ariaBusy = "false";
    download(`${fileNameOf(this.own.only || this.filled)}.csv`, file);
  }
}
