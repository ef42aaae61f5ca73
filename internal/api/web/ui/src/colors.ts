// A series keeps its colour for as long as the page is open, in every panel where no other series has it.
import { UNKNOWN } from "./states";

const PALETTE = ["#3b82f6", "#f97316", "#10b981", "#e5486d", "#8b5cf6", "#d4a106", "#06b6d4", "#84a82b"];
/** By selector. */
const given = new Map<string, number>();

function colorOf(index: number): string {
  return PALETTE[index] ?? `hsl(${(index * 137.508) % 360} 62% ${46 + (index % 3) * 6}%)`;
}

/** A short name for a series in a link: its selector's FNV-1a hash. */
function tagOf(selector: string): string {
  let hash = 0x811c9dc5;
  for (const letter of selector) hash = Math.imul(hash ^ letter.codePointAt(0)!, 0x01000193);
  return (hash >>> 0).toString(36);
}

/** The colours of one panel. It remembers series that have left the range, as they may come back. */
export class Colors {
  private readonly own = new Map<string, number>();

  /**
   * A fresh page colours a panel's lines by their places. Any other colour comes of what was shown before, so a link
   * must pin it. This takes the link's pins, and returns those that it needs now.
   */
  of(selectors: string[], pins = ""): { colors: string[]; pins: string } {
    const tags = selectors.map(tagOf);
    const pinned = new Map([...pins.matchAll(/(\w+)\.(\d{1,5})/g)].map(([, tag, index]) => [tag!, Number(index)]));
    const indexes: (number | undefined)[] = selectors.map(() => undefined);
    const taken = new Set<number>();
    const offer = (wish: (selector: string, place: number) => number | undefined) => {
      for (const [place, selector] of selectors.entries()) {
        const index = indexes[place] === undefined ? wish(selector, place) : undefined;
        if (index === undefined || taken.has(index)) continue;
        taken.add(index);
        indexes[place] = index;
        this.own.set(selector, index);
        if (!given.has(selector) && !pinned.has(tags[place]!)) given.set(selector, index);
      }
    };
    offer((_, place) => pinned.get(tags[place]!));
    offer((selector) => this.own.get(selector));
    for (const index of this.own.values()) taken.add(index);
    offer((selector) => given.get(selector));
    offer((_, place) => place);
    let free = 0;
    offer(() => {
      while (taken.has(free)) free++;
      return free;
    });
    const needed = tags.flatMap((tag, place) => {
      const plain = indexes[place] === place && given.get(selectors[place]!) === place;
      return plain ? [] : [`${tag}.${indexes[place]}`];
    });
    return { colors: indexes.map((index) => colorOf(index!)), pins: needed.join("-") };
  }
}

/** People read a meaning into these colours, so only states that have it get them. */
const TELLING: [RegExp, string][] = [
  [/^(|0|none|off|false|no alarms?|no alert)$/i, "#8490a540"],
  [/^(1|run|running|producing|on|true|ok|good|normal)$/i, "#5cc49a"],
  [/^(fault|faulted|error|failed|alarm|alert|trip|tripped|bad)$/i, "#dc2626"],
  [/^(idle|standby|ready|waiting)$/i, "#8490a5"],
];
const NEUTRAL = ["#2563eb", "#f97316", "#8b5cf6", "#eab308", "#22c3e6", "#d946ef", "#92400e", "#155e75"];

/** By state, for as long as the page is open. No two have the same. */
const neutral = new Map<string, string>();

function neutralOf(state: string): string {
  if (!neutral.has(state)) {
    const first = Number.parseInt(tagOf(state), 36) % NEUTRAL.length;
    const taken = new Set(neutral.values());
    const free = [...NEUTRAL.slice(first), ...NEUTRAL].find((color) => !taken.has(color));
    neutral.set(state, free ?? colorOf(PALETTE.length + neutral.size));
  }
  return neutral.get(state)!;
}

/** The colours of one panel's states. No two share one, and a state has the same in all panels, unless another of its meaning came first. */
export class StateColors {
  private readonly own = new Map([[UNKNOWN, "#a0a8b8"]]);

  of(state: string): string {
    if (!this.own.has(state)) {
      const telling = TELLING.find(([words]) => words.test(state))?.[1];
      this.own.set(state, telling && ![...this.own.values()].includes(telling) ? telling : neutralOf(state));
    }
    return this.own.get(state)!;
  }
}
