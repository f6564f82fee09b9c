import { type LucideIcon, Menu } from "lucide-react";
import { type ReactNode, use } from "react";
import { CommunityId, useUnread } from "../state/community";
import { setDrawer } from "../state/overlays";
import { mentionsIn, useStore } from "../state/store";
import { IconButton } from "../ui/Button";

interface Props {
  icon?: LucideIcon;
  title: ReactNode;
  about?: string;
  children?: ReactNode;
}

export function Topbar({ icon: Icon, title, about, children }: Props) {
  // At phone width the channels and their marks are out of sight.
  const hasUnread = useUnread(use(CommunityId)).size > 0;
  const isMentioned = useStore(({ seats }) => Object.values(seats).some((seat) => mentionsIn(seat) > 0));
  return (
    <header className="topbar">
      <IconButton
        icon={Menu}
        label="Communities and channels"
        className="phone-only"
        data-unread={isMentioned ? "mention" : hasUnread}
        onPress={() => setDrawer(true)}
      />
      <h1>
        {Icon && <Icon />}
        <bdi>{title}</bdi>
      </h1>
      <p title={about}>{about}</p>
      {children}
    </header>
  );
}
