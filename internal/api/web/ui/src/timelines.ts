// The timelines under a chart: a lane for each series, a line that reads out one span, and a key of the states.
import { StateColors } from "./colors";
import { button, element } from "./dom";
import { deviceOf, isEpisodes } from "./episodes";
import { Roving } from "./roving";
import { naturally, type Series, selectorOf, shortNames } from "./series";
import { columnsOf, type Span, stackOf, type Timeline, totalsOf, UNKNOWN } from "./states";
import { timePosition } from "./ticks";
import { formatLength, formatTime, type Range } from "./time";

/** In pixels. A column has 3 for each of the most states that it stacks. */
const LANE_HEIGHT = 18;
const MOST_STACKED = 6;
/** A finger finds a short span this many pixels away. */
const FINGER_REACH = 10;
const HINT = "Point at a state, tap it, or use the arrow keys.";

interface Lane extends Timeline {
  title: string;
  row: HTMLElement;
  canvas: HTMLCanvasElement;
  columns: Span[][];
}

interface Place {
  lane: Lane;
  span: Span;
  /** The other states in its column. */
  others?: string[];
}

/** What tells each timeline from the others, and its device from those of the chart's lines. */
function titlesOf(timelines: Timeline[], lines: Series[]): string[] {
  const all = [...timelines, ...lines].map((one) => ({ name: "", labels: deviceOf(one) }));
  const devices = [...new Map(all.map((device) => [selectorOf(device), device]))];
  const names = shortNames(devices.map(([, device]) => device));
  const named = timelines.some((one) => one.name !== timelines[0]!.name || isEpisodes(one));
  return timelines.map(({ name }, i) => {
    const device = devices.length > 1 && names[devices.findIndex(([key]) => key === selectorOf(all[i]!))];
    return [named && name, device].filter(Boolean).join(" · ") || name;
  });
}

export class Timelines {
  readonly root = element("div", { className: "timelines", hidden: true });
  private readonly list = element("div", {
    className: "lanes",
    tabIndex: 0,
    role: "application",
    ariaLabel: "Timelines. The arrow keys step through the states, and Enter zooms to one.",
  });
  private readonly reading = element("span", { role: "status" });
  private readonly zoomButton = button("Zoom", "Zoom to this state", () => this.zoomToChosen());
  private readonly marker = element("div", { className: "marker" });
  private readonly key = element("ul", { className: "states" });
  private readonly colors = new StateColors();
  private lanes: Lane[] = [];
  private entries = new Map<string, HTMLElement>();
  private range: Range = { start: 0n, end: 1n };
  private zone = "UTC";
  private width = 0;
  private chosen?: Place;
  /** The state beside which the others fade. */
  private sought?: string;

  constructor(private readonly zoom: (range: Range) => void) {
    this.root.append(this.list, element("div", { className: "reading" }, this.reading, this.zoomButton), this.key);
    new Roving(this.key, "li");
    this.list.onkeydown = (event) => this.press(event);
    this.list.ondblclick = () => this.zoomToChosen();
    this.list.onpointerleave = () => this.read(this.chosen);
  }

  /** The pixels that the titles need, left of the chart. */
  get gutter(): number {
    return Math.min(110, Math.max(0, ...this.lanes.map(({ title }) => 12 + 6 * title.length)));
  }

  show(timelines: Timeline[], lines: Series[], range: Range | undefined, zone: string): void {
    [this.range, this.zone] = [range ?? this.range, zone];
    this.root.hidden = timelines.length === 0;
    const titles = titlesOf(timelines, lines);
    this.lanes = timelines.map((one, i) => this.lane(one, titles[i]!)).sort((a, b) => naturally(a.title, b.title));
    const { scrollTop } = this.list;
    this.list.replaceChildren(...this.lanes.map(({ row }) => row));
    this.list.scrollTop = scrollTop;
    this.showKey(totalsOf(timelines));
    this.paint();
    this.choose(this.chosen && this.findAgain(this.chosen));
  }

