import { Trash2 } from "lucide-react";
import { useState } from "react";
import type { MemberRole } from "../api/types";
import { may, report, useAsk, useChannels, useCommunity } from "../state/community";
import { openDialog } from "../state/overlays";
import { Button } from "../ui/Button";
import { NumberField, Switch, TextField, useDraft } from "../ui/Form";
import { count } from "../ui/format";
import { Listing } from "../ui/Listing";
import { FormDialog } from "../ui/Overlay";
import { Colours, FIRST_COLOUR } from "./Colours";

const ADMIN_RANK = 50;

const useChannelNames = (role?: MemberRole) =>
  useChannels()
    .filter((channel) => channel.role === role?.id)
    .map(({ name }) => `#${name}`);

/** Makes a member role, or edits the one given. */
export function MemberRoleEditor({ role }: { role?: MemberRole }) {
  const ask = useAsk();
  const community = useCommunity();
  const channels = useChannelNames(role);
  const { values, changes, changed, bind } = useDraft({
    name: role?.name ?? "",
    colour: role?.colour ?? FIRST_COLOUR,
    open: role?.open ?? false,
    mentionable: role?.mentionable ?? false,
  });
  const [managedBy, setManagedBy] = useState(Math.min(ADMIN_RANK, community.me.rank));
  const save = () =>
    ask("saveMemberRole", role ? { role: role.id, change: changes } : { change: values, managedBy }).then(
      report("Role saved."),
    );
  const remove = role && (
    <Button tone="quiet" icon={Trash2} onPress={() => openDialog(<DeleteDialog role={role} />)}>
      Delete role
    </Button>
  );
  return (
    <FormDialog
      title={role ? `Edit ${role.name}` : "New member role"}
      submit="Save role"
      disabled={!changed}
      onSubmit={save}
      beside={remove}
    >
      <TextField label="Name" isRequired autoFocus {...bind("name")} />
      <Colours {...bind("colour")} />
      <Switch
        label="Anyone can pick it"
        help="Otherwise only staff give it."
        isDisabled={!may(community, "channels")}
        {...bind("open")}
      />
      {values.open && !role?.open && (
        <Listing tone="waiting" title="Any member will be able to read these, with their history" lines={channels} />
      )}
      <Switch label="Anyone can mention it" help="Moderators always can." {...bind("mentionable")} />
      {!role && (
        <NumberField
          label="Managed from rank"
          help={`Lower staff cannot change, give or take it. Admins have ${ADMIN_RANK}. This cannot be changed later.`}
          minValue={1}
          maxValue={community.me.rank}
          value={managedBy}
          onChange={setManagedBy}
        />
      )}
    </FormDialog>
  );
}

function DeleteDialog({ role }: { role: MemberRole }) {
  const ask = useAsk();
  const remove = () => ask("deleteRole", { role: role.id }).then(report(`Deleted ${role.name}.`));
  return (
    <FormDialog title={`Delete ${role.name}?`} submit="Delete" tone="danger" onSubmit={remove}>
      <p>It has {count(role.holders, "holder")}.</p>
      <Listing tone="waiting" title="These go with it, and their messages" lines={useChannelNames(role)} />
    </FormDialog>
  );
}
