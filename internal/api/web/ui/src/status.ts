// The line under the panels, which says how old the charts are.
import { RETRY_SECONDS } from "./api";
import { floorTo, formatTime, parseRelative, SECOND } from "./time";
import type { View } from "./view";

/** How far the panels of one load have come. */
export interface Progress {
  shown: number;
  failed: number;
  /** Whether something failed for a reason that may pass. */
  retries: boolean;
  /** Nothing is then asked again until the user signs in. */
  signedOut?: boolean;
  /** When the node read the snapshot, by its own clock. */
  readAt?: bigint;
}

export function statusLine({ shown, failed, retries, signedOut, readAt }: Progress, view: View): string {
  const { length } = view.panels;
  const read = readAt === undefined ? "read" : `read at ${formatTime(floorTo(readAt, SECOND), view.tz)}`;
  const parts: string[] = [];
  if (shown === length) parts.push(`One snapshot, ${read}.`);
  else if (shown > 0) parts.push(`${shown} of ${length} panels ${read}.`);
  if (failed > 0) parts.push(failed === length ? "No chart could be read." : `${failed} of ${length} failed.`);
  if ((view.live || retries) && failed > 0 && !signedOut)
    parts.push(`Trying again every ${view.live || RETRY_SECONDS} s.`);
  if (view.live && parseRelative(view.to) === undefined)
    parts.push("The range is fixed: only points inside it appear.");
  if (shown === length) parts.push("Drag to zoom in, double-click to zoom out.");
  return parts.join(" ");
}
