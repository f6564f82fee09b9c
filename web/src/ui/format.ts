const numbers = new Intl.NumberFormat();

export const MINUTE = 60;
export const HOUR = 60 * MINUTE;
export const DAY = 24 * HOUR;

/** Signers choose their own dates, and `Intl` throws on one that it cannot represent. */
const valid = (ms: number) => Math.min(ms, 8.64e15);

/** A formatter keeps the zone that it was made in, so it is given the local time as if that were UTC. */
function local(style: Intl.DateTimeFormatOptions) {
  const formatter = new Intl.DateTimeFormat(undefined, { ...style, timeZone: "UTC" });
  return (ms: number) => formatter.format(valid(ms - new Date(valid(ms)).getTimezoneOffset() * MINUTE * 1000));
}

/** A name as lists filter it: in lower case, and without the accents that people leave out when they type. */
export const unaccented = (name: string) =>
  name
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\u0300-\u036f]/g, "")
    .normalize();

export const number = (n: number) => numbers.format(n);
export const count = (n: number, noun: string) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
export const time = local({ timeStyle: "short" });
export const day = local({ dateStyle: "full" });
export const moment = local({ dateStyle: "medium", timeStyle: "short" });
/** To the second, for a raid, which may be over within a minute. */
export const instant = local({ dateStyle: "medium", timeStyle: "medium" });
export const sameDay = (a: number, b: number) => new Date(a).setHours(0, 0, 0, 0) === new Date(b).setHours(0, 0, 0, 0);

export function duration(seconds: number): string {
  if (seconds >= DAY) return count(Math.round(seconds / DAY), "day");
  if (seconds >= HOUR) return count(Math.round(seconds / HOUR), "hour");
  return seconds >= MINUTE ? count(Math.round(seconds / MINUTE), "minute") : count(seconds, "second");
}

/** The start of a key or an id, as the command line also accepts it. */
export const short = (id: string) => id.slice(0, 6);
export const host = (url: string) => url.replace(/^wss?:\/\//, "").replace(/\/$/, "");
export const hexColour = (rgb: number) => `#${(rgb & 0xffffff).toString(16).padStart(6, "0")}`;
export const words = (text: string) => text.split(/[\s,]+/).filter(Boolean);

export function bytes(size: number): string {
  if (size < 1024) return count(size, "byte");
  const [kilobytes, megabytes] = [Math.round(size / 1024), Math.round(size / 104_857.6) / 10];
  return kilobytes < 1024 ? `${number(kilobytes)} KB` : `${number(megabytes)} MB`;
}
