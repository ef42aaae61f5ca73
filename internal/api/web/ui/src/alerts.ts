// The side bar's list of open alerts.
import { callJSON, fetchSeries } from "./api";
import { now } from "./clock";
import { exactDevice, exactSelector } from "./discover";
import { button, byId, element } from "./dom";
import { fillList, showList } from "./lists";
import { labelMatchers, type Series, selector, shortNames } from "./series";
import { formatLength, HOUR, MINUTE, SECOND } from "./time";
import type { PanelView, View } from "./view";

const MAX_ROWS = 200;
const REFRESH_MS = 5000;

interface Alert {
  rule: string;
  labels: Record<string, string>;
  since: number;
  fields: string[];
}

export class Alerts {
  private running = new AbortController();
  /** By what each shows, so that a refresh leaves the focus where it is. */
  private rows = new Map<string, HTMLElement>();

  constructor(private readonly choose: (settingsFor: (view: View) => Promise<Partial<View>>) => void) {
    byId("show-alerts").onclick = () => {
      showList("alerts");
      this.refresh();
    };
    setInterval(() => !document.hidden && this.running.signal.aborted && this.refresh(), REFRESH_MS);
  }

  async refresh(): Promise<void> {
    this.running.abort();
    if (byId("alerts").hidden) return;
    const running = new AbortController();
    this.running = running;
    await fillList(byId("open-alerts"), () => this.read(running.signal), running.signal);
    running.abort();
  }

  private async read(signal: AbortSignal): Promise<HTMLElement[]> {
    const [{ alerts }, { rules }] = await Promise.all([
      callJSON<{ alerts: Alert[] }>("GET", "alerts", undefined, signal),
      callJSON<{ rules: { name: string; state: string; reason?: string }[] }>("GET", "rules", undefined, signal),
    ]);
    const notes = rules.filter(({ reason }) => reason).map(({ name, state, reason }) => `${name}: ${state}: ${reason}`);
    if (alerts.length === 0) notes.push("No alert is open.");
    if (alerts.length > MAX_ROWS) notes.push(`These are the newest ${MAX_ROWS} of ${alerts.length} alerts.`);
    const shown = alerts.sort((a, b) => b.since - a.since).slice(0, MAX_ROWS);
    const names = shortNames(shown.map(deviceOf));
    const rows = new Map<string, HTMLElement>();
    for (const [i, alert] of shown.entries()) {
      const key = JSON.stringify([alert, names[i]]);
      const row = this.rows.get(key) ?? this.row(alert, names[i]!);
      row.lastElementChild!.textContent = formatLength(roughly(ageOf(alert)));
      rows.set(key, row);
    }
    this.rows = rows;
    return [...notes.map((note) => element("p", {}, note)), ...rows.values()];
  }

  private row(alert: Alert, device: string): HTMLElement {
    const open = button(`${alert.rule} ${device}`, "Open the chart", () => this.choose((view) => viewOf(alert, view)));
    open.className = "open";
    return element("div", { className: "row" }, open, element("span", { className: "count" }));
  }
}

const deviceOf = (alert: Alert): Series => ({ name: "", labels: new Map(Object.entries(alert.labels)) });

const ageOf = (alert: Alert) => now() - BigInt(alert.since);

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
  const labels = new Map(device.labels).set("_measurement", "_alerts");
  const source = device.labels.get("_measurement");
  if (source) labels.set("_source_measurement", source);
  const episodes = selector(alert.rule, labelMatchers({ name: alert.rule, labels }));
  const panel: PanelView = {
    text: (await exact(alert.fields.filter(isNumber))).join("; ") || episodes,
    states: [episodes, ...(await exact(alert.fields.filter((name) => !isNumber(name))))].join("; "),
  };
  const others = view.panels.filter(({ text, states }) => text !== panel.text || states !== panel.states);
  const from = `now-${formatLength(roughly(2n * ageOf(alert) + HOUR))}`;
  return { panels: [panel, ...others], from, to: "now", live: view.live || 5 };
}
