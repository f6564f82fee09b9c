// One reported post or appeal, and what staff can do about it.

import { Ban, Check, Clock, DoorOpen, Download, NotebookPen, ShieldX, Undo2, X } from "lucide-react";
import { useState } from "react";
import { download } from "../api/files";
import type { Case, Person, ReportedPost, Ruling } from "../api/types";
import { offer } from "../chat/downloads";
import { BanDialog, KickDialog, TimeoutDialog } from "../people/Moderate";
import { showProfile } from "../people/Profile";
import { may, report, useAsk, useCommunity, useQuery } from "../state/community";
import { complain, openDialog } from "../state/overlays";
import { useNow } from "../state/time";
import { Button } from "../ui/Button";
import { Switch, TextField } from "../ui/Form";
import { bytes, count, MINUTE, moment } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { PersonLine } from "../ui/Person";
import { MAX_TEXT, told } from "./hooks";
import { NotesDialog } from "./Notes";
import { BanReason } from "./OwnBan";
import { Statement } from "./Statement";

const DECIDED = { resolved: "Resolved by", dismissed: "Dismissed by", reopened: "Reopened by" };
const DECIDE = { resolved: "Resolve", dismissed: "Dismiss", reopened: "Reopen" };

export function CaseCard({ of }: { of: Case }) {
  const { about, post, ban, claims, reporters, decisions, seniorsOnly } = of;
  const now = useNow(MINUTE * 1000);
  return (
    <article className="card padded case">
      <header className="row">
        <button type="button" className="link" onClick={() => showProfile(about)}>
          <PersonLine person={about} />
        </button>
        <span className="help">{post ? `in ${post.place}` : "appeals against a ban"}</span>
        {post?.removed && <span className="chip">Removed</span>}
        {about.banned && <span className="chip trouble">Banned</span>}
        {!about.banned && !about.present && <span className="chip">Not a member</span>}
        {(about.timedOutUntil ?? 0) > now && <span className="chip waiting">Timed out</span>}
        {seniorsOnly && <span className="chip waiting">For their seniors only</span>}
      </header>
      {post && <Evidence post={post} caseId={of.id} />}
      {ban && <BanReason ban={ban} />}
      {claims.map((claim) => (
        <Statement key={claim.id} verb={post ? "Reported by" : "Appeal by"} of={claim} />
      ))}
      {reporters > claims.length && <p className="help">{count(reporters, "reporter")} in all.</p>}
      {decisions.map((each) => (
        <Statement key={`${each.by.key} ${each.at}`} verb={DECIDED[each.ruling]} of={each} />
      ))}
      <Actions of={of} />
    </article>
  );
}

/** As plain text: no link is followed and no picture fetched unless staff ask. */
function Evidence({ post, caseId }: { post: ReportedPost; caseId: string }) {
  const { id } = useCommunity();
  const save = async (index: number, name: string) =>
    offer(await download(id, { post: post.id, case: caseId, index, part: "file" }, {}), name);
  return (
    <>
      {post.versions.map(({ at, text, edit, files }, place) => (
        // biome-ignore lint/suspicious/noArrayIndexKey: a version has no state
        <blockquote key={place} className="statement evidence">
          <p className="help">
            {edit ? "Edited" : "Written"} {moment(at)}, and signed by its author
          </p>
          <p className="words">{text}</p>
          <div className="row">
            {files.map(({ name, size }, index) => (
              // biome-ignore lint/suspicious/noArrayIndexKey: a post's files keep their places
              <Button key={index} icon={Download} action={() => save(index, name)}>
                <bdi>{name}</bdi> ({bytes(size)})
              </Button>
            ))}
          </div>
        </blockquote>
      ))}
      {post.unproven && (
        <p className="note waiting">
          Not proven: a reporter could not get {post.versions.length > 0 ? "another version" : "this message"} from the
          relays, so you have only their word for it.
        </p>
      )}
    </>
  );
}

