import { once } from "node:events";
import { get } from "node:http";
import { WebSocket } from "ws";
import { Bot } from "./processes.ts";
import { expect, NATIVE, test } from "./world.ts";

const MARKUP = [
  `<script>window.owned = true</script>`,
  `<img src=x onerror="window.owned = true">`,
  `<svg/onload=alert(1)><iframe src="https://evil.example"></iframe>`,
  `<style>* { display: none }</style>`,
  "[press](javascript:window.owned=true) [me](JaVaScRiPt&#58;alert(1)) [too](data:text/html,x) <javascript:alert(1)>",
  "![tracker](https://evil.example/pixel.png)",
  "[https://bank.example](https://evil.example/login)",
  "https://b\u0430nk.example.com",
  `${"> ".repeat(5000)}deep`,
  `${"*".repeat(15_000)}nested${"*".repeat(15_000)}`,
  "[".repeat(30_000),
  `tall${"\n.".repeat(10_000)}`,
  `Z${"\u0351\u036b".repeat(4000)}`,
  "w".repeat(30_000),
];

test("hostile markup stays text", async ({ world }) => {
  const [ada, mallory] = await world.community("Ada", "<b>Ada</b>\u202e");
  for (const text of [...MARKUP, "That is all"]) await mallory.bot.say(text);
  await expect(ada.post("That is all")).toBeVisible();
  const log = ada.page.getByRole("log");
  await expect(log.getByRole("article")).toHaveCount(MARKUP.length + 1);
  await expect(log).toContainText(MARKUP[0] as string);
  await expect(log).toContainText("<b>Ada</b>");
  await expect(log.locator("script, img, iframe, style, b")).toHaveCount(0);

  const links = await log
    .getByRole("link")
    .evaluateAll((all) => all.map((link) => [link.getAttribute("href"), link.textContent]));
  expect(links).toEqual([
    ["https://evil.example", "https://evil.example"],
    ["https://evil.example/pixel.png", "tracker (evil.example)"],
    ["https://evil.example/login", "https://bank.example (evil.example)"],
    ["https://xn--bnk-6cd.example.com", "https://b\u0430nk.example.com (xn--bnk-6cd.example.com)"],
  ]);
  const heights = await log.getByRole("article").evaluateAll((rows) => rows.map((row) => row.clientHeight));
  expect(Math.max(...heights)).toBeLessThan(1000);

  while ((await ada.button("Show the rest").count()) > 0) await ada.button("Show the rest").last().click();
  expect(await ada.page.evaluate(() => "owned" in window)).toBe(false);
  await ada.say("Still here");
  await expect(mallory.post("Still here")).toBeVisible();

  await ada.menu("Audit log");
  await ada.page.getByText("Everything", { exact: true }).click();
  const admission = ada.page.getByRole("listitem").filter({ hasText: "admitted <b>Ada</b>" });
  expect(await admission.textContent()).not.toContain("\u202e");
});

test("only the app's own page, with the token, gets in", NATIVE, async ({ world, browser }) => {
  const app = await world.app();
  const { host, origin } = new URL(app.api.replace(/^ws/, "http"));
  const fetchPage = async (headers: Record<string, string>) => (await once(get(origin, { headers }), "response"))[0];

  expect((await fetchPage({})).headers["content-security-policy"]).toContain("default-src 'none'");
  expect((await fetchPage({ host: host.replace("127.0.0.1", "rebound.example") })).statusCode).toBe(403);
  for (const foreign of ["https://evil.example", "http://127.0.0.1:1", "null"]) {
    const [error] = await once(new WebSocket(app.api, { origin: foreign }), "error");
    expect(error.message).toContain("403");
  }

  for (const hello of [{ token: "0".repeat(64) }, { token: "" }, { id: 1, method: "start", name: "Mallory" }]) {
    const socket = new WebSocket(app.api, { origin });
    socket.on("open", () => socket.send(JSON.stringify(hello)));
    socket.on("message", (data) => world.complaints.push(`told a stranger ${data}`));
    expect((await once(socket, "close"))[0]).toBe(4401);
  }
  const page = await browser.newPage();
  await page.goto(app.origin);
  await expect(page.getByRole("heading", { name: "Open Folkmoot from your terminal" })).toBeVisible();

  // A link with a false token, which any site can open, does not sign the member out.
  for (const link of [app.link, `${app.origin}/#token=0`]) {
    await page.goto("about:blank");
    await page.goto(link);
    await expect(page.getByLabel("Your name")).toBeVisible();
  }

  const bot = await Bot.connect(app);
  expect(bot.account).toEqual({ state: "absent" });
  await expect(bot.call("frobnicate" as "typing", {})).rejects.toThrow("known method");
  await expect(bot.call("start", { name: 7 as never })).rejects.toThrow("malformed");
  await expect(bot.call("typing", {})).rejects.toThrow("needs a community");
});
