// The side bar's list of open alerts. It says that none is open only on a fresh answer that knows of every rule.
import { callJSON, fetchSeries } from "./api";
import { now } from "./clock";
import { exactDevice, exactSelector } from "./discover";
import { button, byId, element, setChildren } from "./dom";
import { exactEpisodes } from "./episodes";
import { plainly } from "./explain";
import { showList } from "./lists";
import { Roving } from "./roving";
import { deviceNames, type Series } from "./series";
import { floorTo, formatLength, formatTime, HOUR, MILLISECOND, MINUTE, SECOND } from "./time";
import type { PanelView, View } from "./view";

const ROWS_AT_ONCE = 200;
const REFRESH_MS = 5000;
/** An answer that was asked for longer ago than this no longer tells of the present. */
const FRESH_MS = 15_000;

interface Alert {
  rule: string;
  labels: Record<string, string>;
  since: number;
  fields: string[];
}

interface Listing {
  alerts: Alert[];
  /** In an outage, the time up to which the list is known. */
  until?: number;
  unevaluated?: boolean;
}

interface Reading extends Listing {
  /** Why rules are not running, as far as the user may know. */
  reasons: string[];
  /** By the node's clock, and by the browser's, which goes on while the machine sleeps. */
  askedAt: { node: bigint; browser: number };
}

export class Alerts {
  private readonly list = byId("open-alerts");
  private running = new AbortController();
  /** The last answer, or why there is none. */
  private known?: Reading | string;
  /** By what each shows, so that a refresh leaves the focus where it is. */
  private rows = new Map<string, HTMLElement>();
  private mostRows = ROWS_AT_ONCE;
  private readonly more = rowOf("", "Show older alerts", () => {
    const first = this.mostRows;
    this.mostRows += ROWS_AT_ONCE;
    this.draw();
    [...this.rows.values()][first]?.querySelector("button")?.focus();
  });

  constructor(
    private readonly choose: (settingsFor: (view: View) => Promise<Partial<View>>) => void,
    private readonly zone: () => string,
  ) {
    new Roving(this.list, ".row");
    byId("show-alerts").onclick = () => {
      showList("alerts");
      this.refresh();
    };
    const follow = () => {
      if (document.hidden) return;
      if (this.running.signal.aborted) this.refresh();
      else this.draw();
    };
    setInterval(follow, REFRESH_MS);
    document.addEventListener("visibilitychange", follow);
  }

  /** Takes away what was read with another token. */
  forget(): void {
    this.running.abort();
    this.known = undefined;
    this.draw();
  }

  async refresh(): Promise<void> {
    this.running.abort();
    if (byId("alerts").hidden) return;
    const running = new AbortController();
    this.running = running;
    this.draw();
    const known = await read(running.signal).catch(plainly);
    if (running.signal.aborted) return;
    running.abort();
    this.known = known;
    this.draw();
  }

  private draw(): void {
    const { known, rows: old } = this;
    this.rows = new Map();
    if (typeof known !== "object") {
      this.list.replaceChildren(...(known ? [doubt(`It is unknown which alerts are open. ${known}`)] : []));
      return;
    }
    const { alerts, unevaluated, reasons, askedAt } = known;
    const isOld = Math.abs(Date.now() - askedAt.browser) > FRESH_MS;
    const until = known.until ? BigInt(known.until) : isOld ? askedAt.node : undefined;
    const notes: HTMLElement[] = [];
    if (until !== undefined) {
      notes.push(
        doubt(
          `Alerts are unknown since ${formatTime(floorTo(until, SECOND), this.zone())}, so this list may be wrong.`,
        ),
      );
    } else if (unevaluated) notes.push(doubt("Some alerts are not being evaluated, so this list may be wrong."));
    else if (alerts.length === 0) notes.push(element("p", {}, "No alert is open."));
    const names = deviceNames(alerts.map(deviceOf));
    for (const [i, alert] of alerts.slice(0, this.mostRows).entries()) {
      const key = JSON.stringify([alert, names[i]]);
      const open = () => this.choose((view) => viewOf(alert, view));
      const row = old.get(key) ?? rowOf(`${alert.rule} ${names[i]}`, "Open the chart", open);
      row.lastElementChild!.textContent = formatLength(
        roughly(ageOf(alert, until && until > alert.since ? until : now())),
      );
      this.rows.set(key, row);
    }
    const rest = alerts.length - this.rows.size;
    this.more.firstElementChild!.textContent = `${rest.toLocaleString("en")} more`;
    notes.push(...reasons.map((reason) => element("p", {}, reason)));
    setChildren(this.list, [...notes, ...this.rows.values(), ...(rest > 0 ? [this.more] : [])]);
  }
}

async function read(signal: AbortSignal): Promise<Reading> {
  type Rules = { rules: { name: string; state: string; reason?: string }[] };
  const browser = Date.now();
  const [listing, { rules }] = await Promise.all([
    callJSON<Listing>("GET", "alerts", undefined, signal),
    // They only explain, and the list itself says whether it is whole.
    callJSON<Rules>("GET", "rules", undefined, signal).catch((): Rules => ({ rules: [] })),
  ]);
  listing.alerts.sort((a, b) => b.since - a.since);
  const reasons = rules.filter(({ reason }) => reason).map(({ name, state, reason }) => `${name}: ${state}: ${reason}`);
  return { ...listing, reasons, askedAt: { node: now() - BigInt(Date.now() - browser) * MILLISECOND, browser } };
}

const doubt = (text: string) => element("p", { className: "unknown" }, text);

function rowOf(text: string, title: string, onclick: () => void): HTMLElement {
  const open = Object.assign(button(text, title, onclick), { className: "open" });
  return element("div", { className: "row" }, open, element("span", { className: "count" }));
}

const deviceOf = (alert: Alert): Series => ({ name: "", labels: new Map(Object.entries(alert.labels)) });

const ageOf = (alert: Alert, at = now()) => at - BigInt(alert.since);

function roughly(length: bigint): bigint {
  const unit = [24n * HOUR, HOUR, MINUTE].find((each) => length >= each) ?? SECOND;
  return length < unit ? unit : (length / unit) * unit;
}

/** Adds a panel of the alert's fields, with its episodes below them, from a while before it began. */
async function viewOf(alert: Alert, view: View): Promise<Partial<View>> {
  const { signal } = new AbortController();
  const device = deviceOf(alert);
  const { series } = await fetchSeries([await exactDevice(device, signal)], 10_000, signal);
  const isNumber = (name: string) => series.some((s) => s.name === name);
  const exact = (names: string[]) => Promise.all(names.map((name) => exactSelector({ ...device, name }, signal)));
  const episodes = await exactEpisodes(alert.rule, device, signal);
  const panel: PanelView = {
    text: (await exact(alert.fields.filter(isNumber))).join("; ") || episodes,
    states: [episodes, ...(await exact(alert.fields.filter((name) => !isNumber(name))))].join("; "),
  };
  const others = view.panels.filter(({ text, states }) => text !== panel.text || states !== panel.states);
  const from = `now-${formatLength(roughly(2n * ageOf(alert) + HOUR))}`;
  return { panels: [panel, ...others], from, to: "now", live: view.live || 5 };
}
