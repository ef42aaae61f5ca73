// The dialog for a board's title and variables, and for its panels' titles and units.
import { fetchLabels } from "./api";
import { addVariable, removeVariable } from "./choosing";
import { element } from "./dom";
import { plainly } from "./explain";
import { field, group, Sheet } from "./sheet";
import type { View } from "./view";

const MAX_TITLE = 200;
const MAX_UNIT = 20;

export const titleBox = (value = "") => element("input", { value, maxLength: MAX_TITLE });

export function openSettings(view: View, change: (settings: Partial<View>) => void): void {
  const title = titleBox(view.title);
  const rows = view.panels.map((panel, i) => ({
    panel,
    name: Object.assign(titleBox(panel.name), { placeholder: panel.text, ariaLabel: `Title of panel ${i + 1}` }),
    unit: element("input", {
      value: panel.unit ?? "",
      maxLength: MAX_UNIT,
      placeholder: "Unit",
      ariaLabel: `Unit of panel ${i + 1}`,
    }),
  }));
  const variables = group("Variables, to choose a label's value for all panels");
  const boxes = new Map<string, HTMLInputElement>();
  const offer = (labels: string[]) => {
    for (const label of labels.filter((label) => !boxes.has(label))) {
      const box = element("input", { type: "checkbox", checked: view.variables.has(label) });
      boxes.set(label, box);
      variables.append(element("label", { className: "check" }, box, label));
    }
  };
  const panels = group("Panels' titles and units");
  panels.append(...rows.map(({ name, unit }) => element("div", { className: "pair" }, name, unit)));
  panels.hidden = rows.length === 0;

  const sheet = new Sheet("Edit the board", [field("Title", title), variables, panels], {
    Apply: async () => {
      const next = {
        ...view,
        title: title.value.trim(),
        panels: rows.map(({ panel, name, unit }) => ({ ...panel, name: name.value.trim(), unit: unit.value.trim() })),
      };
      for (const [label, { checked }] of boxes) {
        if (checked === view.variables.has(label)) continue;
        Object.assign(next, checked ? await addVariable(next, label) : removeVariable(next, label));
      }
      sheet.close();
      change(next);
    },
  });
  offer([...view.variables.keys()]);
  fetchLabels([], new AbortController().signal).then(offer, (error) => sheet.say(plainly(error)));
}
