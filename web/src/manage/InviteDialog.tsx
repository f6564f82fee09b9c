import { useState } from "react";
import type { Done } from "../api/types";
import { useAsk, useCommunity } from "../state/community";
import { Form, Select, Switch, useDraft } from "../ui/Form";
import { count, DAY, duration, HOUR } from "../ui/format";
import { Dialog } from "../ui/Overlay";
import { InviteLink } from "./InviteLink";

const LIFETIMES = [HOUR, DAY, 7 * DAY, 30 * DAY, 0].map(
  (seconds) => [seconds, seconds ? `After ${duration(seconds)}` : "Never"] as const,
);
const LIMITS = [0, 1, 10, 100, 1000].map((uses) => [uses, uses ? count(uses, "use") : "No limit"] as const);

export function InviteDialog() {
  const ask = useAsk();
  const { name } = useCommunity();
  const [made, setMade] = useState<Done>();
  const { values, bind } = useDraft({ seconds: 7 * DAY, maxUses: 100, needsApproval: false, withholdsHistory: false });
  const create = () => ask("createInvite", { ...values, seconds: values.seconds || null }).then(setMade);
  return (
    <Dialog title={`Invite people to ${name}`}>
      {made?.link ? (
        <>
          {!made.saved && (
            <p className="note waiting">
              This link does not work yet, since too few relays have saved it. Your app keeps trying.
            </p>
          )}
          <InviteLink invite={made.link} />
        </>
      ) : (
        <Form submit="Create link" onSubmit={create}>
          <div className="pair">
            <Select label="Expires" options={LIFETIMES} {...bind("seconds")} />
            <Select label="Uses" options={LIMITS} {...bind("maxUses")} />
          </div>
          <Switch label="A moderator approves each person" {...bind("needsApproval")} />
          <Switch
            label="Hide history from them"
            help="They cannot read what was said before they joined."
            {...bind("withholdsHistory")}
          />
        </Form>
      )}
    </Dialog>
  );
}
