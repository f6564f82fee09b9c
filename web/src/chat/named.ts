// Whom an `@` names. The client's rule is `mentioned`, in crates/session/src/names.rs.

/** Of a script that has spaces between its words. */
const LETTER = String.raw`(?![\p{scx=Han}\p{scx=Hira}\p{scx=Kana}\p{scx=Hang}\p{scx=Thai}\p{scx=Laoo}\p{scx=Khmr}\p{scx=Mymr}])[\p{L}\p{N}\p{M}]`;
const ENDING = "-(?:san|sama|kun|chan|senpai|sensei|nim|ssi|ji)|['’](?:s|d|ll|re|ve)";
/** Matches a name's last character and what follows, if those are one word. */
const ONE_WORD = new RegExp(`^${LETTER}(?!(?:${ENDING})(?!${LETTER}))(?:_+|[-‐‑.'’·@])?${LETTER}`, "iu");

/** Those of `all` whom an `@` before `rest` means: the ones with the longest name that fits, and is no part of a word. */
export function namedAt<T extends { name: string }>(rest: string, all: T[]): T[] {
  const fits = all.filter(
    ({ name }) =>
      name !== "" &&
      rest.slice(0, name.length).toLowerCase() === name.toLowerCase() &&
      !ONE_WORD.test(rest.slice(name.length - 1)),
  );
  return fits.filter(({ name }) => fits.every((other) => other.name.length <= name.length));
}
