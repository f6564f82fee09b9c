import { useState } from "react";
import type { Channel, Member, Person } from "../api/types";
import { grantable } from "../manage/permissions";
import { mayTake, useMemberRoles } from "../roles/hooks";
import { may, report, useAsk, useCommunity, useQuery, useSeat } from "../state/community";
import { useNow } from "../state/time";
import { Checkbox, Select, Switch, TextField, useDraft } from "../ui/Form";
import { count, DAY, duration, HOUR, MINUTE, short } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { PersonLine } from "../ui/Person";

const TIMEOUTS = [MINUTE, 10 * MINUTE, HOUR, DAY, 7 * DAY].map((seconds) => [seconds, duration(seconds)] as const);
const REASON = { label: "Reason", help: "Optional. Members can read it in the audit log.", autoFocus: true };
const DIRECT_STAY = "Direct messages stay with those who got them.";
const NO_ROLE = "none";
/** A role that has been deleted, or that this member cannot give. */
const UNLISTED = "unlisted";

function LockOutNow(props: { value: boolean; onChange(value: boolean): void }) {
  if (!may(useCommunity(), "rotate")) return null;
  const help = "Otherwise, if someone else was just removed, they can read for up to 40 seconds more.";
  return <Switch label="Lock them out at once" help={help} {...props} />;
}

/** How many of the accounts the dialog for a ban names. */
const NAMED = 5;

/** In a `raid`, the invites that they came by are revoked unless that is switched off. */
export function BanDialog({ people, raid, onBanned }: { people: Member[]; raid?: boolean; onBanned?(): void }) {
  const ask = useAsk();
  const mayRevoke = may(useCommunity(), "invites");
  const used = new Set(people.map(({ invite }) => invite));
  const now = useNow(MINUTE * 1000);
  const open = (useQuery("invites", {}).data ?? []).filter(
    ({ revoked, uses, maxUses }) => !revoked && uses < (maxUses ?? Infinity),
  );
  const invites = open.filter(({ id }) => used.has(id));
  const only = people.length === 1 ? people[0] : undefined;
  const who = only?.name ?? count(people.length, "account");
  const { values, bind } = useDraft({
    reason: "",
    purge: !only,
    now: false,
    revokeInvites: mayRevoke && Boolean(raid),
  });
  const waysBack = open.filter(
    ({ id, needsApproval, expiresAt }) =>
      !needsApproval && (expiresAt ?? Infinity) > now && !(values.revokeInvites && used.has(id)),
  );
  const unlimited = waysBack.filter(({ maxUses }) => maxUses === null).map(({ id }) => short(id));
  const ban = async () => {
    report(`Banned ${who}.`)(await ask("ban", { members: people.map(({ key }) => key), ...values }));
    onBanned?.();
  };
  return (
    <FormDialog title={`Ban ${who}?`} submit="Ban" tone="danger" onSubmit={ban}>
      {people.slice(0, NAMED).map((person) => (
        <PersonLine key={person.key} person={person} />
      ))}
      {people.length > NAMED && <p className="help">and {count(people.length - NAMED, "other")}</p>}
      <p>They are silenced at once. Then the community’s key changes, and they cannot read anything sent after that.</p>
      <TextField {...REASON} {...bind("reason")} />
      <Switch label="Hide everything they posted" help={DIRECT_STAY} {...bind("purge")} />
      <LockOutNow {...bind("now")} />
      {mayRevoke && invites.length > 0 && (
        <Switch
          label={`Revoke the ${invites.length === 1 ? "invite" : count(invites.length, "invite")} they came by`}
          help="Others who joined the same way stay."
          {...bind("revokeInvites")}
        />
      )}
      {waysBack.some(({ maxUses }) => maxUses !== null) && (
        <p className="help">
          Newcomers by the invites made so far will need a moderator’s approval, so that they cannot come back under a
          new name.
        </p>
      )}
      {unlimited.length > 0 && (
        <p className="note waiting">
          An invite with no limit stays open, so they can come back under a new name until you revoke{" "}
          {unlimited.join(", ")}.
        </p>
      )}
    </FormDialog>
  );
}

export function KickDialog({ person, channel, onDone }: { person: Person; channel?: Channel; onDone?(): void }) {
  const ask = useAsk();
  const [reason, setReason] = useState("");
  const [now, setNow] = useState(false);
  const kick = () =>
    ask("kick", { members: [person.key], channel: channel?.id, reason, now })
      .then(report(`Removed ${person.name}.`))
      .then(onDone);
  return (
    <FormDialog
      title={channel ? `Remove ${person.name} from #${channel.name}?` : `Kick ${person.name}?`}
      submit={channel ? "Remove" : "Kick"}
      tone="danger"
      onSubmit={kick}
    >
      <PersonLine person={person} />
      <p>
        {channel
          ? "The channel’s messages wait until its own staff have changed its key, which is at once if they are online. This person stays in the community."
          : "The community’s key changes without them. They can return with an invite, if a moderator approves."}
      </p>
      <TextField {...REASON} value={reason} onChange={setReason} />
      {!channel && <LockOutNow value={now} onChange={setNow} />}
    </FormDialog>
  );
}

