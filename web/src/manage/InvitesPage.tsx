import { Inbox, Plus, Ticket } from "lucide-react";
import type { Applicant, Invite } from "../api/types";
import { may, report, useAsk, useCommunity, useQuery } from "../state/community";
import { openDialog } from "../state/overlays";
import { useNow } from "../state/time";
import { Button } from "../ui/Button";
import { count, moment, number, short } from "../ui/format";
import { Paged } from "../ui/Paged";
import { Arms, Name } from "../ui/Person";
import { Empty, Loaded } from "../ui/States";
import { InviteDialog } from "./InviteDialog";
import { Section } from "./Section";

export function InvitesPage() {
  const community = useCommunity();
  return (
    <>
      {may(community, "admit") && <Queue />}
      {may(community, "invites") && <Invites />}
    </>
  );
}

function Queue() {
  const query = useQuery("applicants", {});
  const all = query.data ?? [];
  return (
    <Section
      title="Waiting to join"
      action={all.length > 1 && <Answers applicants={all} suffix={` all ${number(all.length)}`} />}
    >
      <Loaded query={query}>
        {(applicants) =>
          applicants.length === 0 ? (
            <div className="card">
              <Empty icon={Inbox} title="Nobody is waiting">
                <p>
                  People appear here if their invite needs approval or expired while they waited, if they were kicked
                  before, or if they asked during a lockdown.
                </p>
              </Empty>
            </div>
          ) : (
            <Paged items={applicants}>
              {(applicant) => (
                <li key={applicant.person.key}>
                  <Arms id={applicant.person.key} />
                  <div className="grow">
                    <Name person={applicant.person} />{" "}
                    {applicant.wasKicked && <span className="chip trouble">Kicked before</span>}{" "}
                    {applicant.inviteExpired && <span className="chip trouble">Invite expired</span>}
                    <p className="help">
                      Asked {moment(applicant.askedAt)}, with invite {short(applicant.invite)}
                    </p>
                  </div>
                  <Answers applicants={[applicant]} />
                </li>
              )}
            </Paged>
          )
        }
      </Loaded>
    </Section>
  );
}

function Answers({ applicants, suffix }: { applicants: Applicant[]; suffix?: string }) {
  const ask = useAsk();
  const members = applicants.map(({ person }) => person.key);
  const requests = count(members.length, "request");
  return (
    <div className="row">
      <Button action={() => ask("decline", { members }).then(report(`Declined ${requests}.`))}>Decline{suffix}</Button>
      <Button tone="primary" action={() => ask("approve", { members }).then(report(`Approved ${requests}.`))}>
        Approve{suffix}
      </Button>
    </div>
  );
}

/** Why an invite no longer lets anyone in. */
function whyClosed({ revoked, expiresAt, maxUses, uses }: Invite, now: number): string | undefined {
  if (revoked) return "Revoked";
  if (expiresAt !== null && expiresAt <= now) return "Expired";
  if (maxUses !== null && uses >= maxUses) return "Used up";
}

function terms({ expiresAt, maxUses, uses, needsApproval, withholdsHistory }: Invite): string {
  return [
    maxUses === null ? count(uses, "use") : `${number(uses)} of ${count(maxUses, "use")}`,
    expiresAt === null ? "never expires" : `until ${moment(expiresAt)}`,
    needsApproval && "needs approval",
    withholdsHistory && "no history",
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
