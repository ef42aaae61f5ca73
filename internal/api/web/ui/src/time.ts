// Times are bigint Unix nanoseconds. A number holds today's only to the nearest 256 ns.

export const MILLISECOND = 1_000_000n;
export const SECOND = 1000n * MILLISECOND;
export const MINUTE = 60n * SECOND;
export const HOUR = 60n * MINUTE;
export const DAY = 24n * HOUR;

/** Half-open. */
export interface Range {
  start: bigint;
  end: bigint;
}

export const ALL_TIME: Range = { start: -(2n ** 63n), end: 2n ** 63n - 1n };

const UNITS = new Map([
  ["y", 365n * DAY],
  ["w", 7n * DAY],
  ["d", DAY],
  ["h", HOUR],
  ["m", MINUTE],
  ["s", SECOND],
  ["ms", MILLISECOND],
  ["us", 1000n],
  ["\u00b5s", 1000n],
  ["\u03bcs", 1000n],
  ["ns", 1n],
]);

const MAX_TEXT = 64;

export function clamp(t: bigint, { start, end } = ALL_TIME): bigint {
  return t < start ? start : t > end ? end : t;
}

export function floorTo(t: bigint, step: bigint): bigint {
  return t - (((t % step) + step) % step);
}

/** Reads a duration such as 90s or 1h30m. This and parseTime are twins of those in model/chart/times.go. */
export function parseDuration(text: string): bigint {
  let sum = 0n;
  const rest = text.replace(/^\+/, "").replace(/(?=\.?\d)(\d*)\.?(\d*)([^\d.]+)/gy, (term, whole, fraction, name) => {
    const unit = UNITS.get(name);
    sum += (BigInt(whole + fraction) * (unit ?? 0n)) / 10n ** BigInt(fraction.length);
    return unit ? "" : term;
  });
  if (text !== "0" && (rest !== "" || !/\d/.test(text) || text.length > MAX_TEXT || sum > ALL_TIME.end)) {
    throw new Error(`"${text}" is not a duration such as 90s, 1h30m or 30d, of at most 292 years`);
  }
  return sum;
}

/** A length of time down to its seconds, such as 1d 59m, or else in its two largest units. What is smaller is dropped. */
export function formatLength(length: bigint): string {
  const names = ["d", "h", "m", "s", "ms", "us", "ns"].filter((name) => UNITS.get(name)! <= length);
  const parts = names.slice(0, Math.max(2, names.indexOf("s") + 1)).map((name, i) => {
    const count = (i > 0 ? length % UNITS.get(names[i - 1]!)! : length) / UNITS.get(name)!;
    return count > 0n ? `${count}${name}` : "";
  });
  return parts.filter(Boolean).join(" ") || "0ns";
}

/** Reads now, now-1h or now+5m as a distance from now. Any other form gives undefined. */
export function parseRelative(text: string): bigint | undefined {
  const match = /^now(?:([+-])(.+))?$/.exec(text);
  if (!match) return undefined;
  return match[2] ? parseDuration(match[2]) * (match[1] === "-" ? -1n : 1n) : 0n;
}

const DATE_TIME =
  /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d?:\d\d)(?:(:\d\d)(?:[.,](\d+))?)?)? ?(Z|[+-](?:[01]\d|2[0-3]):[0-5]\d)?$/;

/** Reads now-1h, integer nanoseconds, or a date and time, which is in zone unless it has an offset. */
export function parseTime(text: string, zone: string, now: bigint): bigint {
  const relative = parseRelative(text);
  const t = relative === undefined ? parseAbsolute(text, zone) : now + relative;
  if (clamp(t) !== t) throw new Error(`"${text}" is outside the years 1677 to 2262`);
  return t;
}

