// Who holds a member role, and which a member holds.

import { Sprout } from "lucide-react";
import { useState } from "react";
import { CheckboxGroup, Label } from "react-aria-components";
import type { MemberRole, Person } from "../api/types";
import { PeopleList } from "../people/PeopleList";
import { showProfile } from "../people/Profile";
import { report, useAsk, useCommunity } from "../state/community";
import { complain } from "../state/overlays";
import { Checkbox, SearchField, Segments } from "../ui/Form";
import { Dialog, FormDialog } from "../ui/Overlay";
import { PersonLine, RoleBadge } from "../ui/Person";
import { Empty } from "../ui/States";
import { mayGive, mayTake, useMemberRoles } from "./hooks";

const LISTS = [
  ["holders", "Holders"],
  ["give", "Give it to someone"],
] as const;

export function HoldersDialog({ role, giving }: { role: MemberRole; giving?: boolean }) {
  const ask = useAsk();
  const gives = mayGive(useCommunity(), role);
  const [list, setList] = useState<"holders" | "give">(giving ? "give" : "holders");
  const [query, setQuery] = useState("");
  const give = ({ key, name }: Person) =>
    ask("giveRole", { role: role.id, members: [key] }).then(report(`Gave ${name} the role ${role.name}.`), complain);
  return (
    <Dialog title={role.name}>
      {gives && <Segments label="List" options={LISTS} value={list} onChange={setList} />}
      <SearchField label="Find a member" value={query} onChange={setQuery} />
      <div className="list-box" key={list}>
        {list === "give" ? (
          <PeopleList
            of="members"
            query={query}
            whyNot={({ roles }) => (roles.includes(role.id) ? "Has it" : undefined)}
            onChoose={give}
          />
        ) : (
          <PeopleList
            of="members"
            holding={role.id}
            query={query}
            empty={<Empty icon={Sprout} title="Nobody holds it" />}
            onChoose={(person) => showProfile(person)}
          />
        )}
      </div>
    </Dialog>
  );
}

interface ChoiceProps {
  label: string;
  value: string[];
  onChange(roles: string[]): void;
  isFixed?(role: MemberRole): boolean;
}

export function RoleChoice({ label, isFixed, ...props }: ChoiceProps) {
  const roles = useMemberRoles();
  if (roles.length === 0) return null;
  return (
    <CheckboxGroup className="field checks" {...props}>
      <Label>{label}</Label>
      <div className="role-choice">
        {roles.map((role) => (
          <Checkbox key={role.id} value={role.id} isDisabled={isFixed?.(role)}>
            <RoleBadge role={role.name} colour={role.colour} />
          </Checkbox>
        ))}
      </div>
    </CheckboxGroup>
  );
}

export function HeldRolesDialog({ member }: { member: Person }) {
  const ask = useAsk();
  const community = useCommunity();
  const [chosen, setChosen] = useState(member.roles);
  const changed = useMemberRoles().filter(({ id }) => chosen.includes(id) !== member.roles.includes(id));
  const save = async () => {
    const all = changed.map(({ id }) =>
      ask(chosen.includes(id) ? "giveRole" : "takeRole", { role: id, members: [member.key] }),
    );
    for (const done of await Promise.all(all)) report(`Saved ${member.name}’s roles.`)(done);
  };
  return (
    <FormDialog title={`${member.name}’s member roles`} submit="Save" disabled={changed.length === 0} onSubmit={save}>
      <PersonLine person={member} />
      <RoleChoice
        label="Roles"
        value={chosen}
        onChange={setChosen}
        isFixed={(role) =>
          !(member.roles.includes(role.id) ? mayTake(community, role, member) : mayGive(community, role))
        }
      />
      <p className="help">Taking a role away changes the key of its channels.</p>
    </FormDialog>
  );
}
