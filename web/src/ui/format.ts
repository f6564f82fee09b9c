const numbers = new Intl.NumberFormat();
const times = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const days = new Intl.DateTimeFormat(undefined, { dateStyle: "full" });
const moments = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const instants = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });

export const MINUTE = 60;
export const HOUR = 60 * MINUTE;
export const DAY = 24 * HOUR;

/** Signers choose their own dates, and `Intl` throws on one that it cannot represent. */
const valid = (ms: number) => Math.min(ms, 8.64e15);

/** A name as lists filter it: in lower case, and without the accents that people leave out when they type. */
export const unaccented = (name: string) =>
  name
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\u0300-\u036f]/g, "")
    .normalize();

export const number = (n: number) => numbers.format(n);
export const count = (n: number, noun: string) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
export const time = (ms: number) => times.format(valid(ms));
export const day = (ms: number) => days.format(valid(ms));
export const moment = (ms: number) => moments.format(valid(ms));
/** To the second, for a raid, which may be over within a minute. */
export const instant = (ms: number) => instants.format(valid(ms));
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
