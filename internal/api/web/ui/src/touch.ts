// Zooming by touch: drag one finger across a span, or pinch with two.

/** A finger that moves less than this many pixels has only tapped. */
const SLOP = 8;

/** Spans are in shares of the area's width. */
export interface TouchEvents {
  preview(from: number, to: number): void;
  zoom(from: number, to: number): void;
}

export function watchTouches(area: HTMLElement, events: TouchEvents): void {
  const fingers = new Map<number, { from: number; to: number }>();
  const placeOf = (event: PointerEvent) => (event.clientX - area.getBoundingClientRect().left) / area.clientWidth;
  const span = (): [number, number] | undefined => {
    const [a, b] = fingers.values();
    const far = (x: number, y: number) => Math.abs(x - y) * area.clientWidth >= SLOP;
    if (!a || (!far(a.from, a.to) && !(b && far(b.from, b.to)))) return undefined;
    if (!b) return [Math.max(0, Math.min(a.from, a.to)), Math.min(1, Math.max(a.from, a.to))];
    // The times that were under the fingers stay under them.
    const length = (b.from - a.from) / (b.to - a.to);
    return far(a.to, b.to) && length > 0 ? [a.from - a.to * length, a.from + (1 - a.to) * length] : undefined;
  };
  const end = () => {
    fingers.clear();
    events.preview(0, 0);
  };
  area.onpointerdown = (event) => {
    if (event.pointerType === "touch") fingers.set(event.pointerId, { from: placeOf(event), to: placeOf(event) });
  };
  area.onpointermove = (event) => {
    const finger = fingers.get(event.pointerId);
    if (!finger) return;
    finger.to = placeOf(event);
    const [from, to] = span() ?? [0, 0];
    events.preview(Math.max(0, from), Math.min(1, to));
  };
  area.onpointerup = (event) => {
    if (!fingers.has(event.pointerId)) return;
    const chosen = span();
    end();
    if (chosen) events.zoom(...chosen);
  };
  area.onpointercancel = end;
}