export function TimeoutDialog({ person, onDone }: { person: Person; onDone?(): void }) {
  const ask = useAsk();
  const [seconds, setSeconds] = useState(10 * MINUTE);
  const timeOut = () =>
    ask("timeout", { member: person.key, seconds })
      .then(report(`Timed ${person.name} out for ${duration(seconds)}.`))
      .then(onDone);
  return (
    <FormDialog title={`Time ${person.name} out?`} submit="Time out" onSubmit={timeOut}>
      <PersonLine person={person} />
      <p>They can still read. Everyone’s app ignores what they send meanwhile.</p>
      <Select label="For how long" options={TIMEOUTS} value={seconds} onChange={setSeconds} />
    </FormDialog>
  );
}

/** For an account that was banned without it. */
export function PurgeDialog({ person }: { person: Person }) {
  const ask = useAsk();
  const purge = () =>
    ask("ban", { members: [person.key], purge: true, reason: "" }).then(report(`Hid what ${person.name} posted.`));
  return (
    <FormDialog title={`Hide everything ${person.name} posted?`} submit="Hide" tone="danger" onSubmit={purge}>
      <PersonLine person={person} />
      <p>It disappears from everyone’s app. {DIRECT_STAY}</p>
    </FormDialog>
  );
}

/** For an account whose posts a ban hides. */
export function PardonDialog({ person }: { person: Person }) {
  const ask = useAsk();
  const [restorePosts, setRestorePosts] = useState(false);
  const pardon = () =>
    ask("unban", { members: [person.key], restorePosts }).then(report(`${person.name} may ask to join again.`));
  return (
    <FormDialog title={`Lift the ban of ${person.name}?`} submit="Lift ban" onSubmit={pardon}>
      <PersonLine person={person} />
      <p>What they posted was hidden with the ban. It stays hidden, unless you choose to show it.</p>
      <Checkbox isSelected={restorePosts} onChange={setRestorePosts}>
        Also show again what they posted
      </Checkbox>
    </FormDialog>
  );
}

/** For an account whose posts have stayed hidden since its ban was lifted. */
export function RestorePostsDialog({ person }: { person: Person }) {
  const ask = useAsk();
  const restore = () =>
    ask("unban", { members: [person.key], restorePosts: true }).then(report(`What ${person.name} posted is back.`));
  return (
    <FormDialog title={`Show what ${person.name} posted before?`} submit="Show it" onSubmit={restore}>
      <PersonLine person={person} />
      <p>All that their ban hid comes back in everyone’s app, links included.</p>
    </FormDialog>
  );
}

export function RoleDialog({ member }: { member: Person }) {
  const ask = useAsk();
  const community = useCommunity();
  const all = useSeat((seat) => seat.layout.roles);
  const [roles] = useState(() => all.filter((role) => grantable(community, role)));
  const held = member.role === null ? NO_ROLE : (roles.find(({ name }) => name === member.role)?.id ?? UNLISTED);
  const [chosen, setChosen] = useState(held);
  const role = roles.find(({ id }) => id === chosen);
  const options = [
    ...(held === UNLISTED ? [[UNLISTED, member.role ?? ""] as const] : []),
    ...roles.map(({ id, name, rank }) => [id, `${name} (rank ${rank})`] as const),
    [NO_ROLE, "No role"] as const,
  ];
  const [keepRoles, setKeepRoles] = useState(false);
  const lost = useMemberRoles().filter(
    (each) => member.roles.includes(each.id) && !each.open && mayTake(community, each, member),
  );
  const replace = held !== NO_ROLE && chosen !== held;
  const save = () =>
    role
      ? ask("grant", { member: member.key, role: role.id, replace }).then(report(`${member.name} is now ${role.name}.`))
      : ask("demote", { member: member.key, keepRoles }).then(report(`${member.name} no longer has a role.`));
  return (
    <FormDialog
      title={`Change ${member.name}’s role`}
      submit={replace && role ? "Replace role" : "Save"}
      disabled={!role && !replace}
      onSubmit={save}
    >
      <PersonLine person={member} />
      <Select
        label="Role"
        help="You can give only roles below your own, with permissions that you have."
        options={options}
        value={chosen}
        onChange={setChosen}
      />
      {replace && (
        <p className="note waiting">
          A member has one staff role at a time, so they will no longer be <bdi>{member.role}</bdi>.
        </p>
      )}
      {replace && !role && lost.length > 0 && (
        <Checkbox isSelected={keepRoles} onChange={setKeepRoles}>
          Let them keep {lost.map(({ name }) => name).join(", ")}
        </Checkbox>
      )}
    </FormDialog>
  );
}
