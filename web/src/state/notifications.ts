import { call } from "../api/connection";
import type { Cursor, Post, Push } from "../api/types";
import { plain } from "../chat/markup";
import { conversationIn } from "../direct/conversations";
import { isSite } from "../site/mode";
import { usePreferences } from "./preferences";
import { goTo, href, useRoute } from "./route";
import { isMuted, settingsOf } from "./settings";
import { useStore } from "./store";

export const notificationPermission = () => ("Notification" in window ? Notification.permission : "denied");

/** A notification's `data`. The service worker's outlast the page that showed them. */
interface Subject {
  route: string;
  community: string;
  post: Cursor;
  /** The post's words that it shows. */
  words?: string;
}

/** The last notification of each channel. */
const shown = new Map<string, Subject & { notification?: Notification }>();
/** The communities for which those of earlier pages have been looked up. */
const resumed = new Set<string>();

const wordsOf = ({ text }: Post) => plain(text).slice(0, 200);
const worker = async () => (isSite ? navigator.serviceWorker?.getRegistration() : undefined);

/** Closes the notifications of a community whose posts have been edited, deleted or hidden. */
async function closeOutdated(stale: string) {
  resumed.add(stale);
  for (const notification of (await (await worker())?.getNotifications?.()) ?? [])
    if (notification.data?.post) shown.set(notification.tag, { ...notification.data, notification });
  for (const [channel, last] of shown) {
    const { community, post, words, notification } = last;
    if (community !== stale) continue;
    const { posts } = await call("posts", { channel, anchor: { from: post }, limit: 1, fetch: false }, community);
    const now = posts.find(({ id, deleted }) => id === post.id && !deleted);
    if (now && (words === undefined || words === wordsOf(now))) continue;
    notification?.close();
    if (shown.get(channel) === last) shown.delete(channel);
  }
}

/** Shows a notification for a mention or a direct message, unless the member is looking at it. Closes it if the text is taken back. */
export function notify(push: Push) {
  if (push.event === "stale" || (push.event === "unread" && !resumed.has(push.community)))
    closeOutdated(push.community).catch(console.warn);
  if (push.event !== "mention" && push.event !== "direct") return;
  if (!usePreferences.getState().notify || notificationPermission() !== "granted") return;
  const { community, post } = push;
  if (document.hasFocus() && useRoute.getState().place === post.channel) return;
  if (isMuted(settingsOf(useStore.getState()), post.channel)) return;
  const seat = useStore.getState().seats[community];
  const channel = seat?.layout.channels.find(({ id }) => id === post.channel);
  const direct = conversationIn(seat, post.channel);
  const isRequest = push.event === "direct" && direct?.state !== "open";
  const title = isRequest
    ? "A request for a conversation"
    : direct
      ? post.author.name
      : `${post.author.name} in #${channel?.name}`;
  const data: Subject = {
    route: href(community, post.channel, post),
    community,
    post: { at: post.at, id: post.id },
    // A stranger must not be able to put words on a lock screen.
    words: isRequest ? undefined : wordsOf(post),
  };
  // One tag for each channel, so that a flood of mentions replaces one notification.
  show(`${title} · ${seat?.community.name}`, {
    data,
    body: data.words,
    tag: post.channel,
    icon: document.querySelector<HTMLLinkElement>("link[rel=icon]")?.href,
  }).then((notification) => shown.set(post.channel, { ...data, notification }), console.warn);
}

/** A phone lets only a service worker notify, but `moot app` has none, nor has a site that could not be copied. */
async function show(title: string, options: NotificationOptions): Promise<Notification | undefined> {
  const registration = await worker();
  if (registration) {
    await navigator.serviceWorker.ready;
    await registration.showNotification(title, options);
    return (await registration.getNotifications({ tag: options.tag }))[0];
  }
  const notification = new Notification(title, options);
  notification.onclick = () => {
    focus();
    goTo(options.data.route);
  };
  // No later page could close it.
  addEventListener("pagehide", () => notification.close(), { once: true });
  return notification;
}
