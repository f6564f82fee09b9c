import { Ban, Check, Undo2, X } from "lucide-react";
import { use } from "react";
import type { Conversation, Person, Stance } from "../api/types";
import { ensureNoneWaits } from "../chat/uploads";
import { CommunityId, useAsk, useSeat } from "../state/community";
import { openDialog } from "../state/overlays";
import { go } from "../state/route";
import { Button } from "../ui/Button";
import { FormDialog } from "../ui/Overlay";
import { DIRECT_PAGE, nameOf } from "./conversations";

/** Whoever closes or blocks a conversation is done with it, so is taken out of it. */
export function useDecide({ key }: Person) {
  const ask = useAsk();
  const community = use(CommunityId);
  const channel = useSeat((seat) => seat.conversations.all.find((each) => each.with.key === key)?.channel);
  return async (stance: Stance) => {
    if (channel && stance !== "open") ensureNoneWaits(community, channel);
    await ask("converse", { member: key, stance });
    if (stance !== "open") go(community, DIRECT_PAGE);
  };
}

export function BlockDialog({ person }: { person: Person }) {
  const decide = useDecide(person);
  return (
    <FormDialog title={`Block ${nameOf(person)}?`} submit="Block" tone="danger" onSubmit={() => decide("blocked")}>
      <p>None of your devices will get their direct messages, and they are not told.</p>
      <p>You will still see what they post in channels.</p>
    </FormDialog>
  );
}

export function Decisions({ conversation: { with: person, state } }: { conversation: Conversation }) {
  const decide = useDecide(person);
  if (state === "blocked") {
    return (
      <Button icon={Undo2} action={() => decide("open")}>
        Unblock
      </Button>
    );
  }
  return (
    <div className="row">
      <Button icon={Ban} onPress={() => openDialog(<BlockDialog person={person} />)}>
        Block
      </Button>
      <Button icon={X} action={() => decide("closed")}>
        {state === "request" ? "Ignore" : "Close"}
      </Button>
      {state === "request" && (
        <Button tone="primary" icon={Check} action={() => decide("open")}>
          Accept
        </Button>
      )}
    </div>
  );
}
