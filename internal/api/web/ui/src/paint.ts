// Draws traces. Each keeps its own times: one axis shared by 200 series would hold 200 times as many cells.
import type { Trace } from "./gaps";
import { timePosition, type ValueScale } from "./ticks";
import type { Range } from "./time";

const PALETTE = ["#3b82f6", "#f97316", "#10b981", "#e5486d", "#8b5cf6", "#d4a106", "#06b6d4", "#84a82b"];
/** Points are marked once they are this many pixels apart on average. */
const MARK_SPACING = 8;
/** A line is noisy if it climbs and falls this many times the chart's width in all. */
const NOISY_TRAVEL = 20;
/** An outage narrower than this many pixels is hard to see as a break, so it gets a wedge of this size on the axis. */
const WEDGE = 7;

export function colorOf(index: number): string {
  return PALETTE[index] ?? `hsl(${(index * 137.508) % 360} 62% ${46 + (index % 3) * 6}%)`;
}

export interface Frame {
  range: Range;
  scale: ValueScale;
}

/**
 * Draws a trace across the whole canvas, with a pen this many device pixels wide. A noisy one looks solid anyway, so it
 * gets a pen of one pixel, which the browser rasterizes many times faster.
 */
export function paint(canvas: HTMLCanvasElement, trace: Trace, frame: Frame, color: string, pen: number): void {
  const { width, height } = canvas;
  const context = canvas.getContext("2d")!;
  const marks = new Path2D();
  const markAll = trace.t.length * MARK_SPACING * devicePixelRatio < width;
  const radius = 2 * devicePixelRatio;
  const wedge = WEDGE * devicePixelRatio;
  let travel = 0;
  let [lastX, lastY] = [0, 0];
  context.beginPath();
  for (let i = 0; i < trace.t.length; i++) {
    const x = timePosition(trace.t[i]!, frame.range) * width;
    const y = (1 - frame.scale.position(trace.v[i]!)) * height;
    const starts = i === 0 || trace.breaks.has(i - 1);
    if (starts) context.moveTo(x, y);
    else context.lineTo(x, y);
    if (i > 0 && starts && x - lastX < wedge) {
      const middle = (lastX + x) / 2;
      marks.moveTo(middle - wedge / 2, height);
      marks.lineTo(middle, height - wedge);
      marks.lineTo(middle + wedge / 2, height);
    }
    lastX = x;
    travel += Math.abs(y - lastY);
    lastY = y;
    // A run with no width would otherwise be invisible.
    if (markAll || (starts && runWidth(trace, i, frame.range) * width < 1)) {
      marks.moveTo(x + radius, y);
      marks.arc(x, y, radius, 0, 2 * Math.PI);
    }
  }
  context.strokeStyle = color;
  context.fillStyle = color;
  context.lineWidth = travel > NOISY_TRAVEL * width ? 1 : pen;
  context.lineJoin = "bevel";
  context.stroke();
  context.fill(marks);
}

/** The share of the range covered by the unbroken run that starts at a point. */
function runWidth(trace: Trace, first: number, range: Range): number {
  let last = first;
  while (last < trace.t.length - 1 && !trace.breaks.has(last)) last++;
  return timePosition(trace.t[last]!, range) - timePosition(trace.t[first]!, range);
}
