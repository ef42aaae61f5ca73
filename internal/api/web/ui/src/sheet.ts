// A dialog that lasts until it is closed, and says why an action in it failed.
import { button, element } from "./dom";
import { plainly } from "./explain";

export class Sheet {
  private readonly problem = element("p", { className: "problem", role: "alert" });
  private readonly buttons = element("div", { className: "buttons" });
  private readonly form = element("form");
  private readonly dialog: HTMLDialogElement;

  constructor(heading: string, content: HTMLElement[], actions: Actions = {}) {
    this.form.append(element("h1", {}, heading), ...content, this.problem, this.buttons);
    this.dialog = element("dialog", { className: "sheet", ariaLabel: heading }, this.form);
    this.dialog.onclose = () => this.dialog.remove();
    this.offer(actions);
    document.body.append(this.dialog);
    this.dialog.showModal();
  }

  /** Replaces the buttons. Enter presses the first. */
  offer(actions: Actions): void {
    const focused = this.buttons.contains(document.activeElement);
    const all = Object.keys(actions).map((value) => element("button", { value }, value));
    this.buttons.replaceChildren(
      ...all,
      button("Close", "", () => this.close()),
    );
    if (focused) all[0]?.focus();
    this.form.onsubmit = (event) => {
      event.preventDefault();
      const action = actions[(event.submitter as HTMLButtonElement | null)?.value ?? ""];
      if (action) this.attempt(action);
    };
  }

  /** Runs one action at a time, so that a double-click does not save twice. */
  async attempt(action: () => unknown): Promise<void> {
    if (this.form.ariaBusy === "true") return;
    this.form.ariaBusy = "true";
    this.say("");
    try {
      await action();
    } catch (error) {
      this.say(plainly(error));
    }
    this.form.ariaBusy = "false";
  }

  say(...parts: (Node | string)[]): void {
    this.problem.replaceChildren(...parts.filter(Boolean));
    if (this.problem.hasChildNodes()) this.problem.scrollIntoView({ block: "nearest" });
  }

  close(): void {
    this.dialog.close();
  }
}

/** By the text of their buttons. */
export type Actions = Record<string, () => unknown>;

export function field(name: string, control: HTMLElement): HTMLElement {
  return element("label", { className: "field" }, element("span", {}, name), control);
}

export function group(name: string, ...content: HTMLElement[]): HTMLElement {
  return element("fieldset", {}, element("legend", {}, name), ...content);
}
