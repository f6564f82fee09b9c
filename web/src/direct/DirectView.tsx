import { AtSign, Ban, Ellipsis, Search, UserRound, X } from "lucide-react";
import type { Channel, Conversation } from "../api/types";
import { Conversation as Messages } from "../chat/ChannelView";
import { SearchPanel } from "../chat/SearchPanel";
import { showProfile } from "../people/Profile";
import { Banner } from "../shell/Banner";
import { Topbar } from "../shell/Topbar";
import { complain, openDialog, setPanel, useOverlays } from "../state/overlays";
import { IconButton } from "../ui/Button";
import { Menu, MenuItem } from "../ui/Overlay";
import { Name } from "../ui/Person";
import { BlockDialog, Decisions, useDecide } from "./Decisions";

export function DirectView({ channel, conversation }: { channel: Channel; conversation: Conversation }) {
  const { with: person, state } = conversation;
  const isSearching = useOverlays((overlays) => overlays.panel === "search");
  const decide = useDecide(person);
  return (
    <main className="place">
      <Topbar icon={AtSign} title={<Name person={person} />}>
        <IconButton
          icon={Search}
          label="Search"
          aria-pressed={isSearching}
          onPress={() => setPanel(isSearching ? null : "search")}
        />
        <Menu trigger={<IconButton icon={Ellipsis} label="About this conversation" />}>
          <MenuItem icon={UserRound} onAction={() => showProfile(person)}>
            Profile
          </MenuItem>
          {state === "open" && (
            <MenuItem icon={X} onAction={() => decide("closed").catch(complain)}>
              Close conversation
            </MenuItem>
          )}
          {state !== "blocked" && (
            <MenuItem icon={Ban} danger onAction={() => openDialog(<BlockDialog person={person} />)}>
              Block
            </MenuItem>
          )}
        </Menu>
      </Topbar>
      <Banner />
      {(state === "request" || state === "blocked") && (
        <div className="banner direct-bar">
          <p>
            <Name person={person} />{" "}
            {state === "request" ? "wants to talk with you. They cannot see that you have read this." : "is blocked."}
          </p>
          <Decisions conversation={conversation} />
        </div>
      )}
      <div className="columns">
        <Messages channel={channel} />
        {isSearching && <SearchPanel channel={channel} />}
      </div>
    </main>
  );
}
