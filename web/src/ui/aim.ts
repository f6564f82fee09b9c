// A click must act on what it was aimed at, and not on whatever has just taken that place.

/** About how long someone takes to notice that a row has moved. It is also the usual limit on a double click. */
const SETTLE_MS = 500;
const ROWS = ".rows > li, .virtual li, .case, .statement";
const CONTROLS = "button, label, a";

/** Where a row is laid out, which scrolling does not change. */
function placeOf(row: Element | null): number {
  return row instanceof HTMLElement ? row.offsetTop + placeOf(row.offsetParent) : 0;
}

/**
 * A ref for a page or a dialog. A row in it that has just moved or appeared takes no clicks for a moment.
 * Each row must be keyed by what it shows, or it would change its meaning without moving.
 */
export function steadyRows(container: HTMLElement | null) {
  if (!container) return;
  let places = new Map<Element, number>();
  const observer = new MutationObserver(() => {
    const before = places;
    places = new Map([...container.querySelectorAll(ROWS)].map((row) => [row, placeOf(row)]));
    for (const [row, place] of places)
      if (before.get(row) !== place) row.animate({ pointerEvents: ["none", "none"] }, SETTLE_MS);
  });
  observer.observe(container, { childList: true, characterData: true, subtree: true });
  return () => observer.disconnect();
}

/**
 * An effect that drops the rest of a double click if the first click has put another control there, or changed what this
 * one says, or begun work that must be done only once.
 */
export function dropRepeatedClicks() {
  let first: { control: Element | null; text?: string } | undefined;
  const guard = (event: MouseEvent) => {
    const control = (event.target as Element).closest(CONTROLS);
    const text = control?.textContent;
    if (event.detail === 1) first = { control, text };
    if (event.detail < 2 || !control) return;
    if (control === first?.control && text === first.text && !control.hasAttribute("data-once")) return;
    event.preventDefault();
    event.stopPropagation();
  };
  document.addEventListener("click", guard, true);
  return () => document.removeEventListener("click", guard, true);
}
