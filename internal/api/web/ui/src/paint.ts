// Draws traces. Each keeps its own times: one axis shared by 200 series would hold 200 times as many cells.
import type { Course, Trace } from "./gaps";
import { timePosition, type ValueScale } from "./ticks";
import type { Range } from "./time";

/** Points are marked once they are this many pixels apart on average. */
const MARK_SPACING = 8;
/** A line is noisy if it climbs and falls this many times the chart's width in all. */
const NOISY_TRAVEL = 20;
/** An outage narrower than this many pixels is hard to see as a break, so it gets a wedge of this size on the axis. */
const WEDGE = 7;
/** A line that climbs this many heights of the chart in one width looks like a spike. */
const STEEP = 8;
/** The dashes of a line that is only said to go on. */
const DASHES = [2, 2];

export interface Frame {
  range: Range;
  scale: ValueScale;
}

/**
 * Draws a trace across the whole canvas, with a pen this many device pixels wide. A noisy one looks solid anyway, so it
 * gets a pen of one pixel, which the browser rasterizes many times faster.
 */
export function paint(canvas: HTMLCanvasElement, trace: Trace, frame: Frame, pen: number): void {
  const { width, height } = canvas;
  const context = canvas.getContext("2d")!;
  const wedges = new Path2D();
  const markAll = trace.t.length * MARK_SPACING * devicePixelRatio < width;
  const radius = 2 * devicePixelRatio;
  const wedge = WEDGE * devicePixelRatio;
  let travel = 0;
  let [lastX, lastY, lastWedge] = [0, 0, -1];
  const heightOf = (value: number) => (1 - (trace.scale ?? frame.scale).position(value)) * height;
  context.beginPath();
  const level = new Path2D();
  // A line runs on towards a point beyond the edge. Where that would be steep or out of sight, it stays level.
  const runOn = (i: number, edge: number, value: number) => {
    const [x, y] = [timePosition(trace.t[i]!, frame.range) * width, heightOf(trace.v[i]!)];
    const inSight = heightOf(value) >= 0 && heightOf(value) <= height;
    const gentle = inSight && Math.abs(heightOf(value) - y) / height <= (STEEP * Math.abs(edge - x)) / width;
    const path = gentle ? context : level;
    path.moveTo(edge, gentle ? heightOf(value) : y);
    path.lineTo(x, y);
  };
  if (trace.t.length > 0) {
    if (trace.enters !== undefined) runOn(0, 0, trace.enters);
    if (trace.leaves !== undefined) runOn(trace.t.length - 1, width, trace.leaves);
  } else if (trace.enters !== undefined && trace.leaves !== undefined) {
    context.moveTo(0, heightOf(trace.enters));
    context.lineTo(width, heightOf(trace.leaves));
  }
  const xOf = (t: bigint) => timePosition(t, frame.range) * width;
  // One path of many marks takes far longer to fill than each by itself, and a pixel needs only one.
  const marked = new Set<number>();
  const mark = (x: number, y: number) => {
    const pixel = Math.round(y) * (width + 1) + Math.round(x);
    if (marked.has(pixel)) return;
    marked.add(pixel);
    const dot = new Path2D();
    dot.arc(x, y, radius, 0, 2 * Math.PI);
    context.fill(dot);
  };
  context.fillStyle = trace.color!;
  const course = trace.held ?? trace;
  for (let i = 0; i < course.t.length; i++) {
    const [x, y] = [xOf(course.t[i]!), heightOf(course.v[i]!)];
    const starts = i === 0 || course.breaks.has(i - 1);
    if (starts) context.moveTo(x, y);
    else context.lineTo(x, y);
    const middle = (lastX + x) / 2;
    if (i > 0 && starts && x - lastX < wedge && middle - lastWedge >= 1) {
      wedges.moveTo(middle - wedge / 2, height);
      wedges.lineTo(middle, height - wedge);
      wedges.lineTo(middle + wedge / 2, height);
      lastWedge = middle;
    }
    lastX = x;
    travel += Math.abs(y - lastY);
    lastY = y;
    // A run with no width would otherwise be invisible.
    const alone = starts && (i > 0 || trace.enters === undefined);
    if (alone && runWidth(course, i, frame.range) * width < 1) mark(x, y);
  }
  if (markAll) for (const [i, t] of trace.t.entries()) mark(xOf(t), heightOf(trace.v[i]!));
  context.strokeStyle = trace.color!;
  context.lineWidth = travel > NOISY_TRAVEL * width ? 1 : pen;
  context.lineJoin = "bevel";
  context.stroke();
  context.fill(wedges);
  context.setLineDash(DASHES.map((length) => length * devicePixelRatio));
  context.stroke(level);
  context.setLineDash([]);
}

/** The share of the range covered by the unbroken run that starts at a point. */
function runWidth(trace: Course, first: number, range: Range): number {
  let last = first;
  while (last < trace.t.length - 1 && !trace.breaks.has(last)) last++;
  return timePosition(trace.t[last]!, range) - timePosition(trace.t[first]!, range);
}
