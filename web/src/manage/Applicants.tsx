import { Inbox } from "lucide-react";
import type { Applicant } from "../api/types";
import { report, useAsk, useQuery } from "../state/community";
import { Button } from "../ui/Button";
import { count, moment, number, short } from "../ui/format";
import { Paged } from "../ui/Paged";
import { Arms, Name } from "../ui/Person";
import { Empty, Loaded } from "../ui/States";
import { Section } from "./Section";

export function Applicants() {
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
