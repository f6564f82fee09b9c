import { Inbox } from "lucide-react";
import type { Applicant, Invite } from "../api/types";
import { report, useAsk, useQuery } from "../state/community";
import { openDialog } from "../state/overlays";
import { Button } from "../ui/Button";
import { count, moment, number, short } from "../ui/format";
import { Listing } from "../ui/Listing";
import { FormDialog } from "../ui/Overlay";
import { Paged } from "../ui/Paged";
import { Arms, Name, toldApart } from "../ui/Person";
import { Empty, Loaded } from "../ui/States";
import { Section } from "./Section";

export function Applicants() {
  const query = useQuery("applicants", {});
  const answer = useAnswer();
  const all = query.data ?? [];
  const people = new Map(toldApart(all.map(({ person }) => person)).map((person) => [person.key, person]));
  const answerAll = all.length > 1 && (
    <div className="row">
      <Button onPress={() => openDialog(<DeclineAll applicants={all} />)}>Decline all {number(all.length)}</Button>
      <Button tone="primary" onPress={() => openDialog(<ApproveAll applicants={all} />)}>
        Approve all {number(all.length)}
      </Button>
    </div>
  );
  return (
    <Section title="Waiting to join" action={answerAll}>
      <Loaded query={query}>
        {(applicants) =>
          applicants.length === 0 ? (
            <div className="card">
              <Empty icon={Inbox} title="Nobody is waiting">
                <p>
                  People appear here if their invite needs approval, is older than a ban or expired while they waited,
                  if they were kicked before, or if they asked during a lockdown.
                </p>
              </Empty>
            </div>
          ) : (
            <Paged items={applicants}>
              {(applicant) => (
                <li key={applicant.person.key}>
                  <Arms id={applicant.person.key} />
                  <div className="grow">
                    <Name person={people.get(applicant.person.key) ?? applicant.person} />{" "}
                    {applicant.wasKicked && <span className="chip trouble">Kicked before</span>}{" "}
                    {applicant.inviteRevoked && <span className="chip trouble">Invite revoked</span>}{" "}
                    {applicant.inviteExpired && <span className="chip trouble">Invite expired</span>}{" "}
                    {applicant.invitePredatesBan && (
                      <span className="chip waiting">Someone banned may have this link</span>
                    )}
                    <p className="help">
                      Asked {moment(applicant.askedAt)}, with invite {short(applicant.invite)}
                    </p>
                  </div>
                  <div className="row">
                    <Button action={() => answer("decline", [applicant])}>Decline</Button>
                    <Button tone="primary" action={() => answer("approve", [applicant])}>
                      Approve
                    </Button>
                  </div>
                </li>
              )}
            </Paged>
          )
        }
      </Loaded>
    </Section>
  );
}

function useAnswer() {
  const ask = useAsk();
  return (answer: "approve" | "decline", applicants: Applicant[]) =>
    ask(answer, { members: applicants.map(({ person }) => person.key) }).then(
      report(`${answer === "approve" ? "Approved" : "Declined"} ${count(applicants.length, "request")}.`),
    );
}

/** Those whom their invites have room for, the first to ask first. */
function withinLimits(applicants: Applicant[]): Applicant[] {
  const taken = new Map<string, number>();
  return applicants.filter(({ invite, usesLeft }) => {
    if (usesLeft === null) return true;
    const place = (taken.get(invite) ?? 0) + 1;
    taken.set(invite, place);
    return place <= usesLeft;
  });
}

const people = (applicants: Applicant[]) => applicants.map(({ person }) => person);

/** The queue can grow at any moment, so this names those whom it answers, and answers no others. */
function ApproveAll({ applicants }: { applicants: Applicant[] }) {
  const answer = useAnswer();
  const chosen = withinLimits(applicants.filter(({ inviteRevoked }) => !inviteRevoked));
  const fitting = new Set(chosen);
  const beyond = applicants.filter((applicant) => !fitting.has(applicant) && !applicant.inviteRevoked);
  return (
    <FormDialog
      title={`Approve ${count(chosen.length, "request")}?`}
      submit="Approve"
      onSubmit={() => answer("approve", chosen)}
    >
      <Listing title="These will be let in" people={people(chosen)} />
      <Listing
        title="These will need a new invite, since theirs will be used up"
        tone="waiting"
        people={people(beyond)}
      />
      <Listing
        title="These stay in the queue, since their invite is revoked. Approve them one by one"
        tone="waiting"
        people={people(applicants.filter(({ inviteRevoked }) => inviteRevoked))}
      />
    </FormDialog>
  );
}

function DeclineAll({ applicants }: { applicants: Applicant[] }) {
  const answer = useAnswer();
  return (
    <FormDialog
      title={`Decline ${count(applicants.length, "request")}?`}
      submit="Decline"
      tone="danger"
      onSubmit={() => answer("decline", applicants)}
    >
      <Listing title="These will be turned down" people={people(applicants)} />
    </FormDialog>
  );
}

export function ReopenDialog({ invite: { id } }: { invite: Invite }) {
  const ask = useAsk();
  const waiting = (useQuery("applicants", {}).data ?? []).filter(({ invite }) => invite === id);
  const reopen = () => ask("reopenInvite", { invite: id }).then(report("The invite no longer needs approval."));
  return (
    <FormDialog title={`Let anyone in by invite ${short(id)}?`} submit="Drop approval" tone="danger" onSubmit={reopen}>
      <p>Someone who is banned and has this link can then come back under a new name.</p>
      <Listing title="These are waiting by it, and may be let in at once" people={people(waiting)} />
    </FormDialog>
  );
}
