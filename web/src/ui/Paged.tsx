import { type ReactNode, useState } from "react";
import { Button } from "./Button";
import { number } from "./format";

const PAGE = 50;

/** A card of rows that grows on request, and says how many it is holding back. */
export function Paged<T>({ items, children }: { items: T[]; children(item: T): ReactNode }) {
  const [shown, setShown] = useState(PAGE);
  return (
    <>
      <ul className="card rows">{items.slice(0, shown).map(children)}</ul>
      {items.length > shown && (
        <Button onPress={() => setShown(shown + PAGE)}>Show more of the other {number(items.length - shown)}</Button>
      )}
    </>
  );
}