  /** Puts the lanes under the area inside a chart's axes. */
  align({ offsetLeft, clientWidth }: HTMLElement): void {
    this.root.style.setProperty("--left", `${offsetLeft}px`);
    this.root.style.setProperty("--width", `${clientWidth}px`);
    this.fitTitles();
    if (clientWidth === this.width) return;
    this.width = clientWidth;
    this.paint();
  }

  /** If any title would be cut, each gets a line of its own. What tells it from the others may be anywhere in it. */
  private fitTitles(): void {
    const { scrollTop } = this.list;
    this.list.classList.remove("stacked");
    const isCut = ({ row: { firstElementChild: title } }: Lane) => title!.scrollWidth > title!.clientWidth;
    this.list.classList.toggle("stacked", this.lanes.some(isCut));
    this.list.scrollTop = scrollTop;
  }

  /** Carries the charts' cursor on through the lanes. */
  point(t: bigint | undefined): void {
    this.list.classList.toggle("crossed", t !== undefined);
    if (t !== undefined) this.list.style.setProperty("--cursor", `${100 * timePosition(t, this.range)}%`);
  }

  private lane(timeline: Timeline, title: string): Lane {
    const canvas = element("canvas");
    const label = element("span", { title: selectorOf(timeline) }, title);
    const row = element("div", { className: "lane" }, label, element("div", {}, canvas));
    const lane = { ...timeline, title, row, canvas, columns: [] };
    canvas.onpointermove = (event) => this.read(this.placeUnder(event, lane) ?? this.chosen);
    canvas.onpointerup = (event) => this.choose(this.placeUnder(event, lane));
    return lane;
  }

  /** A state keeps its entry, and so the focus, through refreshes. */
  private showKey(totals: Map<string, bigint>): void {
    const states = [...totals.keys()].sort(naturally);
    for (const [state, entry] of this.entries) if (!totals.has(state)) entry.remove();
    this.entries = new Map(states.map((state) => [state, this.entries.get(state) ?? this.entry(state)]));
    for (const [i, [state, entry]] of [...this.entries].entries()) {
      if (this.key.children[i] !== entry) this.key.insertBefore(entry, this.key.children[i] ?? null);
      entry.querySelector("small")!.textContent = formatLength(totals.get(state)!);
    }
  }

  private entry(state: string): HTMLElement {
    const press = button("", "Fade the other states", () => {
      this.sought = this.sought === state ? undefined : state;
      this.paint();
    });
    press.append(element("bdi", {}, state), " ", element("small"));
    press.classList.toggle("unknown", state === UNKNOWN);
    press.style.setProperty("--series", this.colors.of(state));
    return element("li", {}, press);
  }

  private paint(): void {
    const fading = this.sought !== undefined && this.entries.has(this.sought);
    for (const [state, entry] of this.entries) entry.firstElementChild!.ariaPressed = String(state === this.sought);
    for (const lane of this.lanes) {
      lane.columns = columnsOf(lane.spans, this.range, this.width);
      const context = Object.assign(lane.canvas, { width: this.width, height: LANE_HEIGHT }).getContext("2d")!;
      for (const [x, column] of lane.columns.entries()) {
        const states = stackOf(column, this.sought).map(({ state }) => state);
        const stripes = ["#000", "#fff", "#000", "#fff", "#000", "#fff"];
        const colors = states.length > MOST_STACKED ? stripes : states.map((state) => this.colors.of(state));
        context.globalAlpha = fading && states[0] !== this.sought ? 0.15 : 1;
        const top = (i: number) => Math.round((i * LANE_HEIGHT) / colors.length);
        for (const [i, color] of colors.entries()) {
          context.fillStyle = color;
          const height = top(i + 1) - top(i);
          // The unknown is only a thread, so that it cannot pass for a quiet state.
          const inset = color === this.colors.of(UNKNOWN) ? (height - 1) >> 1 : 0;
          context.fillRect(x, top(i) + inset, 1, height - 2 * inset);
        }
      }
    }
  }

