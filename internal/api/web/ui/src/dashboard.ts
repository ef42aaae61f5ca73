// Keeps the panels in step with the view in the URL. Every change goes through the URL, so Back undoes it.
import { fetchChart, fetchClock, mayPass, type Question, RETRY_SECONDS, Refusal } from "./api";
import { dateOf, now } from "./clock";
import { exactSelector, extentOf, suggestPanels } from "./discover";
import { byId } from "./dom";
import { plainly } from "./explain";
import { gapThreshold } from "./gaps";
import { learnPaces } from "./pace";
import { Panel, type PanelActions } from "./panel";
import { askTogether } from "./refresh";
import { Search } from "./search";
import { type Series, splitSelectors } from "./series";
import { type Progress, statusLine } from "./status";
import { clamp, HOUR, parseRelative, type Range } from "./time";
import { offerSignIn } from "./token";
import { Toolbar } from "./toolbar";
import { formatView, parseView, pinned, resolve, type View } from "./view";

const POINTS = 1500;

export class Dashboard {
  private view = parseView("");
  private panels: Panel[] = [];
  /** The range on screen, if the view is valid. */
  private range?: Range;
  private loading = new AbortController();
  private nextRefresh = 0;
  private overdue?: () => void;
  /** How often it has looked in vain for something to show. */
  private suggestions = 0;

  private readonly toolbar = new Toolbar(
    {
      change: (settings) => this.change(settings),
      move: (start, end) => this.move(start, end),
      fit: () => this.fit(this.view.panels),
      refresh: (settings) => {
        this.search.run();
        this.change(settings);
      },
    },
    () => this.view,
  );

  private readonly search = new Search({
    open: (what) => withSelector(what, (text) => this.open(text)),
    addToLast: (what) => withSelector(what, (text) => this.addToLast(text)),
  });

  private readonly panelActions: PanelActions = {
    edit: (panel, text) => this.change({ panels: this.panels.map((other) => (other === panel ? text : other.text)) }),
    open: (series) => withSelector(series, (text) => this.open(text)),
    fit: (panel) => this.fit([panel.text]),
    zoom: (range) => this.change(pinned(range)),
    zoomOut: () => this.move(-1n, 1n),
  };

  async start(): Promise<void> {
    addEventListener("popstate", () => this.follow());
    document.addEventListener("visibilitychange", () => {
      if (this.overdue && !document.hidden) this.overdue();
      else if (this.view.live && !document.hidden) this.load("loading");
    });
    offerSignIn(() => this.begin());
    await this.begin();
  }

  private async begin(): Promise<void> {
    this.search.run();
    await fetchClock();
    if (location.hash.length > 1) return this.follow();
    this.toolbar.show(this.view);
    await this.suggest();
  }

  /** Finds something to show, and keeps looking until there is something or the user has chosen. */
  private async suggest(): Promise<void> {
    const signal = this.restart();
    try {
      const panels = await suggestPanels(signal);
      const extent = await extentOf(panels, signal);
      const when = extent && extent.end < now() - HOUR ? pinned(extent) : { live: 5 };
      if (panels.length > 0) {
        history.replaceState(null, "", formatView({ ...this.view, panels, ...when }));
        if (this.suggestions > 0) this.search.run();
        return this.follow();
      }
      notify("");
      byId("welcome").hidden = false;
    } catch (error) {
      if (signal.aborted) return;
      notify(plainly(error));
      if (!mayPass(error)) return;
    }
    this.suggestions++;
    this.later(RETRY_SECONDS, () => this.suggest());
  }

  /** Cancels whatever is under way or planned, and returns the signal of what comes next. */
  private restart(): AbortSignal {
    this.loading.abort();
    this.loading = new AbortController();
    clearTimeout(this.nextRefresh);
    this.overdue = undefined;
    return this.loading.signal;
  }

  /** A hidden tab does nothing until it is seen again. */
  private later(seconds: number, work: () => void): void {
    this.nextRefresh = window.setTimeout(() => {
      if (!document.hidden) work();
      else if (!this.view.live) this.overdue = work;
    }, seconds * 1000);
  }

  private change(settings: Partial<View>): void {
    const fragment = formatView({ ...this.view, ...settings });
    if (fragment !== location.hash) history.pushState(null, "", fragment);
    this.follow();
  }

  private open(text: string): void {
    this.change({ panels: [...this.view.panels, text] });
    this.panels.at(-1)?.root.scrollIntoView({ block: "nearest" });
  }

  private addToLast(text: string): void {
    const { panels } = this.view;
    this.change({ panels: [...panels.slice(0, -1), [...panels.slice(-1), text].join("; ")] });
  }

  private move(start: bigint, end: bigint): void {
    if (!this.range) return;
    const half = (this.range.end - this.range.start + 1n) / 2n;
    this.change(pinned({ start: this.range.start + start * half, end: this.range.end + end * half }));
  }

