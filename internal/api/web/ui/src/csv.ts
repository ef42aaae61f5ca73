import { type Line, selectorOf } from "./series";
import { formatUTC } from "./time";

const SLICE_MS = 16;

/** The shortest decimal that reads back as the same float64. */
export function formatValue(value: number): string {
  return Object.is(value, -0) ? "-0.0" : String(value);
}

/**
 * One row for each point, in pieces. A selector starts with a letter, "_" or "{", and has its line breaks escaped,
 * so no label can start a spreadsheet formula.
 */
export function* toCSV(lines: Line[]): Generator<string> {
  yield "series,time,value\r\n";
  for (const line of lines) {
    const series = `"${selectorOf(line).replaceAll('"', '""')}"`;
    yield Array.from(line.t, (t, i) => `${series},${formatUTC(t)},${formatValue(line.v[i]!)}\r\n`).join("");
  }
}

/** The file, made in slices so that the page stays responsive. */
export async function csvFile(lines: Line[]): Promise<Blob> {
  const parts: Blob[] = [];
  let pieces: string[] = [];
  let due = performance.now() + SLICE_MS;
  for (const piece of toCSV(lines)) {
    pieces.push(piece);
    if (performance.now() < due) continue;
    parts.push(new Blob(pieces));
    await new Promise((resolve) => setTimeout(resolve));
    [pieces, due] = [[], performance.now() + SLICE_MS];
  }
  return new Blob([...parts, ...pieces], { type: "text/csv" });
}