  /** The span that is drawn at a pointer. A finger finds the column of the shortest that is near. */
  private placeUnder(event: PointerEvent, lane: Lane): Place | undefined {
    const [x, reach] = [Math.floor(event.offsetX), event.pointerType === "touch" ? FINGER_REACH : 0];
    const near = lane.columns.slice(Math.max(0, x - reach), x + reach + 1);
    const [shortest] = near.flat().sort((a, b) => Number(a.held - b.held));
    if (!shortest) return undefined;
    const stack = stackOf(near.find((column) => column.includes(shortest))!, this.sought);
    const span = stack[Math.floor((Math.max(0, event.offsetY) / LANE_HEIGHT) * stack.length)] ?? stack.at(-1)!;
    const others = new Set(near.flat().map(({ state }) => state));
    others.delete(span.state);
    return { lane, span, others: [...others] };
  }

  private findAgain({ lane: oldLane, span: old }: Place): Place | undefined {
    const lane = this.lanes.find((one) => selectorOf(one) === selectorOf(oldLane));
    const span = lane?.spans.find(({ state, start, end }) => state === old.state && start < old.end && end > old.start);
    return lane && span && { lane, span };
  }

  private press(event: KeyboardEvent): void {
    if (event.altKey || event.ctrlKey || event.metaKey) return;
    if (event.key === "Enter") this.zoomToChosen();
    if (event.key === "Escape") this.choose(undefined);
    const { lane: from = this.lanes[0]!, span: old } = this.chosen ?? {};
    const at = old ? from.spans.indexOf(old) : -1;
    const across = { ArrowLeft: Math.max(0, at - 1), ArrowRight: at + 1, Home: 0, End: from.spans.length - 1 }[
      event.key
    ];
    const down = { ArrowUp: -1, ArrowDown: 1 }[event.key];
    if (across === undefined && down === undefined) return;
    event.preventDefault();
    const lane = (old && down && this.lanes[this.lanes.indexOf(from) + down]) || from;
    const span = down ? lane.spans.find(({ end }) => !old || end > old.start) : lane.spans[across!];
    this.choose({ lane, span: span ?? lane.spans.at(-1)! });
    lane.row.scrollIntoView({ block: "nearest" });
  }

  private choose(place: Place | undefined): void {
    this.chosen = place;
    this.read(place);
  }

  private read(place: Place | undefined): void {
    this.zoomButton.hidden = !place || place.span !== this.chosen?.span;
    const text = place ? describe(place, this.range, this.zone) : HINT;
    if (text !== this.reading.textContent) Object.assign(this.reading, { textContent: text, title: text });
    this.marker.remove();
    if (!place) return;
    this.marker.style.left = `${100 * timePosition(place.span.start, this.range)}%`;
    this.marker.style.right = `${100 * (1 - timePosition(place.span.end, this.range))}%`;
    place.lane.canvas.after(this.marker);
  }

  private zoomToChosen(): void {
    if (!this.chosen) return;
    const { start, end } = this.chosen.span;
    const margin = (end - start + 1n) / 2n;
    this.zoom({ start: start - margin, end: end + margin });
  }
}

function describe({ lane, span, others = [] }: Place, range: Range, zone: string): string {
  const [length, from] = [span.end - span.start, formatTime(span.start, zone)];
  const cut = span.start === range.start || span === lane.spans.at(-1);
  const to = formatTime(span.end, zone);
  const held = `${cut ? "at least " : ""}${formatLength(span.held)}`;
  const when = span.held < length ? `${formatLength(span.held)} of the ${formatLength(length)}` : held;
  const beside = others.length > 0 ? `, beside ${others.join(", ")}` : "";
  return `${lane.title}: ${span.state} for ${when} from ${from} to ${to}${beside}`;
}