/** parseTime for what a person types, who means a year by 2010 and a day by 20240301, and never 1970 by 1200 or 1709251200. */
export function parseTyped(text: string, zone: string, now: bigint): bigint {
  const [, year, month = "01", day = "01"] = /^((?:19|2[01])\d\d)(?:(\d\d)(\d\d))?$/.exec(text) ?? [];
  if (year && Number(month) <= 12) return parseTime(`${year}-${month}-${day}`, zone, now);
  if (text !== "0" && /^[+-]?\d{1,17}$/.test(text)) {
    throw new Error(`"${text}" would be nanoseconds after 1970 began. Write a time such as 2024-07-01 12:00`);
  }
  return parseTime(text, zone, now);
}

function parseAbsolute(text: string, zone: string): bigint {
  if (/^[+-]?\d+$/.test(text)) return BigInt(text);
  const [, date, minute = "00:00", second = ":00", fraction = "", offset] = DATE_TIME.exec(text.toUpperCase()) ?? [];
  const clock = `${date}T${minute.padStart(5, "0")}${second}`;
  const millis = Date.parse(clock + (offset ?? "Z"));
  // Date.parse takes 30 February for a day in March.
  if (Number.isNaN(millis) || !new Date(`${clock}Z`).toISOString().startsWith(clock)) {
    throw new Error(`"${text}" is not a time such as now-1h or 2024-07-01 12:00`);
  }
  const t = BigInt(millis) * MILLISECOND + BigInt(fraction.padEnd(9, "0").slice(0, 9));
  return offset ? t : fromWall(t, zone);
}

const offsetFormats = new Map<string, Intl.DateTimeFormat>();

/** How far the clocks of zone are ahead of UTC at t. The zone "local" is the browser's. */
export function zoneOffset(t: bigint, zone: string): bigint {
  let format = offsetFormats.get(zone);
  if (!format) {
    format = new Intl.DateTimeFormat("en-US", {
      timeZone: zone === "local" ? undefined : zone,
      timeZoneName: "longOffset",
    });
    offsetFormats.set(zone, format);
  }
  const [, sign, hours = 0, minutes = 0, seconds = 0] =
    /GMT([+−-])(\d\d):(\d\d)(?::(\d\d))?/.exec(format.format(toDate(t))) ?? [];
  const offset = BigInt(hours) * HOUR + BigInt(minutes) * MINUTE + BigInt(seconds) * SECOND;
  return sign === "+" ? offset : -offset;
}

/** A wall time is what the zone's clocks show, counted as if it were UTC. */
export function toWall(t: bigint, zone: string): bigint {
  return t + zoneOffset(t, zone);
}

/** The moments at which the zone's clocks show wall: two in a repeated hour, and none in a skipped one. */
export function momentsOf(wall: bigint, zone: string): bigint[] {
  const offsets = new Set([zoneOffset(wall - DAY, zone), zoneOffset(wall + DAY, zone)]);
  return [...offsets].map((offset) => wall - offset).filter((t) => toWall(t, zone) === wall);
}

function fromWall(wall: bigint, zone: string): bigint {
  return momentsOf(wall, zone)[0] ?? wall - zoneOffset(wall - DAY, zone);
}

export function toDate(t: bigint): Date {
  return new Date(Number(floorTo(t, MILLISECOND) / MILLISECOND));
}

/** RFC 3339 in UTC, with every digit that t needs. */
export function formatUTC(t: bigint): string {
  const second = floorTo(t, SECOND);
  const fraction = String(t - second).padStart(9, "0");
  return `${toDate(second).toISOString().slice(0, 19)}${`.${fraction}`.replace(/\.?(000)+$/, "")}Z`;
}

/** The zone's clock at t. parseTime reads it back exactly: the second of two repeated hours gets its offset. */
export function formatTime(t: bigint, zone: string): string {
  const wall = toWall(t, zone);
  const text = formatUTC(wall).slice(0, -1).replace("T", " ");
  if (fromWall(wall, zone) === t) return text;
  return `${text}${wall < t ? "-" : "+"}${formatUTC(wall < t ? t - wall : wall - t).slice(11, 16)}`;
}
