// Keeps the panels in step with the view in the URL. Every change goes through the URL, so Back undoes it.
import { Alerts } from "./alerts";
import { fetchClock, mayPass, RETRY_SECONDS, refusedAs } from "./api";
import { BoardBar, GONE } from "./board";
import { agreeingWith, bindToLabels, goTo, setVariables } from "./choosing";
import { dateOf, now } from "./clock";
import { exactDevice, exactSelector, extentOf, suggestPanels } from "./discover";
import { byId, setChildren } from "./dom";
import { plainly } from "./explain";
import { fetchStoredFields, type StoredFields } from "./fields";
import { withLimits } from "./holds";
import { openLibrary } from "./library";
import { openOptions } from "./options";
import { Panel, type PanelActions } from "./panel";
import { Pickers } from "./pickers";
import { fetchAnswer, questionFor } from "./questions";
import { askTogether } from "./refresh";
import { fetchBoard, viewOf } from "./saved";
import { Search } from "./search";
import type { Series } from "./series";
import { openSettings } from "./settings";
import { type Progress, statusLine } from "./status";
import { fetchSurroundings } from "./surroundings";
import { HOUR, type Range } from "./time";
import { finishSignIn, offerSignIn } from "./token";
import { Toolbar } from "./toolbar";
import { Tree } from "./tree";
import { fill, filledOptions } from "./variables";
import { formatView, type PanelView, parseView, pinned, resolve, type View } from "./view";

/** Marks an entry of the history that has become the same as the one before it. The next step takes its place. */
const UNDONE = "undone";
/** A live view that uses no hold reads the stored units this often. */
const FIELDS_MS = 60_000;

export class Dashboard {
  private view = parseView("");
  private panels: Panel[] = [];
  /** The range on screen, if the view is valid. */
  private range?: Range;
  private loading = new AbortController();
  private nextRefresh = 0;
  /** The timer of the last action that failed for a reason that may pass. */
  private nextAttempt = 0;
  private fields?: { stored: Promise<StoredFields>; askedAt: number };
  private overdue?: () => void;
  /** How often it has looked in vain for something to show. */
  private suggestions = 0;

  private readonly toolbar = new Toolbar(
    {
      change: (settings) => this.change(settings),
      move: (start, end) => this.move(start, end),
      fit: () => this.fit(this.panels.map((panel) => panel.filled)),
      refresh: () => {
        this.refreshLists();
        this.change({});
      },
    },
    () => this.view,
  );

  private readonly search = new Search({
    open: (what) => this.withSelector(what, (text) => this.open({ text })),
    addToLast: (what) => this.withSelector(what, (text) => this.addToLast(text)),
  });

  private readonly tree = new Tree((place) => this.choose((view) => goTo(view, place)));
  private readonly alerts = new Alerts(
    (settingsFor) => this.choose(settingsFor, () => this.panels[0]?.root.scrollIntoView({ block: "nearest" })),
    () => this.view.tz,
  );
  private readonly pickers = new Pickers((label, value) =>
    this.choose((view) => setVariables(view, new Map([[label, value]]))),
  );
  /** The last choice of a variable's value. The next waits for it. */
  private choosing = Promise.resolve();

  private readonly board = new BoardBar(
    () => this.view,
    (settings) => {
      history.replaceState(null, "", formatView(Object.assign(this.view, settings)));
      this.board.show();
    },
  );

  private readonly panelActions: PanelActions = {
    edit: (panel, text) => this.edit(panel, { text }),
    openOptions: (panel) => this.openOptions(panel),
    keepHolds: (panel, kept) => {
      const own = this.view.panels[this.panels.indexOf(panel)];
      if (own && kept.size > 0) this.edit(panel, { text: own.text, hold: withLimits(own.hold ?? "", kept) });
      else this.change({});
    },
    remember: (how) => {
      if (how === "step") visit(formatView(this.view));
      else history.replaceState(how === "undo" ? UNDONE : history.state, "", formatView(this.view));
    },
    open: (panel, line) => this.openLine(panel, line),
    fit: (panel) => this.fit([panel.filled]),
    zoom: (range) => this.change(pinned(range)),
    zoomOut: () => this.move(-1n, 1n),
  };

  async start(): Promise<void> {
    addEventListener("popstate", () => this.follow());
    document.addEventListener("visibilitychange", () => {
      if (!document.hidden) this.board.refresh();
      if (this.overdue && !document.hidden) this.overdue();
      else if (this.view.live && !document.hidden) this.load("loading");
    });
    byId("skip").onclick = () => (document.querySelector<HTMLElement>(".title input") ?? byId("search")).focus();
    byId("library").onclick = () => openLibrary(() => this.board.refresh());
    byId("settings").onclick = () => openSettings(this.view, (settings) => this.change(settings));
    await finishSignIn();
    offerSignIn(() => {
      this.alerts.forget();
      this.pickers.forget();
      this.begin();
    });
    await this.begin();
  }

