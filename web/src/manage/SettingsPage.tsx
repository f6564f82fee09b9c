import { report, useAsk, useCommunity } from "../state/community";
import { Form, Select, Switch, TextField, useDraft } from "../ui/Form";
import { OWNER_RANK } from "./permissions";
import { Section } from "./Section";

const QUORUMS = [
  [0, "Messages wait for most of the relays (safest)"],
  [3, "Messages go out with any 3 relays"],
] as const;

export function SettingsPage() {
  const ask = useAsk();
  const { name, description, withholdHistory, sendQuorum, appUrl, me } = useCommunity();
  const saved = { name, description, withholdHistory, sendQuorum, appUrl: appUrl ?? "" };
  const { bind, changes, changed, reset } = useDraft(saved);
  // An address copied from the open app ends with the channel that was on screen.
  const change = { ...changes, appUrl: changes.appUrl?.split("#")[0]?.trim() };
  const save = () => ask("configure", { change }).then(report("Settings saved.")).then(reset);
  const known = QUORUMS.some(([relays]) => relays === sendQuorum);
  return (
    <Section title="About this community" about="Relays cannot read any of this.">
      <div className="card padded">
        <Form submit="Save changes" disabled={!changed} onSubmit={save}>
          <TextField label="Name" isRequired {...bind("name")} />
          <TextField label="Description" rows={3} {...bind("description")} />
          <TextField
            label="The web app that invites open"
            placeholder="https://chat.example.org"
            help="Whoever serves it could take the key of anyone who uses it, so only the owner chooses it. Anyone who has had an invite can read this address."
            code
            isDisabled={me.rank < OWNER_RANK}
            {...bind("appUrl")}
          />
          <Switch
            label="Hide history from newcomers"
            help="They cannot read what was said before they joined."
            {...bind("withholdHistory")}
          />
          <Select
            label="If some relays are down"
            help="With 3, members who are cut off can keep talking, but someone who was just banned may be able to read them."
            options={known ? QUORUMS : [...QUORUMS, [sendQuorum, `Messages go out with any ${sendQuorum} relays`]]}
            {...bind("sendQuorum")}
          />
        </Form>
      </div>
    </Section>
  );
}
