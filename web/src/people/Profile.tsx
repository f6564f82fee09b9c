import {
  Ban,
  Clock,
  DoorOpen,
  Eraser,
  Eye,
  EyeOff,
  MessageCircle,
  NotebookPen,
  Shield,
  Tags,
  Undo2,
} from "lucide-react";
import type { Channel, Member, Person } from "../api/types";
import { writeTo } from "../direct/conversations";
import { UndoDialog } from "../manage/UndoDialog";
import { NotesDialog } from "../reports/Notes";
import { HeldRolesDialog } from "../roles/Holders";
import { mayGive, useMemberRoles } from "../roles/hooks";
import { may, report, useAsk, useCommunity, useQuery } from "../state/community";
import { openDialog } from "../state/overlays";
import { useNow } from "../state/time";
import { Button } from "../ui/Button";
import { moment, short } from "../ui/format";
import { Dialog } from "../ui/Overlay";
import { Arms, Name, RoleBadge } from "../ui/Person";
import { Loaded } from "../ui/States";
import {
  BanDialog,
  KickDialog,
  PardonDialog,
  PurgeDialog,
  RestorePostsDialog,
  RoleDialog,
  TimeoutDialog,
} from "./Moderate";
import { RemovePostsDialog } from "./RemovePosts";

/** `within` is the private channel in whose member list they were chosen. */
export function showProfile(person: Person, within?: Channel) {
  openDialog(<Profile person={person} within={within} />);
}

const timedOut = ({ timedOutUntil }: Member, now: number) => timedOutUntil !== null && timedOutUntil > now;

function standing(member: Member, now: number): string {
  if (member.banned) return "Banned";
  if (!member.present) return "No longer a member";
  return timedOut(member, now) ? `Timed out until ${moment(member.timedOutUntil ?? 0)}` : "Member";
}

function Profile({ person, within }: { person: Person; within?: Channel }) {
  const now = useNow(1000);
  const query = useQuery("member", { member: person.key });
  const { role, colour, roles } = query.data ?? person;
  const managesInvites = may(useCommunity(), "invites");
  const held = useMemberRoles().filter(({ id }) => roles.includes(id));
  const title = (
    <span className="profile">
      <Arms id={person.key} size="large" />
      <Name person={person} />
      <RoleBadge role={role} colour={colour} />
    </span>
  );
  return (
    <Dialog title={title}>
      <Loaded query={query}>
        {(member) => (
          <>
            <dl className="facts">
              <dt>Standing</dt>
              <dd>{standing(member, now)}</dd>
              {held.length > 0 && (
                <>
                  <dt>Roles</dt>
                  <dd className="row">
                    {held.map(({ id, name, colour }) => (
                      <RoleBadge key={id} role={name} colour={colour} />
                    ))}
                  </dd>
                </>
              )}
              {member.firstJoinedAt !== null && (
                <>
                  <dt>Joined</dt>
                  <dd>{moment(member.firstJoinedAt)}</dd>
                </>
              )}
              {member.joinedAt !== null && (
                <>
                  <dt>{member.firstJoinedAt === null ? "Joined" : "Came back"}</dt>
                  <dd>
                    {moment(member.joinedAt)}
                    {member.invite && managesInvites && `, by invite ${short(member.invite)}`}
                  </dd>
                </>
              )}
            </dl>
            {member.imitatesStaff && (
              <p className="note trouble">
                This name looks like that of staff, but it is another account. Staff never ask for your backup, your
                passphrase or a code for linking a device.
              </p>
            )}
            <details className="help">
              <summary>Make sure who this is</summary>
              <p>Anyone can take any name. The shield comes from this key, which only they have:</p>
              <code className="path">{member.key}</code>
            </details>
            <Actions member={member} within={within} />
          </>
        )}
      </Loaded>
    </Dialog>
  );
}

function Actions({ member, within }: { member: Member; within?: Channel }) {
  const community = useCommunity();
  const ask = useAsk();
  const now = useNow(1000);
  const { key, name, present, banned } = member;
  const givesRoles = useMemberRoles().some((role) => mayGive(community, role));
  const can = (permission: Parameters<typeof may>[1]) => may(community, permission, member);
  const opens = (dialog: React.ReactNode) => ({ onPress: () => openDialog(dialog) });
  return (
    <div className="row">
      {present && key !== community.me.key && community.membership === "member" && (
        <Button icon={MessageCircle} action={() => writeTo(ask, community.id, member)}>
          Message
        </Button>
      )}
      {present && (can("grant") || (can("demote") && member.rank > 0)) && (
        <Button icon={Shield} {...opens(<RoleDialog member={member} />)}>
          Change role
        </Button>
      )}
      {present && givesRoles && (
        <Button icon={Tags} {...opens(<HeldRolesDialog member={member} />)}>
          Member roles
        </Button>
      )}
      {present &&
        can("moderate") &&
        (timedOut(member, now) ? (
          <Button
            icon={Clock}
            action={() => ask("timeout", { member: key, seconds: 0 }).then(report(`${name} can post again.`))}
          >
            End timeout
          </Button>
        ) : (
          <Button icon={Clock} {...opens(<TimeoutDialog person={member} />)}>
            Time out
          </Button>
        ))}
      {can("moderate") && !member.purged && (
        <Button icon={Eraser} {...opens(<RemovePostsDialog person={member} />)}>
          Remove recent posts
        </Button>
      )}
      {present && within && !within.role && can("channels") && (
        <Button icon={DoorOpen} {...opens(<KickDialog person={member} channel={within} />)}>
          Remove from #{within.name}
        </Button>
      )}
      {present && can("kick") && (
        <Button icon={DoorOpen} {...opens(<KickDialog person={member} />)}>
          Kick
        </Button>
      )}
      {!banned && can("ban") && (
        <Button icon={Ban} {...opens(<BanDialog people={[member]} />)}>
          Ban
        </Button>
      )}
      {banned && !member.purged && can("ban") && (
        <Button icon={EyeOff} {...opens(<PurgeDialog person={member} />)}>
          Hide their posts
        </Button>
      )}
      {!banned && member.purgeKept && can("unban") && (
        <Button icon={Eye} {...opens(<RestorePostsDialog person={member} />)}>
          Show their earlier posts
        </Button>
      )}
      {banned && member.purged && can("unban") && (
        <Button icon={Undo2} {...opens(<PardonDialog person={member} />)}>
          Lift ban
        </Button>
      )}
      {banned && !member.purged && can("unban") && (
        <Button
          icon={Undo2}
          action={() => ask("unban", { members: [key] }).then(report(`${name} may ask to join again.`))}
        >
          Lift ban
        </Button>
      )}
      {community.permissions.length > 0 && member.rank < community.me.rank && (
        <Button icon={NotebookPen} {...opens(<NotesDialog person={member} />)}>
          Notes
        </Button>
      )}
      {can("demote") && <UndoButton member={member} />}
    </div>
  );
}

/** Also for former staff, since a rogue is demoted first. */
function UndoButton({ member }: { member: Member }) {
  const latest = useQuery("audit", { by: member.key, voidOnly: false, offset: 0, limit: 1 });
  if (member.rank === 0 && !latest.data?.length) return null;
  return (
    <Button icon={Undo2} onPress={() => openDialog(<UndoDialog person={member} />)}>
      Undo their actions
    </Button>
  );
}
