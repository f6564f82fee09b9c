// Whom an `@` names. The client's rule is `mentioned`, in crates/session/src/names.rs.

/** Of a script that has spaces between its words. */
const LETTER = String.raw`(?![\p{scx=Han}\p{scx=Hira}\p{scx=Kana}\p{scx=Hang}\p{scx=Thai}\p{scx=Laoo}\p{scx=Khmr}\p{scx=Mymr}])[\p{L}\p{N}\p{M}]`;
const ENDING = "-(?:san|sama|kun|chan|senpai|sensei|nim|ssi|ji)|['’](?:s|d|ll|re|ve)";
/** Matches a name's last character and what follows, if those are one word. */
const ONE_WORD = new RegExp(`^${LETTER}(?!(?:${ENDING})(?!${LETTER}))(?:_+|[-‐‑.'’·@])?${LETTER}`, "iu");
/** Matches a name's last two characters and what follows, if that is a Turkish ending, as in `ana'ya`. */
const TURKISH = new RegExp(`^(?:${LETTER}){2}['’][aeıiuüyndtlscçmk]`, "iu");

/** Whether the name that takes up the first `length` characters of `rest` is only a part of a word. */
function goesOn(rest: string, length: number): boolean {
  const hasCapital = /\p{Lu}[\p{L}\p{N}\p{M}]*$/u.test(rest.slice(0, length));
  const endsSentence = !hasCapital && /^\.\p{Lu}/u.test(rest.slice(length));
  const hasEnding = length > 1 && TURKISH.test(rest.slice(length - 2));
  return !endsSentence && !hasEnding && ONE_WORD.test(rest.slice(length - 1));
}

/** Those of `all` whom an `@` before `rest` means: the ones with the longest name that fits, and is no part of a word. */
export function namedAt<T extends { name: string }>(rest: string, all: T[]): T[] {
  const fits = all.filter(
    ({ name }) =>
      name !== "" && rest.slice(0, name.length).toLowerCase() === name.toLowerCase() && !goesOn(rest, name.length),
  );
  return fits.filter(({ name }) => fits.every((other) => other.name.length <= name.length));
}
