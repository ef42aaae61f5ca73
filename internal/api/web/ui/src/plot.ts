// One chart. uPlot supplies the axes, the shared cursor and the drag; the traces are painted on layers above it.
import uPlot from "uplot";
import type { Bins } from "./api";
import { type Band, paintBand } from "./band";
import { binTicks } from "./curve";
import { element } from "./dom";
import type { Trace } from "./gaps";
import { pointNear, type Spot, spotNear } from "./hover";
import { type Frame, paint } from "./paint";
import { type Tick, timeAt, timePosition, timeTicks, ValueScale } from "./ticks";
import { floorTo, type Range } from "./time";
import { watchTouches } from "./touch";

const FONT = "11px Inter, system-ui, sans-serif";
/** Painting gives way to the browser after this long. */
const SLICE_MS = 8;
/** More traces than this are drawn with the thinnest pen. */
const CROWD = 16;

/** All plots on the page. They share a cursor. */
const plots = new Set<Plot>();

export interface Pointing {
  /** For each trace, its point nearest in time to the one pointed at, in this chart or another. */
  points: (number | undefined)[];
  /** The point nearest the mouse, if the mouse is over this chart. */
  nearest?: Spot;
  time?: bigint;
}

export interface Backdrop {
  band?: Band;
  /** Set if the bottom axis is of bins. Such a chart does not zoom, and has a cursor of its own. */
  bins?: Bins;
  binsTitle?: string;
  /** The least width of the left axis, in pixels. */
  gutter?: number;
}

export interface PlotEvents {
  zoom(range: Range): void;
  zoomOut(): void;
  /** A click, with the trace nearest to it. */
  choose(trace: number | undefined): void;
  /** That click was the first half of a double-click. */
  unchoose(): void;
  point(pointing: Pointing): void;
  /** The area inside the axes may have moved. */
  laidOut(area: HTMLElement): void;
}

export class Plot {
  private readonly plot: uPlot;
  private readonly resizing: ResizeObserver;
  private layer = element("canvas", { className: "traces" });
  private readonly spotlight = element("canvas");
  /** Where the button went down, until the mouse moves from there. */
  private pressedAt?: number;
  frame?: Frame;
  private traces: Trace[] = [];
  /** Of the left axis and of the right. */
  private scales: ValueScale[] = [];
  private nearest?: Spot;
  private zone = "UTC";
  private backdrop: Backdrop = {};
  private lit?: number;
  /** The time pointed at. */
  private time?: bigint;
  private paintings = 0;

  constructor(
    private readonly host: HTMLElement,
    private readonly events: PlotEvents,
  ) {
    const unit = { time: false, range: (): [number, number] => [0, 1] };
    this.plot = new uPlot(
      {
        width: 600,
        height: 200,
        // Half of a date must fit beyond the last tick.
        padding: [6, () => (this.scales.length > 1 ? 18 : 38), 0, 0],
        legend: { show: false },
        scales: { x: unit, y: unit },
        series: [{}, { paths: () => null, points: { show: false } }],
        axes: [
          { ...this.axis((f, plot) => this.bottomTicks(f.range, plot.width)), size: 34, lineGap: 1.2 },
          this.valueAxis(0),
          { ...this.valueAxis(1), side: 1, grid: { show: false } },
        ],
        cursor: {
          y: false,
          points: { show: false },
          drag: { setScale: false, dist: 4 },
          sync: {
            key: "page",
            filters: {
              pub: (type) => !this.backdrop.bins && (type === "mousemove" || type === "mouseleave"),
              sub: () => !this.backdrop.bins,
            },
          },
          bind: { dblclick: () => null },
        },
        hooks: { setSelect: [() => this.selected()], setCursor: [() => this.pointed()], draw: [() => this.repaint()] },
      },
      [
        [0, 1],
        [0, 1],
      ],
      host,
    );
    this.plot.over.prepend(this.layer, this.spotlight);
    // A double-click may begin elsewhere, on something that moves this chart under the mouse.
    let began = false;
    this.area.addEventListener("mouseleave", () => {
      began = false;
    });
    this.plot.over.ondblclick = () => began && !this.backdrop.bins && events.zoomOut();
    this.plot.over.onclick = ({ detail: clicks }) => {
      began ||= clicks < 2;
      if (clicks < 2) events.choose(this.nearest?.trace);
      else if (began) events.unchoose();
    };
    // If a chart passes under a pressed, still mouse, uPlot takes that for a drag to the left edge.
    this.area.addEventListener("mousedown", ({ clientX }) => {
      this.pressedAt = clientX;
    });
    for (const type of ["mousemove", "mouseleave"] as const) {
      this.area.addEventListener(type, ({ clientX }) => {
        if (clientX !== this.pressedAt) this.pressedAt = undefined;
      });
    }
    watchTouches(this.area, {
      preview: (from, to) => {
        const { clientWidth: width, clientHeight: height } = this.area;
        this.plot.setSelect({ left: from * width, top: 0, width: (to - from) * width, height }, false);
      },
      zoom: (from, to) => this.zoom(from, to),
    });
    this.resizing = new ResizeObserver(() => {
      if (host.clientWidth > 0) this.plot.setSize({ width: host.clientWidth, height: host.clientHeight });
    });
    this.resizing.observe(host);
    plots.add(this);
  }

  /** Replaces the chart. With no range, it is left blank. */
  show(range: Range | undefined, traces: Trace[], scales: ValueScale[], zone: string, backdrop: Backdrop): void {
    this.backdrop = backdrop;
    this.host.classList.toggle("curves", backdrop.bins !== undefined);
    const shift = range && this.frame ? timePosition(range.start, this.frame.range) : 1;
    const reach = range && this.frame ? timePosition(range.end, this.frame.range) : 0;
    this.host.classList.toggle("moved", Math.abs(shift) + Math.abs(reach - 1) > 0.05);
    this.frame = range && { range, scale: scales[0] ?? new ValueScale(0, 1) };
    this.scales = scales;
    this.traces = traces;
    this.zone = zone;
    this.highlight(undefined);
    this.host.ariaBusy = "true";
    this.plot.redraw(false, true);
  }

