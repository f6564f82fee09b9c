import { Slider, SliderThumb, SliderTrack } from "react-aria-components";
import { useQuery } from "../state/community";
import { count, instant } from "../ui/format";

export const STEPS = 60;

/** Null leaves that end open. Times are kept and not positions, since the chart moves on. */
export interface Window {
  since: number | null;
  until: number | null;
}

interface Props {
  start: number;
  end: number;
  window: Window;
  onChange(window: Window): void;
}

/** A chart of when members joined, with handles to close in on a spike. */
export function Arrivals({ start, end, window: { since, until }, onChange }: Props) {
  const counts = useQuery("arrivals", { since: start, until: end, steps: STEPS }).data ?? [];
  const most = Math.max(1, ...counts);
  const stepMs = (end - start) / STEPS;
  const stepOf = (ms: number) => Math.max(0, Math.round((ms - start) / stepMs));
  const [from, to] = [stepOf(since ?? start), stepOf(until ?? end)];
  const move = ([first = 0, last = STEPS]: number[]) =>
    onChange({
      since: first === 0 ? null : start + first * stepMs,
      until: last === STEPS ? null : start + last * stepMs,
    });
  return (
    <Slider className="arrivals" aria-label="When they joined" maxValue={STEPS} value={[from, to]} onChange={move}>
      <div className="bars" aria-hidden="true">
        {counts.map((joined, step) => (
          <span
            // biome-ignore lint/suspicious/noArrayIndexKey: a bar is its position
            key={step}
            title={`${count(joined, "account")} at ${instant(start + step * stepMs)}`}
            data-chosen={step >= from && step < to}
            style={{ height: joined ? `${8 + (92 * joined) / most}%` : 0 }}
          />
        ))}
      </div>
      <SliderTrack className="track">
        <SliderThumb index={0} className="thumb" aria-label="From" />
        <SliderThumb index={1} className="thumb" aria-label="Until" />
      </SliderTrack>
      <p className="help">
        <span>From {instant(since ?? start)}</span> <span>until {until === null ? "now" : instant(until)}</span>
      </p>
    </Slider>
  );
}
