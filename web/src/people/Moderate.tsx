import { useState } from "react";
import type { Channel, Member, Person } from "../api/types";
import { grantable } from "../manage/permissions";
import { may, report, useAsk, useCommunity, useQuery, useSeat } from "../state/community";
import { Select, Switch, TextField, useDraft } from "../ui/Form";
import { count, DAY, duration, HOUR, MINUTE } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { PersonLine } from "../ui/Person";

const TIMEOUTS = [MINUTE, 10 * MINUTE, HOUR, DAY, 7 * DAY].map((seconds) => [seconds, duration(seconds)] as const);
const REASON = { label: "Reason", help: "Optional. Members can read it in the audit log.", autoFocus: true };
const NO_ROLE = -1;

/** In a `raid`, the invites that they came by are revoked unless that is switched off. */
export function BanDialog({ people, raid, onBanned }: { people: Member[]; raid?: boolean; onBanned?(): void }) {
  const ask = useAsk();
  const mayRevoke = may(useCommunity(), "invites");
  const used = new Set(people.map(({ invite }) => invite));
  const invites = (useQuery("invites", {}).data ?? []).filter(
    ({ id, revoked, uses, maxUses }) => used.has(id) && !revoked && uses < (maxUses ?? Infinity),
  );
  const only = people.length === 1 ? people[0] : undefined;
  const who = only?.name ?? count(people.length, "account");
  const { values, bind } = useDraft({ reason: "", purge: !only, revokeInvites: mayRevoke && Boolean(raid) });
  const ban = async () => {
    report(`Banned ${who}.`)(await ask("ban", { members: people.map(({ key }) => key), ...values }));
    onBanned?.();
  };
  return (
    <FormDialog title={`Ban ${who}?`} submit="Ban" tone="danger" onSubmit={ban}>
      {only && <PersonLine person={only} />}
      <p>They are silenced at once. Then the community’s key changes, and they cannot read anything sent after that.</p>
      <TextField {...REASON} {...bind("reason")} />
      <Switch label="Hide everything they posted" {...bind("purge")} />
      {mayRevoke && invites.length > 0 && (
        <Switch
          label={`Revoke the ${invites.length === 1 ? "invite" : count(invites.length, "invite")} they came by`}
          help="Others who joined the same way stay."
          {...bind("revokeInvites")}
        />
      )}
      {invites.length > 0 && !values.revokeInvites && (
        <p className="help">
          {invites.some(({ maxUses, needsApproval }) => maxUses === null && !needsApproval)
            ? "The invite they came by has no limit and stays open, so they can come back by it under a new name."
            : "Newcomers by the same invite will need a moderator’s approval, so that they cannot come back under a new name."}
        </p>
      )}
    </FormDialog>
  );
}

export function KickDialog({ person, channel }: { person: Person; channel?: Channel }) {
  const ask = useAsk();
  const [reason, setReason] = useState("");
  const kick = () =>
    ask("kick", { members: [person.key], channel: channel?.id, reason }).then(report(`Removed ${person.name}.`));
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
          ? "The channel’s key changes without them. They stay in the community."
          : "The community’s key changes without them. They can return with an invite, if a moderator approves."}
      </p>
      <TextField {...REASON} value={reason} onChange={setReason} />
    </FormDialog>
  );
}

export function TimeoutDialog({ person }: { person: Person }) {
  const ask = useAsk();
  const [seconds, setSeconds] = useState(10 * MINUTE);
  const timeOut = () =>
    ask("timeout", { member: person.key, seconds }).then(report(`Timed ${person.name} out for ${duration(seconds)}.`));
  return (
    <FormDialog title={`Time ${person.name} out?`} submit="Time out" onSubmit={timeOut}>
      <PersonLine person={person} />
      <p>They can still read. Everyone’s app ignores what they send meanwhile.</p>
      <Select label="For how long" options={TIMEOUTS} value={seconds} onChange={setSeconds} />
    </FormDialog>
  );
}

export function RoleDialog({ member }: { member: Person }) {
  const ask = useAsk();
  const community = useCommunity();
  const all = useSeat((seat) => seat.layout.roles);
  const [roles] = useState(() => all.filter((role) => grantable(community, role)));
  const held = roles.findIndex(({ name }) => name === member.role);
  const [chosen, setChosen] = useState(held);
  const role = roles[chosen];
  const options = [
    ...roles.map(({ name, rank }, i) => [i, `${name} (rank ${rank})`] as const),
    [NO_ROLE, "No role"] as const,
  ];
  const save = () =>
    role
      ? ask("grant", { member: member.key, role: role.id }).then(report(`${member.name} is now ${role.name}.`))
      : ask("demote", { member: member.key }).then(report(`${member.name} no longer has a role.`));
  return (
    <FormDialog
      title={`Change ${member.name}’s role`}
      submit="Save"
      disabled={!role && member.rank === 0}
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
    </FormDialog>
  );
}
