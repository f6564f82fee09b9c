/** Safari ends a composition before it reports the key that did so, and only this code tells that key from others. */
const USED_BY_INPUT_METHOD = 229;

/** Keeps the Enter that confirms a word, or the Esc that drops one, from every shortcut. Call it before any is set up. */
export function leaveKeysToInputMethods() {
  const guard = (event: KeyboardEvent) => {
    if (event.isComposing || event.keyCode === USED_BY_INPUT_METHOD) event.stopImmediatePropagation();
  };
  addEventListener("keydown", guard, true);
}
