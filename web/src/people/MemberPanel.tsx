import { UserPlus } from "lucide-react";
import { useState } from "react";
import type { Channel, Person } from "../api/types";
import { HoldersDialog } from "../roles/Holders";
import { useMemberRoles } from "../roles/hooks";
import { may, report, useAsk, useChannels, useQuery, useSeat } from "../state/community";
import { complain, openDialog } from "../state/overlays";
import { Button } from "../ui/Button";
import { SearchField } from "../ui/Form";
import { Dialog } from "../ui/Overlay";
import { Tagged } from "../ui/Person";
import { LeaveChannel } from "./LeaveChannel";
import { PeopleList } from "./PeopleList";
import { showProfile } from "./Profile";

export function MemberPanel({ channel }: { channel: Channel }) {
  const [query, setQuery] = useState("");
  const manages = useSeat(({ community }) => may(community, "channels"));
  const within = channel.private ? channel : undefined;
  return (
    <aside className="panel" aria-label="Members">
      <div className="panel-head">
        <h2 className="unseen">Members</h2>
        <SearchField label="Find a member" value={query} onChange={setQuery} />
        {within && manages && (
          <Button icon={UserPlus} onPress={() => openDialog(<AddPeopleDialog channel={channel} />)}>
            Add people
          </Button>
        )}
        {within && <LeaveChannel channel={channel} />}
        {channel.lentToOwner && (
          <p className="help">
            A change of relays let the owner see the times, sizes and mentions of this channel’s messages until then,
            but not what they say.
          </p>
        )}
      </div>
      <PeopleList of="members" channel={within?.id} query={query} onChoose={(person) => showProfile(person, within)} />
    </aside>
  );
}

/** For staff, who need not be in the channel to remove someone from it. */
export function ReadersDialog({ channel }: { channel: Channel }) {
  const [query, setQuery] = useState("");
  return (
    <Dialog title={`Who is in #${channel.name}`}>
      <SearchField label="Find a member" autoFocus value={query} onChange={setQuery} />
      <div className="list-box">
        <PeopleList
          of="members"
          channel={channel.id}
          query={query}
          onChoose={(person) => showProfile(person, channel)}
        />
      </div>
    </Dialog>
  );
}

export function AddPeopleDialog({ channel }: { channel: Channel }) {
  const role = useMemberRoles().find(({ id }) => id === channel.role);
  return role ? <HoldersDialog role={role} giving /> : <AddNamedPeople channel={channel} />;
}

function AddNamedPeople({ channel }: { channel: Channel }) {
  const ask = useAsk();
  const [query, setQuery] = useState("");
  const { readable, keyNotice } = useChannels().find(({ id }) => id === channel.id) ?? channel;
  const inside = new Set(useQuery("channelMembers", { channel: channel.id }).data);
  /** Those whom `inside` may not have yet. */
  const [added, setAdded] = useState<string[]>([]);
  const add = ({ key, name }: Person) => {
    setAdded([...added, key]);
    ask("addToChannel", { channel: channel.id, members: [key] }).then(
      report(`Added ${name} to #${channel.name}.`),
      (error) => {
        setAdded((keys) => keys.filter((other) => other !== key));
        complain(error);
      },
    );
  };
  return (
    <Dialog title={`Add people to #${channel.name}`}>
      <p>
        {readable
          ? "Each person you choose is given the channel’s key."
          : "You are not in this channel, so you cannot give its key. Those you choose can read its history once staff who are in it are online."}
      </p>
      {keyNotice?.stopped && (
        <p>
          {keyNotice.reason} <Tagged text={keyNotice.remedy} />
        </p>
      )}
      <SearchField label="Find a member" autoFocus value={query} onChange={setQuery} />
      <div className="list-box">
        <PeopleList
          of="members"
          query={query}
          whyNot={({ key }) => (inside.has(key) ? "Already in" : added.includes(key) ? "Being added" : undefined)}
          onChoose={add}
        />
      </div>
    </Dialog>
  );
}
