import type { Push } from "../api/types";
import { usePreferences } from "./preferences";
import { go, useRoute } from "./route";
import { useStore } from "./store";

export const notificationPermission = () => ("Notification" in window ? Notification.permission : "denied");

/** Shows a desktop notification for a mention, unless the member is looking at it. */
export function notify(push: Push) {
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
  notification.onclick = () => {
    focus();
    go(community, post.channel, post);
  };
}
