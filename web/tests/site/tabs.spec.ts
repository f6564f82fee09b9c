// Tabs that crash, freeze, hide, or hold another version.

import { expect, type Tab, test } from "./site.ts";

/** A headless browser shows every tab, and so freezes none by itself. */
const tell = ({ page }: Tab, event: "freeze" | "resume") =>
  page.evaluate((name) => document.dispatchEvent(new Event(name)), event);

test("a worker that crashes is replaced, and a frozen tab hands over", async ({ site }) => {
  const [ada, link] = await site.community();
  const first = await site.visitor(link);
  await first.join("Bede");
  const replaced = first.page.waitForEvent("worker");
  await first.page.workers()[0]?.evaluate("void setTimeout(() => { throw new WebAssembly.RuntimeError('trap') }, 100)");
  await replaced;
  await ada.bot.say("After the crash");
  await expect(first.post("After the crash")).toBeVisible();

  const second = await site.tab(first.page.context());
  await expect(second.post("After the crash")).toBeVisible();
  await tell(first, "freeze");
  await expect.poll(() => first.page.workers()).toHaveLength(0);
  await ada.bot.say("While one slept");
  await expect(second.post("While one slept")).toBeVisible();
  await tell(first, "resume");
  await expect(first.post("While one slept")).toBeVisible();
  await first.say("Awake again");
  await ada.hears("Awake again");
});

test("a community that keeps crashing the client is left closed, and the others go on", async ({ site }) => {
  const [[ada, link], [, other]] = [await site.community(), await site.community()];
  const bede = await site.visitor(other);
  await bede.join("Bede");
  const faulty = new URL(bede.page.url()).hash.split("/")[1];
  await bede.page.goto(link);
  await bede.button("Join").click();
  await expect(bede.page).toHaveURL(new RegExp(ada.bot.community?.id ?? ""));
  for (const time of [1, 2]) {
    await ada.bot.say(`Before crash ${time}`);
    await expect(bede.post(`Before crash ${time}`)).toBeVisible();
    const replaced = bede.page.waitForEvent("worker");
    // As the panic hook does. No panic is known that a test could cause.
    await bede.page.workers()[0]?.evaluate(`void setTimeout(() => folkmoot.crashed("out of range", "${faulty}"), 100)`);
    await replaced;
  }
  await expect(bede.text(/Cannot open.*met a bug \(out of range\)/)).toBeVisible();
  await bede.say("Still here");
  await ada.hears("Still here");
});

test("a hidden tab stops following its channel, and has all of it on waking", async ({ site, browser }) => {
  const [ada, link] = await site.community();
  const profile = await browser.newContext();
  await profile.clock.install();
  const bede = await site.tab(profile, link);
  await bede.join("Bede");
  const calls = await bede.page.evaluateHandle(() => {
    const [methods, post] = [[] as string[], BroadcastChannel.prototype.postMessage];
    BroadcastChannel.prototype.postMessage = function (call) {
      methods.push(JSON.parse(call).method);
      post.call(this, call);
    };
    return methods;
  });
  const hide = (hidden: boolean) =>
    bede.page.evaluate((value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, hidden);

  await hide(true);
  await expect.poll(() => profile.clock.fastForward("01:00").then(() => calls.jsonValue())).toContain("unfollow");
  await expect.poll(() => calls.jsonValue()).toContain("hide");
  await ada.bot.say("Before the new key");
  await ada.bot.call("rotate", {});
  const mentions = (await ada.bot.call("select", {})).map(({ key }) => key);
  await ada.bot.call("send", { channel: ada.bot.channel("general"), text: "Are you there?", mentions });
  await expect(bede.page).toHaveTitle(/^\(1\)/);

  await hide(false);
  await expect(bede.post(/Before the new key|Are you there/)).toHaveCount(2);
  await bede.say("Back now");
  await ada.hears("Back now");
});

test("a tab asks before it closes on a message that is not stored yet", async ({ site }) => {
  const [ada, link] = await site.community();
  const bede = await site.visitor(link);
  await bede.join("Bede");
  await tell(bede, "freeze");
  await bede.say("Last words");
  const asked = bede.page.waitForEvent("dialog");
  await bede.page.close({ runBeforeUnload: true });
  await (await asked).dismiss();
  await tell(bede, "resume");
  await ada.hears("Last words");
});

test("a tab does not speak to the client of another version", async ({ site }) => {
  const first = await site.visitor();
  await expect(first.page.getByLabel("Your name")).toBeVisible();
  const profile = first.page.context();
  await profile.route("**/index-*.js", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replace(/worker-[\w-]+\.js/, "$&?newer") });
  });
  const second = await site.tab(profile);
  await expect(second.text("Another version of Folkmoot is open")).toBeVisible();
  await first.page.close();
  await second.button("Reload").click();
  await expect(second.page.getByLabel("Your name")).toBeVisible();
});

test("closing-a-tab-moves-the-reader", async ({ site }) => {
  const [ada, link] = await site.community();
  const one = await site.visitor(link);
  await one.join("Bede");
  const two = await site.tab(one.page.context());
  for (let n = 0; n < 50; n++) await ada.bot.say(`Entry ${n}.`);
  await expect(two.post("Entry 49.")).toBeInViewport();
  await two.post("Entry 0.").scrollIntoViewIfNeeded();
  await expect(two.button("Jump to newest")).toBeVisible();
  await one.page.close();
  await ada.bot.say("Afterwards");
  await expect(two.post("Afterwards")).toBeAttached();
  await expect(two.post("Entry 0.")).toBeInViewport();
});

test("closing-a-tab-locks-the-other", async ({ site }) => {
  const [[ada, link], passphrase] = [await site.community(), "ebb and flow and ebb"];
  const one = await site.visitor(link);
  await one.join("Bede");
  await one.button("Your settings").click();
  await one.button("Set a passphrase").click();
  for (const label of ["Passphrase", "Passphrase again"])
    await one.page.getByLabel(label, { exact: true }).fill(passphrase);
  await one.submit("Set passphrase");
  const two = await site.tab(one.page.context());
  await expect(two.box).toBeVisible();
  const waiting = () => two.page.evaluate(async () => (await navigator.locks.query()).pending?.map(({ name }) => name));
  await expect.poll(waiting).toContain("home");
  await one.page.close();
  await ada.bot.say("Afterwards");
  await expect(two.post("Afterwards")).toBeVisible();
  // The key goes with the last tab.
  await two.page.reload();
  await expect(two.button("Unlock")).toBeVisible();
});
