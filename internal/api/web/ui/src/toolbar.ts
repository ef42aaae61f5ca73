// The controls above the panels. They show a view and ask for changes to it.
import { now } from "./clock";
import { button, byId, cancelOnEscape, element } from "./dom";
import { formatTime, formatUTC, parseRelative, parseTyped } from "./time";
import { following, METHODS, type View } from "./view";

const PRESETS = ["5m", "1h", "6h", "1d", "7d", "30d", "90d"];
const LIVE_SECONDS = 5;

export interface ToolbarActions {
  change(settings: Partial<View>): void;
  /** Moves each end of the range by this many halves of its length. */
  move(start: bigint, end: bigint): void;
  fit(): void;
  refresh(): void;
}

export class Toolbar {
  private readonly from = byId<HTMLInputElement>("from");
  private readonly to = byId<HTMLInputElement>("to");
  private readonly presets: HTMLElement[];
  private readonly zone = choice("zone", [
    ["local", "Local time"],
    ...[...new Set(["UTC", ...Intl.supportedValuesOf("timeZone")])].map((zone): Option => [zone, zone]),
  ]);
  private readonly gaps = choice("gaps", [
    ["auto", "Gaps: auto"],
    ["off", "Gaps: joined"],
    ...["1s", "10s", "1m", "10m", "1h", "1d"].map((length): Option => [length, `Gaps over ${length}`]),
  ]);
  private readonly columns = choice("columns", [
    ["0", "Fit"],
    ...["1", "2", "3", "4"].map((count): Option => [count, `${count} wide`]),
  ]);

  constructor(
    actions: ToolbarActions,
    private readonly current: () => View,
  ) {
    const { change } = actions;
    this.presets = PRESETS.map((length) =>
      button(length, `The last ${length}`, () => change({ from: `now-${length}`, to: "now" })),
    );
    byId("presets").append(
      ...this.presets,
      button("All", "The range that holds every point of these panels", actions.fit),
    );
    byId("range").onsubmit = (event) => {
      event.preventDefault();
      change({});
    };
    for (const end of ["from", "to"] as const) cancelOnEscape(this[end], () => shownAs(current()[end], current().tz));
    byId("earlier").onclick = () => actions.move(-1n, -1n);
    byId("wider").onclick = () => actions.move(-1n, 1n);
    byId("later").onclick = () => actions.move(1n, 1n);
    for (const method of METHODS.keys()) byId(method).onclick = () => change({ method });
    byId("refresh").onclick = actions.refresh;
    byId("live").onclick = () => {
      const view = { ...current(), ...this.typed() };
      change(current().live ? { ...view, live: 0 } : { ...view, ...following(view, now()), live: LIVE_SECONDS });
    };
    this.zone.onchange = () => {
      // A link may give its range on the old zone's clocks.
      const view = { ...current(), ...this.typed() };
      const [from, to] = [view.from, view.to].map((end) => rewrite(end, view.tz, formatUTC));
      change({ ...view, from, to, tz: this.zone.value });
    };
    this.gaps.onchange = () => change({ gaps: this.gaps.value });
    this.columns.onchange = () => change({ cols: Number(this.columns.value) });
  }

  /** What the boxes hold, if it was edited. Typing a fixed end holds the view still, as a zoom does. */
  typed(): Partial<View> {
    const view = this.current();
    if (this.from.value === shownAs(view.from, view.tz) && this.to.value === shownAs(view.to, view.tz)) return {};
    const [from, to] = [rewrite(this.from.value, view.tz, formatUTC), rewrite(this.to.value, view.tz, formatUTC)];
    return { from, to, live: to.startsWith("now") ? view.live : 0 };
  }

  show(view: View): void {
    for (const end of ["from", "to"] as const) {
      this[end].value = shownAs(view[end], view.tz);
      this[end].title = this[end].value;
    }
    for (const [i, preset] of this.presets.entries()) {
      preset.ariaPressed = String(view.from === `now-${PRESETS[i]}` && view.to === "now");
    }
    for (const method of METHODS.keys()) byId(method).ariaPressed = String(view.method === method);
    byId("live").ariaPressed = String(view.live > 0);
    byId("live").title = `Refresh every ${view.live || LIVE_SECONDS} s`;
    select(this.zone, view.tz);
    select(this.gaps, view.gaps);
    select(this.columns, String(view.cols));
  }
}

type Option = [value: string, text: string];

function choice(id: string, options: Option[]): HTMLSelectElement {
  const list = byId<HTMLSelectElement>(id);
  list.append(...options.map(([value, text]) => element("option", { value }, text)));
  return list;
}

function select(list: HTMLSelectElement, value: string): void {
  if (![...list.options].some((option) => option.value === value)) list.append(element("option", { value }, value));
  list.value = value;
}

function shownAs(text: string, zone: string): string {
  return rewrite(text, zone, (t) => formatTime(t, zone));
}

/** Writes a fixed time in another form. Other text is kept: if it is invalid, loading the view says why. */
function rewrite(text: string, zone: string, format: (t: bigint) => string): string {
  const trimmed = text.trim();
  try {
    return parseRelative(trimmed) === undefined ? format(parseTyped(trimmed, zone, 0n)) : trimmed;
  } catch {
    return trimmed;
  }
}
