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

const UNITS: Record<string, bigint> = {
  w: 7n * DAY,
  d: DAY,
  h: HOUR,
  m: MINUTE,
  s: SECOND,
  ms: MILLISECOND,
  us: 1000n,
  ns: 1n,
};

export function clamp(t: bigint): bigint {
  return t < ALL_TIME.start ? ALL_TIME.start : t > ALL_TIME.end ? ALL_TIME.end : t;
}

export function floorTo(t: bigint, step: bigint): bigint {
  return t - (((t % step) + step) % step);
}

/** Reads a duration such as 90s or 1h30m. */
export function parseDuration(text: string): bigint {
  const parts = [...text.matchAll(/(\d+)(ns|us|ms|[smhdw])/g)];
  if (parts.length === 0 || parts.map(([part]) => part).join("") !== text) {
    throw new Error(`"${text}" is not a duration such as 90s or 1h30m`);
  }
  return parts.reduce((sum, [, count, unit]) => sum + BigInt(count!) * UNITS[unit!]!, 0n);
}

/** Reads now, now-1h or now+5m as a distance from now. Any other form gives undefined. */
export function parseRelative(text: string): bigint | undefined {
  const match = /^now(?:([+-])(.+))?$/.exec(text);
  if (!match) return undefined;
  return match[2] ? parseDuration(match[2]) * (match[1] === "-" ? -1n : 1n) : 0n;
}

const DATE_TIME = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d)(?:(:\d\d)(?:\.(\d{1,9}))?)?)? ?(Z|[+-]\d\d:\d\d)?$/;

/** Reads now-1h, integer nanoseconds, or a date and time, which is in zone unless it has an offset. */
export function parseTime(text: string, zone: string, now: bigint): bigint {
  const relative = parseRelative(text);
  if (relative !== undefined) return clamp(now + relative);
  const t = /^-?\d+$/.test(text) ? BigInt(text) : parseDateTime(text, zone);
  if (clamp(t) !== t) throw new Error(`"${text}" is outside the years 1677 to 2262`);
  return t;
}

function parseDateTime(text: string, zone: string): bigint {
  const [, date, minute = "00:00", second = ":00", fraction = "", offset] = DATE_TIME.exec(text) ?? [];
  const clock = `${date}T${minute}${second}`;
  const millis = Date.parse(clock + (offset ?? "Z"));
  // Date.parse takes 30 February for a day in March.
  if (Number.isNaN(millis) || !new Date(`${clock}Z`).toISOString().startsWith(clock)) {
    throw new Error(`"${text}" is not a time such as now-1h or 2024-07-01 12:00`);
  }
  const t = BigInt(millis) * MILLISECOND + BigInt(fraction.padEnd(9, "0"));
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
