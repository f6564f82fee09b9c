import { Plus, Settings } from "lucide-react";
import { Button, Link } from "react-aria-components";
import { useShallow } from "zustand/shallow";
import { useUnread } from "../state/community";
import { openDialog } from "../state/overlays";
import { href } from "../state/route";
import { useWatchingUnread } from "../state/sight";
import { mentionsIn, useStore } from "../state/store";
import { Hint } from "../ui/Button";
import { Dialog } from "../ui/Overlay";
import { Seal } from "../ui/Person";
import { Mark } from "../ui/Ring";
import { Count } from "../ui/States";
import { AddCommunity } from "../welcome/AddCommunity";
import { SettingsDialog } from "./Settings";

const adding = (
  <Dialog title="Add a community">
    <AddCommunity />
  </Dialog>
);

export function Rail({ communities, current }: { communities: string[]; current: string }) {
  return (
    <nav className="rail" aria-label="Communities">
      <Mark />
      <div className="rail-list">
        {communities.map((id) => (
          <Entry key={id} id={id} current={id === current} />
        ))}
        <Hint label="Add a community" side="right">
          <Button className="rail-button add" aria-label="Add a community" onPress={() => openDialog(adding)}>
            <Plus />
          </Button>
        </Hint>
      </div>
      <Hint label="Your settings" side="right">
        <Button className="rail-button" aria-label="Your settings" onPress={() => openDialog(<SettingsDialog />)}>
          <Settings />
        </Button>
      </Hint>
    </nav>
  );
}

function Entry({ id, current }: { id: string; current: boolean }) {
  useWatchingUnread(id);
  const unread = useUnread(id).size > 0;
  const { name, mentions } = useStore(
    useShallow(({ seats: { [id]: seat } }) => ({
      name: seat?.community.name ?? "",
      mentions: seat ? mentionsIn(seat) : 0,
    })),
  );
  const label = name || "Community";
  return (
    <Hint label={label} side="right">
      <Link href={href(id)} className="rail-entry" aria-current={current ? "page" : undefined} data-unread={unread}>
        <Seal id={id} name={name} />
        <span className="unseen">{unread ? `${label}, unread` : label}</span>
        <Count of={mentions} label="mentions" />
      </Link>
    </Hint>
  );
}
