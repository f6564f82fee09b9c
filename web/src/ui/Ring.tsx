/** A ring of stones, some of them filled: Folkmoot's mark, and how it counts relays. */
export function Ring({ filled, of, className = "" }: { filled: number; of: number; className?: string }) {
  const angles = Array.from({ length: of }, (_, i) => (2 * Math.PI * i) / of);
  return (
    <svg className={`ring ${className}`} viewBox="-12 -12 24 24" aria-hidden="true">
      {angles.map((angle, i) => (
        <circle
          key={angle}
          cx={9 * Math.sin(angle)}
          cy={-9 * Math.cos(angle)}
          r={Math.min(2.5, 22 / of)}
          className={i < filled ? undefined : "hollow"}
        />
      ))}
    </svg>
  );
}

export const Spinner = () => <Ring filled={3} of={8} className="spinning" />;
export const Mark = () => <Ring filled={8} of={8} className="mark" />;