  private refreshLists(): void {
    this.search.run();
    this.tree.refresh();
    this.alerts.refresh();
    this.board.refresh();
  }

  private async begin(): Promise<void> {
    this.refreshLists();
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
        history.replaceState(null, "", formatView({ ...this.view, panels: panels.map((text) => ({ text })), ...when }));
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

  /** A range that was typed and not yet entered goes along, unless the settings have their own. */
  private change(settings: Partial<View>): void {
    const fragment = formatView({ ...this.view, ...(settings.from ? {} : this.toolbar.typed()), ...settings });
    if (fragment !== location.hash) visit(fragment);
    this.follow();
  }

  /** Makes a change that needs look-ups, unless the user has gone on to another view meanwhile. */
  private choose(settingsFor: (view: View) => Promise<Partial<View>>, then?: () => void): void {
    this.choosing = this.choosing.then(async () => {
      const { view } = this;
      try {
        const settings = await settingsFor(view);
        if (view !== this.view) return;
        this.change(settings);
        then?.();
      } catch (error) {
        this.pickers.show(this.view.variables);
        this.failed(error, () => this.choose(settingsFor, then));
      }
    });
  }

  /** Passes on selectors so that they follow the variables, and a series as the selector of it alone. */
  private withSelector(what: string | Series, use: (text: string) => void): void {
    const text =
      typeof what === "string"
        ? bindToLabels(what, [...this.view.variables.keys()])
        : exactSelector(what, new AbortController().signal);
    text.then(use, (error) => this.failed(error, () => this.withSelector(what, use)));
  }

  /** Says why an action failed. It is tried again while that may help, unless the user has gone on to another view. */
  private failed(error: unknown, again: () => void): void {
    const { view } = this;
    notify(plainly(error));
    clearTimeout(this.nextAttempt);
    if (mayPass(error)) this.nextAttempt = window.setTimeout(() => view === this.view && again(), RETRY_SECONDS * 1000);
  }

  /** Gives one of a panel's lines a panel of its own, in which it is worked out in the same way. */
  private openLine(panel: Panel, line: Series): void {
    const { states, band, ...working } = panel.options;
    const exact = working.formula ? exactDevice : exactSelector;
    const { unit } = this.view.panels[this.panels.indexOf(panel)]!;
    exact(line, new AbortController().signal).then(
      (text) => this.open(working.formula || working.against ? { text, unit, ...working } : { text }),
      (error) => this.failed(error, () => this.openLine(panel, line)),
    );
  }

  private open(panel: PanelView): void {
    this.change({ panels: [...this.view.panels, panel] });
    this.panels.at(-1)?.root.scrollIntoView({ block: "nearest" });
  }

  private addToLast(text: string): void {
    const last = this.panels.at(-1);
    if (last && !last.options.formula) this.edit(last, { text: `${last.text}; ${text}` });
    else this.open({ text });
  }

  private openOptions(panel: Panel): void {
    const place = this.panels.indexOf(panel);
    openOptions(this.view.panels[place]!, this.view.variables, (settings) => {
      if (!this.panels.includes(panel)) return;
      this.edit(panel, settings);
      this.panels[place]?.optionsButton.focus();
    });
  }

  /** A panel with other selectors shows all of them, and keeps its order. */
  private edit(panel: Panel, settings: PanelView): void {
    const { panels } = this.view;
    const edited = panels.map((own, i) => (this.panels[i] === panel ? { ...own, ...settings, only: "" } : own));
    // It goes last, so that it does not take the place of another panel with its old selectors.
    if (settings.text !== panel.text) this.panels = [...this.panels.filter((other) => other !== panel), panel];
    this.change({ panels: edited });
  }

  private move(start: bigint, end: bigint): void {
    const typed = this.toolbar.typed();
    try {
      const range = typed.from === undefined && this.range ? this.range : resolve({ ...this.view, ...typed }, now());
      const half = (range.end - range.start + 1n) / 2n;
      this.change(pinned({ start: range.start + start * half, end: range.end + end * half }));
    } catch {
      this.change({}); // Loading the view says what is wrong with it.
    }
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
      if (view === this.view) this.failed(error, () => this.fit(panels));
    }
  }

  /** Shows the view that is in the URL. */
  private follow(): void {
    const view = parseView(location.hash);
    if (view.board && !view.version) {
      this.show(parseView(""));
      byId("welcome").hidden = true;
      this.openBoard(view.board);
    } else this.show(view);
  }

