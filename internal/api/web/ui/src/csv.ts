import { type Line, selectorOf } from "./series";
import { formatUTC } from "./time";

const SLICE_MS = 16;

/** The shortest decimal that reads back as the same float64. */
export function formatValue(value: number): string {
  return Object.is(value, -0) ? "-0.0" : String(value);
}

/** The columns that follow the series. */
export interface Layout {
  headings: string;
  cells(line: Line, point: number): string;
}

const BY_TIME: Layout = { headings: "time,value", cells: ({ t, v }, i) => `${formatUTC(t[i]!)},${formatValue(v[i]!)}` };

/**
 * A selector starts with a letter, "_" or "{", and has its tabs and line breaks escaped. So a label could start a formula
 * only after a semicolon, at which some spreadsheets split whatever the quotes.
 */
function seriesCell(line: Line): string {
  const selector = selectorOf(line).replace(/;(?=[\s"\\]*[-=+@])/g, "\\x3b");
  return `"${selector.replaceAll('"', '""')}"`;
}

/** One row for each point, in pieces. */
export function* toCSV(lines: Line[], layout = BY_TIME): Generator<string> {
  yield `series,${layout.headings}\r\n`;
  for (const line of lines) {
    const series = seriesCell(line);
    yield Array.from(line.t, (_, i) => `${series},${layout.cells(line, i)}\r\n`).join("");
  }
}

/** The file, made in slices so that the page stays responsive. */
export async function csvFile(lines: Line[], layout?: Layout): Promise<Blob> {
  const parts: Blob[] = [];
  let pieces: string[] = [];
  let due = performance.now() + SLICE_MS;
  for (const piece of toCSV(lines, layout)) {
    pieces.push(piece);
    if (performance.now() < due) continue;
    parts.push(new Blob(pieces));
    await new Promise((resolve) => setTimeout(resolve));
    [pieces, due] = [[], performance.now() + SLICE_MS];
  }
  return new Blob([...parts, ...pieces], { type: "text/csv" });
}
