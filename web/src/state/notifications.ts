import type { Push } from "../api/types";
import { usePreferences } from "./preferences";
import { go, useRoute } from "./route";
import { useStore } from "./store";

export const notificationPermission = () => ("Notification" in window ? Notification.permission : "denied");

/** The last notification of each channel. */
const shown = new Map<string, { id: string; text: string; notification: Notification }>();

/** Shows a desktop notification for a mention, unless the member is looking at it. Closes it if the text is taken back. */
export function notify(push: Push) {
  if (push.event === "posts") {
    const last = shown.get(push.channel);
    if (push.changed.some(({ id, text }) => id === last?.id && text !== last.text)) last?.notification.close();
  }
  if (push.event !== "mention" || !usePreferences.getState().notify || notificationPermission() !== "granted") return;
  const { community, post } = push;
  if (document.hasFocus() && useRoute.getState().place === post.channel) return;
  const seat = useStore.getState().seats[community];
  const channel = seat?.layout.channels.find(({ id }) => id === post.channel);
  // One tag for each channel, so that a flood of mentions replaces one notification.
  const notification = new Notification(`${post.author.name} in #${channel?.name} · ${seat?.community.name}`, {
    body: post.text.slice(0, 200),
    tag: post.channel,
    icon: "/icon.svg",
  });
  shown.set(post.channel, { id: post.id, text: post.text, notification });
  notification.onclick = () => {
    focus();
    go(community, post.channel, post);
  };
}
