// A series keeps its colour for as long as the page is open, in every panel where no other series has it.

const PALETTE = ["#3b82f6", "#f97316", "#10b981", "#e5486d", "#8b5cf6", "#d4a106", "#06b6d4", "#84a82b"];
/** By selector. */
const given = new Map<string, number>();

function colorOf(index: number): string {
  return PALETTE[index] ?? `hsl(${(index * 137.508) % 360} 62% ${46 + (index % 3) * 6}%)`;
}

/** The colours of one panel. It remembers series that have left the range, as they may come back. */
export class Colors {
  private readonly own = new Map<string, number>();

  of(selectors: string[]): string[] {
    const taken = new Set(this.own.values());
    const take = (selector: string, index: number) => {
      taken.add(index);
      this.own.set(selector, index);
      if (!given.has(selector)) given.set(selector, index);
    };
    for (const selector of selectors) {
      const usual = given.get(selector);
      if (!this.own.has(selector) && usual !== undefined && !taken.has(usual)) take(selector, usual);
    }
    let free = 0;
    return selectors.map((selector) => {
      while (taken.has(free)) free++;
      if (!this.own.has(selector)) take(selector, free);
      return colorOf(this.own.get(selector)!);
    });
  }
}
