// The units that a panel shows. They convert nothing.
import type { StoredFields } from "./fields";
import type { Series } from "./series";
import { unquoted } from "./titles";
import type { PanelView } from "./view";

/** Each line's: the panel's own, or else its field's. A formula has its field's only if it is just that name. */
export function unitsOf(lines: Series[], { unit, formula }: PanelView, fields: StoredFields): string[] {
  return lines.map(({ name }) => unit || (fields.get(formula ? unquoted(name) : name)?.unit ?? ""));
}

export const withUnit = (text: string, unit?: string) => (unit ? `${text} (${unit})` : text);
