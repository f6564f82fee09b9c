import { call } from "../api/connection";
import type { Post, Push } from "../api/types";
import { plain } from "../chat/markup";
import { usePreferences } from "./preferences";
import { go, useRoute } from "./route";
import { useStore } from "./store";

export const notificationPermission = () => ("Notification" in window ? Notification.permission : "denied");

/** The last notification of each channel. */
const shown = new Map<string, { community: string; post: Post; notification: Notification }>();

/** Closes the notifications of a community whose posts have been edited, deleted or hidden. */
async function closeOutdated(stale: string) {
  for (const [channel, last] of shown) {
    const { community, post, notification } = last;
    if (community !== stale) continue;
    const anchor = { from: { at: post.at, id: post.id } };
    const { posts } = await call("posts", { channel, anchor, limit: 1, fetch: false }, community);
    if (posts.some(({ id, text }) => id === post.id && text === post.text)) continue;
    notification.close();
    if (shown.get(channel) === last) shown.delete(channel);
  }
}

/** Shows a desktop notification for a mention, unless the member is looking at it. Closes it if the text is taken back. */
export function notify(push: Push) {
  if (push.event === "stale") closeOutdated(push.community).catch(console.warn);
  if (push.event !== "mention" || !usePreferences.getState().notify || notificationPermission() !== "granted") return;
  const { community, post } = push;
  if (document.hasFocus() && useRoute.getState().place === post.channel) return;
  const seat = useStore.getState().seats[community];
  const channel = seat?.layout.channels.find(({ id }) => id === post.channel);
  // One tag for each channel, so that a flood of mentions replaces one notification.
  const notification = new Notification(`${post.author.name} in #${channel?.name} · ${seat?.community.name}`, {
    body: plain(post.text).slice(0, 200),
    tag: post.channel,
    icon: document.querySelector<HTMLLinkElement>("link[rel=icon]")?.href,
  });
  shown.set(post.channel, { community, post, notification });
  notification.onclick = () => {
    focus();
    go(community, post.channel, post);
  };
}
