import { Plus, SearchX, Settings2, UserPlus, Users } from "lucide-react";
import { useState } from "react";
import type { Channel } from "../api/types";
import { AddPeopleDialog, ReadersDialog } from "../people/MemberPanel";
import { channelIcon } from "../shell/ChannelList";
import { StoppedChannels } from "../shell/KeyNotices";
import { useChannels } from "../state/community";
import { openDialog } from "../state/overlays";
import { Button, IconButton } from "../ui/Button";
import { SearchField } from "../ui/Form";
import { count, unaccented } from "../ui/format";
import { Empty } from "../ui/States";
import { VirtualList } from "../ui/VirtualList";
import { ChannelDialog } from "./ChannelDialog";
import { Section } from "./Section";

const height = () => 48;

export function ChannelsPage() {
  const all = useChannels();
  const [query, setQuery] = useState("");
  const channels = all.filter(({ name, category }) =>
    unaccented(`${name} ${category}`).includes(unaccented(query.trim())),
  );
  const add = (
    <Button tone="primary" icon={Plus} onPress={() => openDialog(<ChannelDialog />)}>
      New channel
    </Button>
  );
  return (
    <Section
      title={count(all.length, "channel")}
      about="Private ones are listed even if you are not in them, but only their members see their names."
      action={add}
    >
      <StoppedChannels />
      <SearchField label="Find a channel" value={query} onChange={setQuery} />
      <div className="list-box tall">
        {channels.length === 0 ? (
          <Empty icon={SearchX} title="No channel has that name" />
        ) : (
          <VirtualList
            label="All channels"
            count={channels.length}
            height={height}
            rowKey={(index) => channels[index]?.id}
          >
            {(index, tabIndex) => <Row channel={channels[index] as Channel} skipped={tabIndex < 0} />}
          </VirtualList>
        )}
      </div>
    </Section>
  );
}

function Row({ channel, skipped }: { channel: Channel; skipped: boolean }) {
  const Icon = channelIcon(channel);
  const opens = (dialog: React.ReactNode) => ({ excludeFromTabOrder: skipped, onPress: () => openDialog(dialog) });
  return (
    <div className="line">
      <Icon />
      <strong>{channel.name}</strong>
      <span className="help grow">
        {[channel.keyNotice?.stopped && "Stopped", channel.category, channel.topic].filter(Boolean).join(" · ")}
      </span>
      {channel.private && (
        <IconButton icon={Users} label={`Who is in #${channel.name}`} {...opens(<ReadersDialog channel={channel} />)} />
      )}
      {channel.private && (
        <IconButton
          icon={UserPlus}
          label={`Add people to #${channel.name}`}
          {...opens(<AddPeopleDialog channel={channel} />)}
        />
      )}
      <IconButton
        icon={Settings2}
        label={`Settings for #${channel.name}`}
        {...opens(<ChannelDialog channel={channel} />)}
      />
    </div>
  );
}