  private async fit(panels: string[]): Promise<void> {
    // A live refresh must not cancel the search for the range, but a change of view overrules it.
    const { view } = this;
    try {
      const extent = await extentOf(panels, new AbortController().signal);
      if (view !== this.view) return;
      if (extent) this.change(pinned(extent));
      else notify("No series with points matches.");
    } catch (error) {
      if (view === this.view) notify(plainly(error));
    }
  }

  /** Shows the view that is in the URL. */
  private follow(): void {
    this.view = parseView(location.hash);
    const spare = [...this.panels];
    this.panels = this.view.panels.map((text) => {
      const kept = spare.findIndex((panel) => panel.text === text);
      return kept >= 0 ? spare.splice(kept, 1)[0]! : new Panel(text, this.panelActions);
    });
    for (const panel of spare) panel.destroy();
    const grid = byId("panels");
    for (const [i, { root }] of this.panels.entries()) {
      if (grid.children[i] !== root) grid.insertBefore(root, grid.children[i] ?? null);
    }
    grid.style.gridTemplateColumns = this.view.cols ? `repeat(${this.view.cols}, minmax(0, 1fr))` : "";
    byId("welcome").hidden = this.panels.length > 0;
    this.toolbar.show(this.view);
    this.load("loading");
  }

  /** Cancels whatever is under way, and charts every panel on a fresh snapshot. */
  private async load(state: "loading" | "refreshing"): Promise<void> {
    const { view, panels } = this;
    const signal = this.restart();
    notify("");
    if (state === "loading") byId("status").textContent = "";
    let range: Range;
    try {
      range = this.range = resolve(view, now());
    } catch (error) {
      this.range = undefined;
      for (const panel of panels) panel.fail(error, view, undefined);
      return notify(plainly(error));
    }
    for (const panel of panels) panel.wait(state);
    const questions = panels.map((panel) => questionFor(panel.text, view, range));
    const answers = askTogether(questions, (question, i) => {
      const ask = (neighbours: boolean) =>
        fetchChart({ ...question, neighbours }, signal, view.live ? panels[i]!.held : undefined);
      return ask(true).catch((error) => (missesOnlyOutside(error, range) ? ask(false) : Promise.reject(error)));
    });
    const progress: Progress = { shown: 0, failed: 0, retries: false };
    const noteRetry = (error: unknown): undefined => {
      progress.retries ||= mayPass(error);
    };
    const shown = panels.map(async (panel, i) => {
      let annotated: Promise<void> | undefined;
      try {
        const answer = await answers[i]!;
        const paces = view.gaps === "auto" ? await learnPaces(answer, signal).catch(noteRetry) : undefined;
        if (signal.aborted) return;
        this.range = { start: answer.start, end: answer.end };
        panel.show(answer, paces, view, questions[i]!.method);
        annotated = panel.annotate(answer, signal).catch(noteRetry);
        progress.shown++;
        progress.readAt ??= dateOf(answer.headers);
      } catch (error) {
        if (signal.aborted) return;
        panel.fail(error, view, range);
        progress.failed++;
        noteRetry(error);
      }
      byId("status").textContent = statusLine(progress, view);
      await annotated;
    });
    await Promise.all(shown);
    if (signal.aborted || !(view.live || progress.retries)) return;
    this.later(view.live || RETRY_SECONDS, () => this.load("refreshing"));
  }
}

/** Whether a chart failed only for want of its neighbours. */
function missesOnlyOutside(error: unknown, range: Range): boolean {
  const unreachable = error instanceof Refusal ? error.unreachable : [];
  return unreachable.length > 0 && unreachable.every(({ start, end }) => end <= range.start || start >= range.end);
}

function questionFor(text: string, view: View, range: Range): Question {
  // The node works out relative times, since the browser's clock may be wrong.
  const bound = (text: string, fixed: bigint) => {
    const distance = parseRelative(text);
    if (distance === undefined || clamp(distance) !== distance) return fixed;
    return distance === 0n ? "now" : `now${distance > 0n ? "+" : ""}${distance}ns`;
  };
  return {
    series: splitSelectors(text),
    start: bound(view.from, range.start),
    end: bound(view.to, range.end),
    method: view.live && view.method === "lttb" ? "lttb-time" : view.method,
    points: POINTS,
    // Columns that slide with the clock would shimmer, and share nothing with the last refresh.
    align: (view.live > 0 && view.method === "m4") || undefined,
    gaps: clamp(gapThreshold(view.gaps, range.end - range.start)) || undefined,
  };
}

/** Passes on selectors as they are, and a series as the selector of it alone. */
function withSelector(what: string | Series, use: (text: string) => void): void {
  if (typeof what === "string") use(what);
  else exactSelector(what, new AbortController().signal).then(use, (error) => notify(plainly(error)));
}

function notify(text: string): void {
  Object.assign(byId("notice"), { textContent: text, hidden: text === "" });
}
