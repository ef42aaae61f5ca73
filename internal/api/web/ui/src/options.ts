// The dialog for a panel's options. It stays open at a mistake, and selects that.
import { fetchSeries, type Kind, refusedAs } from "./api";
import { binsFor, USUAL_WIDTH } from "./curve";
import { button, element } from "./dom";
import { marked, plainly } from "./explain";
import { checkItems, fetchFields, located, Mistake, misspelt } from "./formulas";
import { givenHolds } from "./holds";
import { selector, splitSelectors } from "./series";
import { field, group, Sheet } from "./sheet";
import { NEEDS_TIME } from "./surroundings";
import { fill, filledOptions, matchersOnLabels, type Variables } from "./variables";
import { OPTIONS, type Options, type PanelView } from "./view";

const MOST_OFFERED = 12;
const { signal } = new AbortController();

const EXAMPLES: Required<Options> = {
  formula: "bearing_temp - ambient_temp",
  where: "mode = 'RUN'",
  with: 'air = air_temp{mast="M1"}',
  hold: "As stored",
  states: 'mode{turbine="T7"}',
  band: 'power{site="north"}',
  against: "Time",
  bin: USUAL_WIDTH,
};

const isBadRequest = (error: unknown) => refusedAs(error, "bad_request");

/** Throws what is wrong with a panel, and reads no points to find out. */
async function check(text: string, options: Options): Promise<void> {
  binsFor(options);
  for (const option of ["states", "band"] as const) {
    const typed = options[option];
    if (!typed) continue;
    if (options.against) throw new Mistake(option, typed, NEEDS_TIME);
    await fetchSeries(splitSelectors(typed), 1, signal).catch((error) => {
      throw isBadRequest(error) ? new Mistake(option, typed, plainly(error)) : error;
    });
  }
  await checkItems(text, options, signal);
  givenHolds(options);
  const unknown = await misspelt(text, options, signal);
  if (unknown) throw unknown;
}

export function openOptions(panel: PanelView, variables: Variables, change: (settings: PanelView) => void): void {
  const box = (value = "", placeholder = "") =>
    element("input", { value, placeholder, spellcheck: false, autocapitalize: "off", autocomplete: "off" });
  const series = Object.assign(box(panel.text), { required: true, pattern: ".*\\S.*" });
  const entries = OPTIONS.map((option) => [option, box(panel[option], EXAMPLES[option])] as const);
  const boxes = Object.fromEntries(entries) as Record<keyof Options, HTMLInputElement>;
  const [fields, offers, numbers] = [
    element("p"),
    element("div", { className: "buttons" }),
    element("datalist", { id: "fields" }),
  ];
  boxes.against.setAttribute("list", numbers.id);
  const pair = (...both: HTMLElement[]) => element("div", { className: "pair" }, ...both);
  const content = [
    field("Series", series),
    group(
      "Work out a line for each of their devices",
      field("Formula", boxes.formula),
      field("Where", boxes.where),
      pair(field("With", boxes.with), field("Hold", boxes.hold)),
      fields,
    ),
    group(
      "Add timelines, and a fleet to compare with",
      field("States", boxes.states),
      offers,
      field("Band", boxes.band),
    ),
    group(
      "Or draw a curve, such as power against wind",
      pair(field("Against", boxes.against), field("Bin", boxes.bin)),
    ),
  ];
  const sheet = new Sheet("Options of the panel", [element("div", { className: "options" }, ...content)], {
    Apply: async () => {
      const text = series.value.trim();
      // A condition alone is about the field that the panel shows.
      if (boxes.where.value.trim()) boxes.formula.value ||= /^(\w+)[^;]*$/.exec(text)?.[1] ?? "";
      const typed: PanelView = {
        text,
        ...Object.fromEntries(entries.map(([option, { value }]) => [option, value.trim()])),
      };
      const options = filledOptions(typed, variables);
      for (const [, input] of entries) Object.assign(input, { value: input.value.trim(), ariaInvalid: null });
      const problem = await check(fill(text, variables), options).catch((error) => located(error, options));
      if (problem instanceof Mistake) {
        const input = Object.assign(boxes[problem.option], { ariaInvalid: "true" });
        input.focus();
        input.setSelectionRange(problem.from, problem.to);
        return sheet.say(marked(problem), problem.message);
      }
      // If the cluster could not check it, the panel will.
      if (isBadRequest(problem)) throw problem;
      sheet.close();
      change(typed);
    },
  });

  const addStates = (name: string) => {
    const added = splitSelectors(series.value).map((one) => selector(name, matchersOnLabels(one)));
    boxes.states.value = [...new Set([...splitSelectors(boxes.states.value), ...added])].join("; ");
  };
  // These only save typing, so the dialog does without them if it must.
  const offer = (kind: Kind, show: (names: string[]) => void) =>
    fetchFields(fill(panel.text, variables), kind, signal).then(
      ({ values }) => values.length > 0 && show(values),
      () => undefined,
    );
  offer("number", (names) => {
    numbers.append(...names.map((value) => element("option", { value })));
    fields.append(`Fields: ${names.slice(0, MOST_OFFERED).join(", ")}${names.length > MOST_OFFERED ? ", …" : ""}`);
  });
  offer("text", (names) => {
    for (const name of names.slice(0, MOST_OFFERED)) offers.append(button(`+ ${name}`, "", () => addStates(name)));
  });
}
