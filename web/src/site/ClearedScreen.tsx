import { useState } from "react";
import { draftTexts } from "../chat/drafts";
import { waitingTexts } from "../chat/uploads";
import { useStore } from "../state/store";
import { BackupForm } from "../welcome/Backup";
import { Welcome } from "../welcome/Welcome";

function unsentTexts() {
  const deliveries = Object.values(useStore.getState().seats).flatMap((seat) => [...seat.deliveries.values()]);
  const queued = deliveries.filter(({ progress }) => progress.state !== "saved").map(({ text }) => text);
  return [...queued, ...waitingTexts(), ...draftTexts()].filter(Boolean).join("\n\n");
}

export function ClearedScreen() {
  const [unsent] = useState(unsentTexts);
  return (
    <Welcome title="This browser has deleted Folkmoot’s data">
      <p>
        Your key is now only in its memory, and goes when you close or reload a tab of Folkmoot. To keep your account,
        save a backup. Then choose “I have a key”, and your communities come back from the relays.
      </p>
      {unsent && (
        <label className="field">
          What may not have been sent
          <textarea className="input" rows={4} readOnly autoComplete="off" value={unsent} />
        </label>
      )}
      <BackupForm onDone={() => location.reload()} />
    </Welcome>
  );
}
