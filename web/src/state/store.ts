// What the client has pushed, kept for the screens to draw.

import { create } from "zustand";
import type { Link } from "../api/connection";
import type { Account, Community, Conversations, Delivery, Layout, Push, Unread } from "../api/types";
import type { Breakdown } from "../site/messages";

export interface Seat {
  community: Community;
  layout: Layout;
  conversations: Conversations;
  unread: ReadonlyMap<string, Unread>;
  /** The member's recent messages, oldest first. */
  deliveries: ReadonlyMap<string, Delivery>;
}

interface Store {
  link: Link;
  /** Why the client cannot run in this browser. */
  breakdown?: Breakdown;
  /** The browser has deleted the home, and the client has the key only in its memory. */
  isCleared?: boolean;
  /** The member is locking the app or signing out, and the page is about to go. */
  isEnding?: boolean;
  /** The site has another version than the one that this browser runs. */
  hasUpdate?: boolean;
  account?: Account;
  /** A forgotten community stays here, so that screens on their way out have something to draw. */
  seats: Record<string, Seat>;
}

/** Saved deliveries are kept only while more acknowledgements may come. */
const SAVED_KEPT = 200;
/** News that a post is saved can come just before the post, so its text stays on screen a little longer. */
const HANDOVER_MS = 1000;

export const useStore = create<Store>(() => ({ link: "connecting", seats: {} }));

export function setLink(link: Link) {
  useStore.setState({ link });
  // The client repeats its outbox to each new connection.
  if (link === "open")
    for (const id of Object.keys(useStore.getState().seats)) change(id, () => ({ deliveries: new Map() }));
}

/** Nothing may keep the page on screen, not even a warning of unsent words. */
export function blank() {
  useStore.setState({ isEnding: true });
}

/** Has the browser ask before the page is closed or reloaded, while `isNeeded`. Gives a way to stop that. */
export function askBeforeLeaving(isNeeded = () => true) {
  const ask = (event: Event) => !useStore.getState().isEnding && isNeeded() && event.preventDefault();
  addEventListener("beforeunload", ask);
  return () => removeEventListener("beforeunload", ask);
}

function change(id: string, patch: (seat: Seat) => Partial<Seat>) {
  useStore.setState(({ seats }) => {
    const seat = seats[id];
    return seat ? { seats: { ...seats, [id]: { ...seat, ...patch(seat) } } } : {};
  });
}

export function dismissDelivery(community: string, id: string) {
  change(community, ({ deliveries }) => ({ deliveries: new Map([...deliveries].filter(([other]) => other !== id)) }));
}

function handOver(community: string, id: string) {
  change(community, ({ deliveries }) => {
    const delivery = deliveries.get(id);
    return delivery ? { deliveries: new Map(deliveries).set(id, { ...delivery, text: null }) } : {};
  });
}

function deliver(community: string, delivery: Delivery) {
  const { id, progress } = delivery;
  change(community, (seat) => {
    const earlier = seat.deliveries.get(id);
    const text = delivery.text ?? earlier?.text ?? null;
    if (progress.state === "saved" && text !== null) setTimeout(handOver, HANDOVER_MS, community, id);
    const deliveries = new Map(seat.deliveries).set(id, {
      ...delivery,
      text,
      replyTo: delivery.replyTo ?? earlier?.replyTo ?? null,
      change: delivery.change ?? earlier?.change ?? null,
    });
    const saved = [...deliveries.values()].filter((each) => each.progress.state === "saved");
    for (const old of saved.slice(0, -SAVED_KEPT)) deliveries.delete(old.id);
    if (progress.state === "cancelled") deliveries.delete(id);
    return { deliveries };
  });
}

export function applyPush(push: Push) {
  switch (push.event) {
    case "account":
      return useStore.setState({ account: push.account });
    case "community": {
      const { community } = push;
      const conversations = {
        all: [],
        takesRequests: true,
        mayLackEarlier: false,
        heldRequests: 0,
        withholdsRequests: false,
        moreRequests: false,
      };
      const empty = {
        layout: { channels: [], roles: [], memberRoles: [] },
        conversations,
        unread: new Map(),
        deliveries: new Map(),
      };
      return useStore.setState(({ seats }) => ({
        seats: { ...seats, [community.id]: { ...(seats[community.id] ?? empty), community } },
      }));
    }
    case "layout":
      return change(push.community, () => ({ layout: push.layout }));
    case "conversations":
      return change(push.community, () => ({ conversations: push.conversations }));
    case "unread":
      return change(push.community, () => ({ unread: new Map(push.channels.map((each) => [each.channel, each])) }));
    case "delivery":
      return deliver(push.community, push.delivery);
  }
}

export function mentionsIn(seat: Seat): number {
  let total = 0;
  for (const { mentions } of seat.unread.values()) total += mentions;
  return total;
}
