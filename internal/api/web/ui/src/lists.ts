// The side bar's lists, which mend themselves after an outage.
import { mayPass, RETRY_SECONDS } from "./api";
import { byId, element, setChildren } from "./dom";
import { plainly } from "./explain";

/** Fills a list with rows. If they cannot be read it says why, and tries again while that may help. */
export async function fillList(list: HTMLElement, read: () => Promise<HTMLElement[]>, signal: AbortSignal) {
  const rows = await read().catch((error) => {
    const again = () => !signal.aborted && list.isConnected && !list.hidden && fillList(list, read, signal);
    if (mayPass(error)) setTimeout(again, RETRY_SECONDS * 1000);
    return [element("p", {}, plainly(error))];
  });
  if (!signal.aborted) setChildren(list, rows);
}

/** Shows one list, and hides the others. */
export function showList(shown: "series" | "fleet" | "alerts"): void {
  for (const id of ["series", "fleet", "alerts"]) {
    byId(id).hidden = id !== shown;
    byId(`show-${id}`).ariaPressed = String(id === shown);
  }
}
