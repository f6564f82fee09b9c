import { Plus, Ticket } from "lucide-react";
import type { Invite } from "../api/types";
import { useWaitingCases } from "../reports/hooks";
import { ReportsLink } from "../reports/ReportsPage";
import { may, report, useAsk, useCommunity, useQuery } from "../state/community";
import { openDialog } from "../state/overlays";
import { useNow } from "../state/time";
import { Button } from "../ui/Button";
import { count, moment, number, short } from "../ui/format";
import { Paged } from "../ui/Paged";
import { Name } from "../ui/Person";
import { Empty, Loaded } from "../ui/States";
import { Applicants, ReopenDialog } from "./Applicants";
import { InviteDialog } from "./InviteDialog";
import { Section } from "./Section";

export function InvitesPage() {
  const community = useCommunity();
  return (
    <>
      {/* A notification of work for the staff opens this page. */}
      <ReportsLink waiting={useWaitingCases()} />
      {may(community, "admit") && <Applicants />}
      {may(community, "invites") && <Invites />}
    </>
  );
}

/** Why an invite no longer lets anyone in. */
function whyClosed({ revoked, leftBehind, expiresAt, maxUses, uses }: Invite, now: number): string | undefined {
  if (revoked) return "Revoked";
  if (expiresAt !== null && expiresAt <= now) return "Expired";
  if (maxUses !== null && uses >= maxUses) return "Used up";
  if (leftBehind) return "Relays replaced";
}

function terms({ expiresAt, maxUses, uses, needsApproval, withholdsHistory, leftBehind }: Invite): string {
  return [
    maxUses === null ? count(uses, "use") : `${number(uses)} of ${count(maxUses, "use")}`,
    expiresAt === null ? "never expires" : `until ${moment(expiresAt)}`,
    needsApproval && "needs approval",
    withholdsHistory && "no history",
    leftBehind && "its link leads only to the old relays, so make a new one",
  ]
    .filter(Boolean)
    .join(" · ");
}

function Invites() {
  const ask = useAsk();
  const query = useQuery("invites", {});
  const now = useNow(1000);
  const closed = (invite: Invite) => whyClosed(invite, now);
  const add = (
    <Button tone="primary" icon={Plus} onPress={() => openDialog(<InviteDialog />)}>
      New invite
    </Button>
  );
  return (
    <Section
      title="Invite links"
      about="A link gives the right to ask. A moderator’s app has to be online to let someone in."
      action={add}
    >
      <Loaded query={query}>
        {(invites) =>
          invites.length === 0 ? (
            <div className="card">
              <Empty icon={Ticket} title="No invites yet" />
            </div>
          ) : (
            <Paged items={invites.toSorted((a, b) => Number(Boolean(closed(a))) - Number(Boolean(closed(b))))}>
              {(invite) => (
                <li key={invite.id}>
                  <code>{short(invite.id)}</code>
                  <div className="grow">
                    By <Name person={invite.by} />
                    <p className="help">{terms(invite)}</p>
                  </div>
                  {closed(invite) && <span className="chip">{closed(invite)}</span>}
                  {invite.needsApproval && !closed(invite) && (
                    <Button onPress={() => openDialog(<ReopenDialog invite={invite} />)}>Drop approval</Button>
                  )}
                  {/* Until it is revoked, an expired invite can still put requests in the queue. */}
                  {!invite.revoked && closed(invite) !== "Used up" && (
                    <Button action={() => ask("revokeInvite", { invite: invite.id }).then(report("Invite revoked."))}>
                      Revoke
                    </Button>
                  )}
                </li>
              )}
            </Paged>
          )
        }
      </Loaded>
    </Section>
  );
}
