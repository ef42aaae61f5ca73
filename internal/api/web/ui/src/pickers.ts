// A box for each variable. It suggests the label's values that hold what is typed, within the variables before it.
import { fetchValues } from "./api";
import { byId, cancelOnEscape, element } from "./dom";
import { naturally } from "./series";
import { chosen, type Variables } from "./variables";
import { allWith, containing } from "./words";

const MAX_SUGGESTED = 500;

export class Pickers {
  private variables: Variables = new Map();
  private inputs = new Map<string, HTMLInputElement>();
  private running = new AbortController();

  constructor(private readonly choose: (label: string, value: string) => void) {}

  show(variables: Variables): void {
    this.variables = variables;
    const labels = [...variables.keys()];
    if (JSON.stringify(labels) !== JSON.stringify([...this.inputs.keys()])) {
      this.inputs = new Map();
      byId("variables").replaceChildren(...labels.map((label, i) => this.picker(label, i)));
    }
    for (const [label, input] of this.inputs) input.value = variables.get(label)!;
  }

  /** Takes away what was suggested under another token. */
  forget(): void {
    this.running.abort();
    for (const input of this.inputs.values()) input.list!.replaceChildren();
  }

  private picker(label: string, index: number): HTMLElement {
    const list = element("datalist", { id: `values-${index}` });
    const input = element("input", { placeholder: "Any", spellcheck: false, autocapitalize: "off" });
    input.setAttribute("list", list.id);
    const suggest = async (typed: string) => {
      this.running.abort();
      this.running = new AbortController();
      const within = allWith([...chosen([...this.variables].slice(0, index)), containing(label, typed)]);
      const found = await fetchValues(label, [within], MAX_SUGGESTED, this.running.signal).catch(() => undefined);
      if (found) list.replaceChildren(...found.values.sort(naturally).map((value) => element("option", { value })));
    };
    const current = () => this.variables.get(label) ?? "";
    // A browser lists only what fits the box's text, so the value steps back while one chooses.
    input.onfocus = () => {
      Object.assign(input, { value: "", placeholder: current() || "Any" });
      suggest("");
    };
    input.onblur = () => Object.assign(input, { value: current(), placeholder: "Any" });
    cancelOnEscape(input, () => "");
    input.oninput = () => suggest(input.value.trim());
    input.onchange = () => {
      // Phones add a space to a word. A value that has one of its own is among the suggestions.
      const value = [...list.options].some(({ value }) => value === input.value) ? input.value : input.value.trim();
      if (value) this.choose(label, value);
    };
    const all = element("button", { type: "button", ariaLabel: `Any ${label}` }, "Any");
    all.onclick = () => this.choose(label, "");
    this.inputs.set(label, input);
    return element("div", { className: "picker" }, element("label", {}, element("span", {}, label), input), all, list);
  }
}
