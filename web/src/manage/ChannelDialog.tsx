import { Trash2 } from "lucide-react";
import { useState } from "react";
import type { Channel } from "../api/types";
import { RoleChoice } from "../roles/Holders";
import { useMemberRoles } from "../roles/hooks";
import { may, report, useAsk, useCommunity } from "../state/community";
import { openDialog } from "../state/overlays";
import { go } from "../state/route";
import { Button } from "../ui/Button";
import { NumberField, Select, Switch, TextField, useDraft } from "../ui/Form";
import { duration, HOUR, MINUTE } from "../ui/format";
import { FormDialog } from "../ui/Overlay";

const SLOW_MODES = [0, 5, 30, 2 * MINUTE, 10 * MINUTE, HOUR];
const BLANK = {
  name: "",
  topic: "",
  category: "",
  position: 0,
  announcementOnly: false,
  posters: [] as string[],
  slowModeSeconds: 0,
};
const LAST_POSITION = 1_000_000;
const NAMED_PEOPLE = "named";

/** Makes a channel, or edits the one given. */
export function ChannelDialog({ channel }: { channel?: Channel }) {
  const ask = useAsk();
  const community = useCommunity();
  const { values, changes, changed, bind } = useDraft<typeof BLANK>(channel ?? BLANK);
  const [secret, setSecret] = useState(false);
  const [readers, setReaders] = useState(NAMED_PEOPLE);
  const roles = useMemberRoles().filter(({ managedBy }) => managedBy <= community.me.rank);
  const manages = may(community, "channels");
  const slowModes = [...new Set([...SLOW_MODES, values.slowModeSeconds])].map(
    (seconds) => [seconds, seconds ? `One message every ${duration(seconds)}` : "Off"] as const,
  );
  const name = bind("name");

  const save = async () => {
    if (channel) return ask("editChannel", { channel: channel.id, change: changes }).then(report("Channel saved."));
    const role = secret && readers !== NAMED_PEOPLE ? readers : undefined;
    const done = await ask("createChannel", { private: secret, role, change: changes });
    report(`Made #${values.name}.`)(done);
    if (done.channel) go(community.id, done.channel);
  };
  const remove = channel && manages && (
    <Button tone="quiet" icon={Trash2} onPress={() => openDialog(<DeleteDialog channel={channel} />)}>
      Delete channel
    </Button>
  );

  return (
    <FormDialog
      title={channel ? `Settings for #${channel.name}` : "New channel"}
      submit={channel ? "Save" : "Create channel"}
      disabled={!changed}
      onSubmit={save}
      beside={remove}
    >
      {manages && (
        <>
          <TextField
            label="Name"
            isRequired
            autoFocus
            value={name.value}
            onChange={(text) =>
              name.onChange(
                text
                  .toLowerCase()
                  .replace(/^[\s#]+/, "")
                  .replace(/[\s#]+/g, "-"),
              )
            }
          />
          <TextField label="Topic" {...bind("topic")} />
          <div className="pair">
            <TextField label="Category" {...bind("category")} />
            <NumberField label="Position in the list" minValue={0} maxValue={LAST_POSITION} {...bind("position")} />
          </div>
          {!channel && (
            <Switch
              label="Private"
              help="It gets a key of its own, held only by its readers. This cannot be changed later."
              value={secret}
              onChange={setSecret}
            />
          )}
          {!channel && secret && roles.length > 0 && (
            <Select
              label="Who reads it"
              help={readers !== NAMED_PEOPLE && "You are given the role too."}
              options={[
                [NAMED_PEOPLE, "People you add"],
                ...roles.map(
                  ({ id, name, open }) => [id, `Holders of ${name}${open ? ", which anyone can pick" : ""}`] as const,
                ),
              ]}
              value={readers}
              onChange={setReaders}
            />
          )}
          <Switch
            label="Announcements only"
            help="Everyone reads, and only staff post."
            {...bind("announcementOnly")}
          />
          {values.announcementOnly && <RoleChoice label="These roles can post too" {...bind("posters")} />}
        </>
      )}
      {may(community, "moderate") && <Select label="Slow mode" options={slowModes} {...bind("slowModeSeconds")} />}
    </FormDialog>
  );
}

function DeleteDialog({ channel }: { channel: Channel }) {
  const ask = useAsk();
  const remove = () => ask("deleteChannel", { channel: channel.id }).then(report(`Deleted #${channel.name}.`));
  return (
    <FormDialog title={`Delete #${channel.name}?`} submit="Delete" tone="danger" onSubmit={remove}>
      <p>It disappears from everyone’s app, with its messages.</p>
    </FormDialog>
  );
}
