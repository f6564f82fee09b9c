import { Plus } from "lucide-react";
import { useState } from "react";
import type { MemberRole } from "../api/types";
import { Section } from "../manage/Section";
import { may, useAsk, useChannels, useCommunity } from "../state/community";
import { openDialog } from "../state/overlays";
import { Button } from "../ui/Button";
import { SearchField } from "../ui/Form";
import { count, unaccented } from "../ui/format";
import { FormDialog } from "../ui/Overlay";
import { RoleBadge } from "../ui/Person";
import { HoldersDialog } from "./Holders";
import { mayEdit, useMemberRoles } from "./hooks";
import { MemberRoleEditor } from "./MemberRoleEditor";

/** With more than this, the list can be searched. */
const FEW = 10;

export function MemberRoles() {
  const all = useMemberRoles();
  const edits = may(useCommunity(), "roles");
  const [query, setQuery] = useState("");
  const roles = all.filter(({ name }) => unaccented(name).includes(unaccented(query.trim())));
  if (all.length === 0 && !edits) return null;
  const add = edits && (
    <Button tone="primary" icon={Plus} onPress={() => openDialog(<MemberRoleEditor />)}>
      New member role
    </Button>
  );
  return (
    <Section
      title="Member roles"
      about="Anyone can hold several. They can open private channels, allow posting and be mentioned. They give no power over others."
      action={add}
    >
      {(all.length > FEW || query) && <SearchField label="Find a role" value={query} onChange={setQuery} />}
      {roles.length > 0 && (
        <ul className="card rows member-roles" aria-label="Member roles">
          {roles.map((role) => (
            <Row key={role.id} role={role} />
          ))}
        </ul>
      )}
    </Section>
  );
}

function Row({ role }: { role: MemberRole }) {
  const community = useCommunity();
  const channels = useChannels().filter((channel) => channel.role === role.id);
  const held = community.me.roles.includes(role.id);
  const asked = community.picks.some((pick) => pick.role === role.id && pick.on !== held);
  const facts = [
    role.open ? "Anyone can pick it" : "Staff give it",
    role.mentionable && "Anyone can mention it",
    community.me.rank > 0 && `Managed from rank ${role.managedBy}`,
    channels.length > 0 && `Opens ${channels.map(({ name }) => `#${name}`).join(", ")}`,
  ];
  return (
    <li>
      <div className="grow">
        <div className="row">
          <RoleBadge role={role.name} colour={role.colour} />
          {held && <span className="chip good">Yours</span>}
          {asked && <span className="chip waiting">Waiting for an admin’s app</span>}
        </div>
        <p className="help">{facts.filter(Boolean).join(" · ")}</p>
      </div>
      <div className="row">
        <Button tone="quiet" onPress={() => openDialog(<HoldersDialog role={role} />)}>
          {count(role.holders, "holder")}
        </Button>
        {mayEdit(community, role) && (
          <Button aria-label={`Edit ${role.name}`} onPress={() => openDialog(<MemberRoleEditor role={role} />)}>
            Edit
          </Button>
        )}
        {community.membership === "member" && <Pick role={role} held={held} asked={asked} />}
      </div>
    </li>
  );
}

function Pick({ role: { id, name, open }, held, asked }: { role: MemberRole; held: boolean; asked: boolean }) {
  const ask = useAsk();
  const pick = (on: boolean) => () => ask("pickRole", { role: id, on });
  if (asked) return <Button action={pick(held)}>Cancel</Button>;
  if (open) return <Button action={pick(!held)}>{held ? "Give up" : "Pick"}</Button>;
  const givingUp = (
    <FormDialog title={`Give up ${name}?`} submit="Give up" tone="danger" onSubmit={pick(false)}>
      <p>You lose its channels, and only staff can give it back.</p>
    </FormDialog>
  );
  return held && <Button onPress={() => openDialog(givingUp)}>Give up</Button>;
}
