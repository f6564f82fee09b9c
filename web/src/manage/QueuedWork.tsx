import { useAsk, useQuery } from "../state/community";
import { messageOf } from "../state/overlays";
import { Button } from "../ui/Button";
import { Tagged } from "../ui/Person";
import { Section } from "./Section";

/** Nothing is pushed when an action joins the queue. */
const POLL_MS = 1000;

/** This device's staff actions that are not signed yet, or never will be. */
export function QueuedWork() {
  const ask = useAsk();
  const { data: queued = [], retry } = useQuery("queuedWork", {}, POLL_MS);
  if (queued.length === 0) return null;
  return (
    <Section
      title="Queued on this device"
      about="You can cancel an action until it is signed. One that is set aside never will be."
    >
      <ol className="card rows">
        {queued.map(({ id, summary, setAside }) => (
          <li key={id} className="entry">
            <div className="grow">
              <p>
                <Tagged text={messageOf(summary)} />
              </p>
              {setAside ? (
                <p className="verdict">
                  <span className="chip trouble">Set aside</span> {messageOf(setAside)}
                </p>
              ) : (
                <p className="help">Waiting for the relays.</p>
              )}
            </div>
            <Button action={() => ask("cancelWork", { work: id }).then(retry)}>
              {setAside ? "Dismiss" : "Cancel"}
            </Button>
          </li>
        ))}
      </ol>
    </Section>
  );
}
