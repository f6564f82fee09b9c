// The messages that will not be sent. Their channel may be gone or out of view, so they are listed on their own too.

import { CircleAlert } from "lucide-react";
import { useEffect } from "react";
import { useSeat } from "../state/community";
import { closeDialog, openDialog } from "../state/overlays";
import { count } from "../ui/format";
import { Dialog } from "../ui/Overlay";
import { FileNames } from "./Attachments";
import { ChangeLine, Waiting } from "./PostRow";

function useGivenUp() {
  const deliveries = useSeat((seat) => seat.deliveries);
  return [...deliveries.values()].filter(({ progress }) => ["refused", "unconfirmed"].includes(progress.state));
}

export function GivenUpNotice() {
  const givenUp = useGivenUp();
  if (givenUp.length === 0) return null;
  return (
    <p className="banner trouble">
      <CircleAlert />
      <span>
        <strong>Your app gave up sending {count(givenUp.length, "message")}.</strong>{" "}
        <button type="button" className="link" onClick={() => openDialog(<GivenUpDialog />)}>
          See which
        </button>
      </span>
    </p>
  );
}

function GivenUpDialog() {
  const givenUp = useGivenUp();
  const isEmpty = givenUp.length === 0;
  useEffect(() => {
    if (isEmpty) closeDialog();
  }, [isEmpty]);
  return (
    <Dialog title="Messages that were given up">
      <ol className="card rows">
        {givenUp.map(({ id, text, files, change, progress }) => (
          <li key={id} className="entry">
            <div className="grow">
              {change ? (
                <ChangeLine change={change} />
              ) : (
                <p>
                  <bdi>{text}</bdi>
                </p>
              )}
              <FileNames files={files} />
              <Waiting id={id} progress={progress} />
            </div>
          </li>
        ))}
      </ol>
    </Dialog>
  );
}
