import { useEffect, useState } from "react";
import { call } from "../api/connection";
import { draftTexts, otherTabsTexts } from "../chat/drafts";
import { waitingTexts } from "../chat/uploads";
import { openDialog } from "../state/overlays";
import { useStore } from "../state/store";
import { Button } from "../ui/Button";
import { Checkbox } from "../ui/Form";
import { count } from "../ui/format";
import { Listing } from "../ui/Listing";
import { FormDialog } from "../ui/Overlay";
import { BackupDialog } from "../welcome/Backup";
import { useIsElsewhere, useLacksBackup } from "./BackupReminder";
import { signOut } from "./ending";

/** What only this browser has, besides the key, a sentence for each. */
async function unsaved(): Promise<string[]> {
  const { account, seats } = useStore.getState();
  if (account?.state !== "ready") return ["The account, unless a backup or another device has it, and anything unsent"];
  const drafts = draftTexts().length + waitingTexts().length + (await otherTabsTexts()).length;
  const losses = drafts > 0 ? [count(drafts, "draft")] : [];
  if (account.unopened.length > 0) losses.push("Anything unsent in a community that could not be opened");
  for (const { id, name, holdsRecoveryKey, atRisk } of account.communities.flatMap(
    (id) => seats[id]?.community ?? [],
  )) {
    const queued = await call("queue", {}, id).catch(console.warn);
    if (!queued) losses.push(`Anything unsent in ${name}`);
    else if (queued.length > 0) losses.push(`${count(queued.length, "unsent item")} in ${name}`);
    if (atRisk > 0) losses.push(`Perhaps ${count(atRisk, "message")} that few relays of ${name} have`);
    if (holdsRecoveryKey) losses.push(`The recovery key of ${name}, which you have not written down`);
  }
  return losses;
}

export function SignOutDialog() {
  const lacksBackup = useLacksBackup();
  const account = useIsElsewhere()
    ? "Your account, unless another device still has it: there is no backup"
    : "Your account: no backup or other device has it";
  const [others, setOthers] = useState<string[]>();
  const [isAccepted, setAccepted] = useState(false);
  useEffect(() => void unsaved().then(setOthers), []);
  const losses = [...(lacksBackup ? [account] : []), ...(others ?? [])];
  return (
    <FormDialog
      title="Sign out?"
      submit="Sign out"
      tone="danger"
      disabled={!others || (losses.length > 0 && !isAccepted)}
      onSubmit={signOut}
    >
      <p>
        This deletes the account and its messages from this browser. You stay in your communities, and a backup or
        another device signs you in again.
      </p>
      <Listing title="This will be lost for good" tone="waiting" lines={losses} />
      {lacksBackup && <Button onPress={() => openDialog(<BackupDialog />)}>Save a backup first</Button>}
      {losses.length > 0 && (
        <Checkbox isSelected={isAccepted} onChange={setAccepted}>
          Delete it anyway
        </Checkbox>
      )}
    </FormDialog>
  );
}
