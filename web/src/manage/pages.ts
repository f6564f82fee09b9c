import {
  Fingerprint,
  Flag,
  Funnel,
  Hash,
  type LucideIcon,
  ScrollText,
  Settings2,
  Shield,
  Siren,
  Ticket,
  Users,
} from "lucide-react";
import type { Community, Permission } from "../api/types";

const PAGES = [
  { slug: "settings", title: "Settings", icon: Settings2, needs: ["settings"] },
  { slug: "channels", title: "Channels", icon: Hash, needs: ["channels"] },
  { slug: "roles", title: "Roles", icon: Shield, needs: [] },
  { slug: "members", title: "Members and bans", icon: Users, needs: [] },
  { slug: "invites", title: "Invites", icon: Ticket, needs: ["invites", "admit"] },
  { slug: "reports", title: "Reports", icon: Flag, needs: ["any"] },
  { slug: "filters", title: "Filters", icon: Funnel, needs: ["moderate"] },
  { slug: "raid", title: "Raid tools", icon: Siren, needs: ["ban", "moderate"] },
  { slug: "audit", title: "Audit log", icon: ScrollText, needs: [] },
  { slug: "trust", title: "Trust", icon: Fingerprint, needs: [] },
] as const satisfies { slug: string; title: string; icon: LucideIcon; needs: (Permission | "any")[] }[];

export type ManagePage = (typeof PAGES)[number];

/** The pages that need no permission, or one that this member has. */
export function pagesFor({ permissions }: Community): ManagePage[] {
  const has = (each: Permission | "any") => (each === "any" ? permissions.length > 0 : permissions.includes(each));
  return PAGES.filter(({ needs }) => needs.length === 0 || needs.some(has));
}