  /** Draws one trace over the others, which fade. */
  highlight(index: number | undefined): void {
    const trace = index === undefined || this.traces.length < 2 ? undefined : this.traces[index];
    if (index === this.lit) return;
    this.lit = index;
    this.host.classList.toggle("lit", trace !== undefined);
    Object.assign(this.spotlight, this.layerSize());
    if (trace) paint(this.spotlight, trace, this.frame!, 1.5 * devicePixelRatio);
  }

  /** The area inside the axes. */
  get area(): HTMLElement {
    return this.plot.over;
  }

  destroy(): void {
    this.paintings++;
    plots.delete(this);
    this.resizing.disconnect();
    this.plot.destroy();
  }

  private axis(ticksOf: (frame: Frame, plot: uPlot) => Tick[]): uPlot.Axis {
    const color = (name: string) => () => getComputedStyle(this.host).getPropertyValue(name);
    let ticks: Tick[] = [];
    return {
      font: FONT,
      stroke: color("--muted"),
      grid: { stroke: color("--grid"), width: 1 },
      ticks: { show: false },
      splits: (plot) => {
        ticks = this.frame ? ticksOf(this.frame, plot) : [];
        return ticks.map((tick) => tick.at);
      },
      values: () => ticks.map((tick) => tick.label),
    };
  }

  private bottomTicks(range: Range, width: number): Tick[] {
    const { bins, binsTitle = "" } = this.backdrop;
    return bins ? binTicks(range, bins, binsTitle, width / 60) : timeTicks(range, this.zone, width / 100);
  }

  private valueAxis(place: number): uPlot.Axis {
    return {
      ...this.axis((_, plot) => this.scales[place]?.ticks(plot.height / 34) ?? []),
      size: (_, labels) =>
        Math.max(
          place === 0 ? Math.max(48, this.backdrop.gutter ?? 0) : 0,
          ...(labels ?? []).map((label) => 12 + 7 * label.length),
        ),
    };
  }

  private layerSize() {
    return {
      width: Math.max(1, Math.round(this.plot.bbox.width)),
      height: Math.max(1, Math.round(this.plot.bbox.height)),
    };
  }

  /** Paints a new layer, in slices so that the page stays responsive, and then swaps it in. */
  private async repaint(): Promise<void> {
    const painting = ++this.paintings;
    const { frame, traces } = this;
    const layer = element("canvas", { className: "traces", ...this.layerSize() });
    const context = layer.getContext("2d", { willReadFrequently: true })!;
    const pen = traces.length > CROWD ? 1 : 1.25 * devicePixelRatio;
    const swap = () => {
      this.layer.replaceWith(layer);
      this.layer = layer;
    };
    // Old traces must not show against new axes. If these have barely moved, keeping them avoids a flicker.
    if (this.host.classList.contains("moved")) swap();
    this.events.laidOut(this.area);
    if (frame && this.backdrop.band) paintBand(layer, this.backdrop.band, frame.range);
    let due = performance.now() + SLICE_MS;
    for (const trace of traces) {
      paint(layer, trace, frame!, pen);
      context.getImageData(0, 0, 1, 1); // Rasterizes now, inside this slice, and not all at once in a later frame.
      if (performance.now() > due) {
        await new Promise((resolve) => setTimeout(resolve));
        if (painting !== this.paintings) return;
        due = performance.now() + SLICE_MS;
      }
    }
    swap();
    this.host.ariaBusy = "false";
    this.pointed();
  }

  private selected(): void {
    const { left, width } = this.plot.select;
    const dragged = width > 0 && this.pressedAt === undefined;
    if (dragged) this.zoom(this.plot.posToVal(left, "x"), this.plot.posToVal(left + width, "x"));
    this.plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
  }

  /** Takes shares of the width. */
  private zoom(from: number, to: number): void {
    if (!this.frame || this.backdrop.bins) return;
    const [start, end] = [timeAt(from, this.frame.range), timeAt(to, this.frame.range)];
    // A hand is not precise to more than three digits of the range's length.
    const step = 10n ** BigInt(Math.max(0, String(end - start).length - 3));
    this.events.zoom({ start: floorTo(start, step), end: floorTo(end + step - 1n, step) });
  }

  /** Finds the point under the mouse, if that is over this chart, and has every chart show its time. */
  private pointed(): void {
    const { left = -1, top = -1 } = this.plot.cursor;
    const { frame, traces } = this;
    if (!frame || left < 0) {
      this.showTime(undefined);
    } else if (this.area.matches(":hover")) {
      const size = { width: this.area.clientWidth, height: this.area.clientHeight };
      const spot = spotNear(traces, frame, { left, top }, size);
      const t = spot ? traces[spot.trace]!.t[spot.index]! : timeAt(left / size.width, frame.range);
      const linked = this.backdrop.bins ? [this] : [...plots].filter((plot) => !plot.backdrop.bins);
      for (const plot of linked) plot.showTime(t, plot === this ? spot : undefined);
    } else {
      this.showTime(this.time);
    }
  }

  private showTime(t: bigint | undefined, nearest?: Spot): void {
    const { frame, traces } = this;
    this.time = t;
    this.nearest = nearest;
    this.highlight(nearest?.trace);
    const points = frame && t !== undefined ? traces.map((trace) => pointNear(trace, t, frame.range)) : [];
    this.events.point({ points, nearest, time: t });
  }
}
