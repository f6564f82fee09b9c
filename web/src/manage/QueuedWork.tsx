// What waits on this device, and what is held until the member says whether it should still be done.

import { CirclePause } from "lucide-react";
import { useEffect } from "react";
import type { QueuedItem } from "../api/types";
import { useAsk, useCommunity, useQuery } from "../state/community";
import { closeDialog, messageOf, openDialog } from "../state/overlays";
import { Button } from "../ui/Button";
import { count } from "../ui/format";
import { Dialog } from "../ui/Overlay";
import { Tagged } from "../ui/Person";
import { Section } from "./Section";

/** Nothing is pushed when an item joins the queue. */
const POLL_MS = 1000;

function Items({ items, onChange }: { items: QueuedItem[]; onChange: () => void }) {
  const ask = useAsk();
  return (
    <ol className="card rows">
      {items.map(({ id, summary, text, held }) => (
        <li key={id} className="entry">
          <div className="grow">
            <p>{text === null ? <Tagged text={messageOf(summary)} /> : <bdi>{text}</bdi>}</p>
            {held ? (
              <p className="verdict">
                <span className="chip trouble">Held</span> {messageOf(held)}
              </p>
            ) : (
              <p className="help">Waiting for the relays.</p>
            )}
          </div>
          {held && <Button action={() => ask("resumeWork", { work: id }).then(onChange)}>Resume</Button>}
          <Button action={() => ask("cancelWork", { work: id }).then(onChange)}>Cancel</Button>
        </li>
      ))}
    </ol>
  );
}

/** A message that only waits is shown in its channel. */
export function QueuedWork() {
  const { data: queue = [], retry } = useQuery("queue", {}, POLL_MS);
  const items = queue.filter(({ kind, held }) => kind !== "message" || held);
  if (items.length === 0) return null;
  return (
    <Section
      title="Queued on this device"
      about="You can cancel these until they go out. One that is held waits for you."
    >
      <Items items={items} onChange={retry} />
    </Section>
  );
}

export function HeldNotice() {
  const { held } = useCommunity();
  if (held === 0) return null;
  return (
    <p className="banner trouble">
      <CirclePause />
      <span>
        <strong>
          {count(held, "thing")} that you queued {held === 1 ? "is" : "are"} held.
        </strong>{" "}
        <button type="button" className="link" onClick={() => openDialog(<HeldDialog />)}>
          Resume or cancel
        </button>
      </span>
    </p>
  );
}

function HeldDialog() {
  const { held } = useCommunity();
  const { data: queue = [], retry } = useQuery("queue", {}, POLL_MS);
  useEffect(() => {
    if (held === 0) closeDialog();
  }, [held]);
  return (
    <Dialog title="Held on this device">
      <p>Something changed while these waited. None is done unless you resume it.</p>
      <Items items={queue.filter((item) => item.held)} onChange={retry} />
    </Dialog>
  );
}
