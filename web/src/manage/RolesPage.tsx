import { Plus, Trash2 } from "lucide-react";
import { CheckboxGroup, Label } from "react-aria-components";
import type { Permission, Role } from "../api/types";
import { Colours, FIRST_COLOUR } from "../roles/Colours";
import { MemberRoles } from "../roles/MemberRoles";
import { may, report, useAsk, useCommunity, useQuery, useSeat } from "../state/community";
import { openDialog } from "../state/overlays";
import { Button } from "../ui/Button";
import { Checkbox, NumberField, TextField, useDraft } from "../ui/Form";
import { Listing } from "../ui/Listing";
import { FormDialog } from "../ui/Overlay";
import { RoleBadge } from "../ui/Person";
import { Loaded } from "../ui/States";
import { grantable, OWNER_RANK, PERMISSIONS } from "./permissions";
import { Section } from "./Section";

const ALL = Object.keys(PERMISSIONS) as Permission[];

function describe(permissions: Permission[]): string {
  if (permissions.length === ALL.length) return "Everything, to anyone of a lower rank";
  return (
    ALL.filter((each) => permissions.includes(each))
      .map((each) => PERMISSIONS[each])
      .join(" · ") || "No permissions: only a badge"
  );
}

export function RolesPage() {
  const community = useCommunity();
  const ask = useAsk();
  const roles = useSeat((seat) => seat.layout.roles);
  const edits = may(community, "roles");
  const { rank, role } = community.me;
  const { steppingDown } = community;
  const add = edits && (
    <Button icon={Plus} onPress={() => openDialog(<RoleEditor />)}>
      New role
    </Button>
  );
  const resigning = (
    <FormDialog
      title="Step down?"
      submit="Step down"
      tone="danger"
      onSubmit={() => ask("resign", {}).then(report("You have asked to step down."))}
    >
      <p>Your role ends once the app of someone senior confirms it. What you have done so far stands.</p>
    </FormDialog>
  );
  return (
    <>
      <MemberRoles />
      <Section
        title="Staff roles"
        about="A member has at most one. Staff can act only on people of a lower rank. Every member’s app checks this, and ignores an action that breaks it."
        action={add}
      >
        <ul className="card rows">
          {[
            { id: "owner", preset: true, name: "Owner", rank: OWNER_RANK, permissions: ALL, colour: null },
            ...roles,
          ].map((each) => (
            <li key={each.id}>
              <span className="rank">
                <span className="unseen">Rank </span>
                {each.rank}
              </span>
              <div className="grow">
                <RoleBadge role={each.name} colour={each.colour} />
                <p className="help">{describe(each.permissions)}</p>
              </div>
              {!each.preset && edits && grantable(community, each) && (
                <Button aria-label={`Edit ${each.name}`} onPress={() => openDialog(<RoleEditor role={each} />)}>
                  Edit
                </Button>
              )}
            </li>
          ))}
        </ul>
      </Section>
      {rank > 0 && rank < OWNER_RANK && (
        <Section
          title={`You are ${role}`}
          about={
            steppingDown
              ? "You are stepping down. Your role ends when the app of someone senior is next online."
              : undefined
          }
          action={!steppingDown && <Button onPress={() => openDialog(resigning)}>Step down</Button>}
        />
      )}
    </>
  );
}

function RoleEditor({ role }: { role?: Role }) {
  const ask = useAsk();
  const { me, permissions } = useCommunity();
  const { values, changes, bind } = useDraft({
    name: role?.name ?? "",
    rank: role?.rank ?? 1,
    permissions: role?.permissions ?? [],
    colour: role?.colour ?? FIRST_COLOUR,
  });
  const save = () => ask("saveRole", { role: role?.id, change: role ? changes : values }).then(report("Role saved."));
  const remove = role && (
    <Button tone="quiet" icon={Trash2} onPress={() => openDialog(<DeleteDialog role={role} />)}>
      Delete role
    </Button>
  );
  return (
    <FormDialog title={role ? `Edit ${role.name}` : "New role"} submit="Save role" onSubmit={save} beside={remove}>
      <div className="pair">
        <TextField label="Name" isRequired autoFocus {...bind("name")} />
        <NumberField label={`Rank, 1 to ${me.rank - 1}`} minValue={1} maxValue={me.rank - 1} {...bind("rank")} />
      </div>
      <Colours {...bind("colour")} />
      <CheckboxGroup
        className="field checks"
        value={values.permissions}
        onChange={(chosen) => bind("permissions").onChange(chosen as Permission[])}
      >
        <Label>Permissions</Label>
        {ALL.map((each) => (
          <Checkbox key={each} value={each} isDisabled={!permissions.includes(each)}>
            {PERMISSIONS[each]}
          </Checkbox>
        ))}
      </CheckboxGroup>
      {role && <p className="note">A change of rank or permissions applies to all who hold this role.</p>}
    </FormDialog>
  );
}

function DeleteDialog({ role: { id, name } }: { role: Role }) {
  const ask = useAsk();
  const holders = useQuery("holders", { role: id });
  const remove = () => ask("deleteRole", { role: id }).then(report(`Deleted ${name}.`));
  return (
    <FormDialog title={`Delete ${name}?`} submit="Delete" tone="danger" disabled={!holders.data} onSubmit={remove}>
      <Loaded query={holders}>
        {(people) =>
          people.length === 0 ? (
            <p>Nobody holds this role.</p>
          ) : (
            <Listing title="These will lose it, with its rank and permissions" people={people} />
          )
        }
      </Loaded>
    </FormDialog>
  );
}