  /** Puts a saved board's view in place of the link to it. */
  private async openBoard(id: string): Promise<void> {
    const signal = this.restart();
    try {
      const board = await fetchBoard(id, signal);
      if (signal.aborted) return;
      if (!board) return notify(GONE);
      const view = viewOf(board, location.hash);
      const given = [...parseView(location.hash).variables].filter(([label]) => view.variables.has(label));
      const agreed = given.length > 0 ? await agreeingWith(view, new Map(given)) : [];
      if (signal.aborted) return;
      history.replaceState(null, "", formatView({ ...view, variables: new Map([...view.variables, ...agreed]) }));
      this.board.opened(board);
      this.follow();
    } catch (error) {
      if (signal.aborted) return;
      notify(plainly(error));
      if (mayPass(error)) this.later(RETRY_SECONDS, () => this.openBoard(id));
    }
  }

  private show(view: View): void {
    this.view = view;
    const spare = [...this.panels];
    this.panels = this.view.panels.map((own) => {
      const [filled, options] = [fill(own.text, view.variables), filledOptions(own, view.variables)];
      const subject = JSON.stringify([own.text, filled, options]);
      const kept = spare.findIndex((panel) => JSON.stringify([panel.text, panel.filled, panel.options]) === subject);
      const panel = kept >= 0 ? spare.splice(kept, 1)[0]! : new Panel(own.text, filled, options, this.panelActions);
      panel.adopt(own);
      return panel;
    });
    for (const panel of spare) panel.destroy();
    const grid = byId("panels");
    setChildren(
      grid,
      this.panels.map(({ root }) => root),
    );
    grid.classList.toggle("counted", this.view.cols > 0);
    grid.style.setProperty("--columns", String(this.view.cols));
    byId("welcome").hidden = this.panels.length > 0;
    this.toolbar.show(this.view);
    this.pickers.show(view.variables);
    this.tree.show(view.variables);
    this.board.show();
    this.load("loading");
  }

  /** Only what uses a hold waits for these, or fails with them. */
  private storedFields(afresh: boolean): Promise<StoredFields> {
    if (!afresh && this.fields && performance.now() < this.fields.askedAt + FIELDS_MS) return this.fields.stored;
    const fields = { stored: fetchStoredFields(), askedAt: performance.now() };
    this.fields = fields;
    fields.stored.then(
      (stored) => {
        if (this.fields === fields) for (const panel of this.panels) panel.takeUnits(stored);
      },
      () => {
        if (this.fields === fields) this.fields = undefined;
      },
    );
    return fields.stored;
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
    const fields = this.storedFields(state === "loading" || panels.some((panel) => panel.usesHolds));
    const questions = panels.map(() => questionFor(view, range));
    // A mistake in one panel's options must fail only that panel.
    const answers = askTogether(questions, (shared, i) => {
      const { filled, options, held } = panels[i]!;
      return fetchAnswer({ filled, options, held: view.live ? held : undefined }, shared, fields, range, signal);
    });
    const progress: Progress = { shown: 0, failed: 0, retries: false };
    let denial: unknown;
    const noteRetry = (error: unknown): undefined => {
      progress.retries ||= mayPass(error);
      if (refusedAs(error, "unauthorized")) [denial, progress.signedOut] = [error, true];
    };
    const shown = panels.map(async (panel, i) => {
      let annotated: Promise<void> | undefined;
      try {
        const answer = await answers[i]!;
        const around = await fetchSurroundings(answer, panel.filled, panel.options, fields, view, signal);
        for (const { error } of around.lacks) noteRetry(error);
        if (signal.aborted) return;
        this.range = answer.asked;
        panel.show(answer, view, around);
        annotated = panel.annotate(answer, view, signal).catch(noteRetry);
        progress.shown++;
        progress.readAt ??= dateOf(answer.headers);
      } catch (error) {
        if (signal.aborted) return;
        panel.fail(error, view, range);
        noteRetry(error);
      }
      // A panel that failed last time counts until it has a chart.
      progress.failed = panels.filter(({ failed }) => failed).length;
      byId("status").textContent = statusLine(progress, view);
      await annotated;
    });
    await Promise.all(shown);
    if (signal.aborted) return;
    if (denial) {
      // A chart that came just before would stay, and never be refreshed.
      for (const panel of panels) panel.fail(denial, view, range);
      byId("status").textContent = statusLine(
        { shown: 0, failed: panels.length, retries: false, signedOut: true },
        view,
      );
    } else if (view.live || progress.retries) this.later(view.live || RETRY_SECONDS, () => this.load("refreshing"));
  }
}

function visit(fragment: string): void {
  if (history.state === UNDONE) history.replaceState(null, "", fragment);
  else history.pushState(null, "", fragment);
}

function notify(text: string): void {
  Object.assign(byId("notice"), { textContent: text, hidden: text === "" });
}
