import { defaultRangeExtractor, useVirtualizer } from "@tanstack/react-virtual";
import { type KeyboardEvent, type ReactNode, useEffect, useLayoutEffect, useRef, useState } from "react";

interface Props {
  label: string;
  count: number;
  height(index: number): number;
  /** What a row stands for. Focus then stays with that when rows come or go above it. */
  rowKey?(index: number): string | undefined;
  /** A row to bring into view, each time that `revealKey` changes. */
  reveal?: number;
  revealKey?: string;
  onRange?(first: number, last: number): void;
  /** Only the row that holds the list's one tab stop may let its controls take focus. */
  children(index: number, tabIndex: 0 | -1): ReactNode;
}

/** The rows that are drawn beyond each edge. */
export const OVERSCAN = 8;
const CONTROLS = "a, button, input";

/** Draws only the rows in view. It is a single tab stop, and the arrow keys move within it. */
export function VirtualList({ label, count, height, rowKey, reveal, revealKey, onRange, children }: Props) {
  const scroller = useRef<HTMLDivElement>(null);
  const [chosen, setChosen] = useState(0);
  const moving = useRef(0);
  const active = Math.min(chosen, count - 1);
  const list = useVirtualizer({
    count,
    estimateSize: height,
    overscan: OVERSCAN,
    getScrollElement: () => scroller.current,
    rangeExtractor: (range) => [...new Set([...defaultRangeExtractor(range), active])].sort((a, b) => a - b),
  });
  const rows = list.getVirtualItems();
  const { startIndex = 0, endIndex = 0 } = list.range ?? {};

  // biome-ignore lint/correctness/useExhaustiveDependencies: new heights must be measured again
  useLayoutEffect(() => list.measure(), [list, height]);
  useEffect(() => onRange?.(startIndex, endIndex), [onRange, startIndex, endIndex]);
  // biome-ignore lint/correctness/useExhaustiveDependencies: a row that only moves must not drag the list along
  useEffect(() => {
    if (reveal === undefined || reveal < 0) return;
    setChosen(reveal);
    list.scrollToIndex(reveal);
  }, [list, revealKey]);

  // Focus follows the keys once the row has loaded, and the tab stop never rests on a heading.
  useEffect(() => {
    const row = scroller.current?.querySelector(`[data-index="${active}"]`);
    const control = row?.querySelector<HTMLElement>(CONTROLS);
    if (control && moving.current) control.focus();
    if (control) moving.current = 0;
    else if (row?.querySelector("h3") && active < count - 1)
      setChosen(active + (active > 0 && moving.current < 0 ? -1 : 1));
  });

  // The row that has the focus may have moved.
  useEffect(() => {
    const focused = scroller.current?.querySelector<HTMLElement>("[data-index]:focus-within");
    if (focused && !moving.current) setChosen(Number(focused.dataset.index));
  });

  const onKeyDown = (event: KeyboardEvent) => {
    const step = { ArrowDown: 1, ArrowUp: -1, PageDown: 12, PageUp: -12, End: count, Home: -count }[event.key];
    if (!step || event.altKey || !scroller.current?.contains(event.target as Node)) return;
    event.preventDefault();
    const next = Math.max(0, Math.min(count - 1, active + step));
    moving.current = next === active ? 0 : step;
    setChosen(next);
  };

  return (
    <div className="virtual" ref={scroller}>
      <ul aria-label={label} style={{ height: list.getTotalSize() }} onKeyDownCapture={onKeyDown}>
        {rows.map(({ index, start, size }) => (
          <li
            key={rowKey?.(index) ?? index}
            data-index={index}
            aria-posinset={index + 1}
            aria-setsize={count}
            style={{ top: start, height: size }}
            onFocus={() => setChosen(index)}
          >
            {children(index, index === active ? 0 : -1)}
          </li>
        ))}
      </ul>
    </div>
  );
}
