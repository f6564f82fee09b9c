import { type LucideIcon, Menu } from "lucide-react";
import type { ReactNode } from "react";
import { setDrawer } from "../state/overlays";
import { IconButton } from "../ui/Button";

interface Props {
  icon?: LucideIcon;
  title: string;
  about?: string;
  children?: ReactNode;
}

export function Topbar({ icon: Icon, title, about, children }: Props) {
  return (
    <header className="topbar">
      <IconButton icon={Menu} label="Communities and channels" className="phone-only" onPress={() => setDrawer(true)} />
      <h1>
        {Icon && <Icon />}
        <bdi>{title}</bdi>
      </h1>
      <p title={about}>{about}</p>
      {children}
    </header>
  );
}
