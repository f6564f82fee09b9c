// A direct conversation is shown by the same screens as a channel.

import type { Channel, Conversation, Person } from "../api/types";
import { type Ask, useSeat } from "../state/community";
import { closeDialog } from "../state/overlays";
import { go } from "../state/route";
import type { Seat } from "../state/store";

/** The page that lists them all. */
export const DIRECT_PAGE = "direct";

export const nameOf = (person: Person) => person.name || "Unnamed";

export const asChannel = (conversation: Conversation): Channel => ({
  id: conversation.channel,
  name: nameOf(conversation.with),
  topic: "",
  category: "",
  position: 0,
  private: true,
  role: null,
  posters: [],
  readable: true,
  announcementOnly: false,
  slowModeSeconds: 0,
  keyNotice: null,
  lentToOwner: false,
});

export const conversationIn = (seat: Seat | undefined, id?: string) =>
  seat?.conversations.all.find(({ channel }) => channel === id);

/** Undefined for a channel. */
export const useConversation = (id?: string) => useSeat((seat) => conversationIn(seat, id));

/** "#general" or "@Ada". Undefined if the member cannot read it. */
export function placeName(seat: Seat | undefined, id?: string): string | undefined {
  const conversation = conversationIn(seat, id);
  if (conversation) return `@${nameOf(conversation.with)}`;
  const channel = seat?.layout.channels.find((each) => each.id === id && each.readable);
  return channel && `#${channel.name}`;
}

export async function writeTo(ask: Ask, community: string, { key }: Person) {
  const channel = await ask("converse", { member: key });
  closeDialog();
  go(community, channel);
}