function Actions({ of }: { of: Case }) {
  const { id, about, post, ban, waiting } = of;
  const community = useCommunity();
  const ask = useAsk();
  const can = (permission: Parameters<typeof may>[1]) => may(community, permission, about);
  const opens = (dialog: React.ReactNode) => ({ onPress: () => openDialog(dialog) });
  const resolve = (text: string) => () => ask("decide", { ruling: "resolved", cases: [id], text }).catch(complain);
  const remove = (post: string) =>
    ask("removePost", { author: about.key, post })
      .then(report("Message removed."))
      .then(resolve("Removed the message."));
  const unban = () =>
    ask("unban", { members: [about.key] })
      .then(report(`${about.name} may ask to join again.`))
      .then(resolve("Lifted the ban."));
  const decide = (ruling: Ruling) => opens(<DecideDialog of={of} ruling={ruling} />);
  return (
    <div className="row">
      {waiting && post && (
        <>
          {!post.direct && !post.removed && can("moderate") && (
            <Button icon={ShieldX} action={() => remove(post.id)}>
              Remove message
            </Button>
          )}
          {about.present && can("moderate") && (
            <Button icon={Clock} {...opens(<TimeoutDialog person={about} onDone={resolve("Timed its author out.")} />)}>
              Time out
            </Button>
          )}
          {about.present && can("kick") && (
            <Button icon={DoorOpen} {...opens(<KickDialog person={about} onDone={resolve("Kicked its author.")} />)}>
              Kick
            </Button>
          )}
          {!about.banned && can("ban") && (
            <Button icon={Ban} {...opens(<BanDialog people={[about]} onBanned={resolve("Banned its author.")} />)}>
              Ban
            </Button>
          )}
          <Button icon={Check} {...decide("resolved")}>
            Resolve
          </Button>
        </>
      )}
      {waiting && ban && can("unban") && (
        <Button icon={Undo2} action={unban}>
          Lift ban
        </Button>
      )}
      {waiting && (
        <Button icon={X} {...decide("dismissed")}>
          {ban ? "Turn down" : "Dismiss"}
        </Button>
      )}
      {!waiting && (post || about.banned) && (
        <Button icon={Undo2} {...decide("reopened")}>
          Reopen
        </Button>
      )}
      <Button tone="quiet" icon={NotebookPen} {...opens(<NotesDialog person={about} />)}>
        Notes
      </Button>
    </div>
  );
}

function DecideDialog({ of: { id, ban, claims, reporters, decisions }, ruling }: { of: Case; ruling: Ruling }) {
  const ask = useAsk();
  const [text, setText] = useState("");
  const [isForAll, setForAll] = useState(false);
  const verb = ban && ruling === "dismissed" ? "Turn down" : DECIDE[ruling];
  const from = !ban && ruling === "dismissed" && reporters === 1 ? claims[0]?.by : undefined;
  const by = ruling === "reopened" ? decisions.at(-1)?.by : undefined;
  const chosen = isForAll ? { from: from?.key, by: by?.key } : { cases: [id] };
  const decide = () => ask("decide", { ruling, text, ...chosen }).then(told("Done."));
  return (
    <FormDialog title={`${verb} this ${ban ? "appeal" : "report"}?`} submit={verb} onSubmit={decide}>
      <TextField
        label="Remark"
        help={ban ? "Optional. Whoever appealed is shown it, with your name." : "Optional. Only staff can read it."}
        rows={2}
        maxLength={MAX_TEXT}
        autoFocus
        value={text}
        onChange={setText}
      />
      <TheRest from={from} by={by} value={isForAll} onChange={setForAll} />
    </FormDialog>
  );
}

/** Offers to do the same with all that one member has reported, or that one of the staff has closed. */
function TheRest({ from, by, ...props }: { from?: Person; by?: Person; value: boolean; onChange(on: boolean): void }) {
  const list = by ? "closed" : "waiting";
  const total = useQuery("reports", { list, from: from?.key, by: by?.key, limit: 0, fetch: false }).data?.total ?? 0;
  if (total < 2 || !(from ?? by)) return null;
  const label = by ? `And all else that ${by.name} has closed` : `And all else that only ${from?.name} has reported`;
  return <Switch label={label} help={`Up to ${count(total - 1, "other")}.`} {...props} />;
}
