import { type Line, selectorOf } from "./series";
import { formatUTC } from "./time";

/** The shortest decimal that reads back as the same float64. */
export function formatValue(value: number): string {
  return Object.is(value, -0) ? "-0.0" : String(value);
}

/**
 * One row for each point, in pieces. A selector starts with a letter, "_" or "{", and has its line breaks escaped,
 * so no label can start a spreadsheet formula.
 */
export function toCSV(lines: Line[]): string[] {
  const pieces = lines.map((line) => {
    const series = `"${selectorOf(line).replaceAll('"', '""')}"`;
    return Array.from(line.t, (t, i) => `${series},${formatUTC(t)},${formatValue(line.v[i]!)}\r\n`).join("");
  });
  return ["series,time,value\r\n", ...pieces];
}
