import { expect, type Member } from "./world.ts";

/** Gives a question about the desktop notifications that a member has open. */
export async function watchNotifications(member: Member, part: "title" | "body") {
  await member.page.evaluate((part) => {
    const open = new Set<Fake>();
    class Fake {
      static permission = "granted";
      readonly title: string;
      readonly body?: string;
      constructor(title: string, options?: NotificationOptions) {
        [this.title, this.body] = [title, options?.body];
        open.add(this);
      }
      close() {
        open.delete(this);
      }
    }
    Object.assign(window, { Notification: Fake, notified: () => [...open].map((one) => one[part]) });
    Object.assign(ServiceWorkerRegistration.prototype, {
      showNotification: async (title: string, options: NotificationOptions) => void new Fake(title, options),
      getNotifications: async () => [...open].slice(-1),
    });
  }, part);
  await expect(member.box).toBeVisible();
  return () => member.page.evaluate("notified()");
}
