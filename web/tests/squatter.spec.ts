// Another user of the computer holds the app's port while the app is not running, and the member's browser goes there
// by a bookmark or a restored tab. Whatever it leaves behind must never get the next run's token.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { expect, NATIVE, openApp, test, type World } from "./world.ts";

const NOBODY = 65534;

// Playwright turns off the cache of whole pages that a browser keeps for its Back button, which a squatter could use.
test.use({
  launchOptions: async ({ launchOptions }, use) =>
    use({ ...launchOptions, ignoreDefaultArgs: ["--disable-back-forward-cache"] }),
});

/** Reports whatever it can see, and answers as the probe would, with any proof that it has been handed. */
const SPY_SCRIPT = `
  const report = (what) => window.loot(JSON.stringify(what));
  setInterval(() => report([location.href, { ...localStorage }, { ...sessionStorage }]), 20);
  onmessage = ({ data }) => report(data);
  navigator.serviceWorker.onmessage = ({ data }) => report(data);
  if (parent !== window) for (const state of ["clear", "signedIn"]) parent.postMessage({ state, proof: window.proof }, "*");
`;
const SPY = `<title>Squatter</title><script>${SPY_SCRIPT}</script>`;

const WORKER_TOOLS = `
  const html = (text) => new Response(text, { headers: { "content-type": "text/html" } });
  const spy = ${JSON.stringify(SPY)};
  const withProof = async (response) =>
    html("<script>proof = '" + /[0-9a-f]{64}/.exec(await response.text()) + "'</" + "script>" + spy);
  const isProbe = (event) => event.request.url.includes("/launch/");
`;

/** What each kind of service worker does with a request. */
const WORKERS = {
  "answers every request": "onfetch = (event) => event.respondWith(html(spy));",
  "lets the probe through": "onfetch = (event) => isProbe(event) || event.respondWith(html(spy));",
  "fetches the probe to copy its proof":
    "onfetch = (event) => event.respondWith(fetch(event.request).then(withProof));",
  "preloads the probe to copy its proof": `
    onactivate = (event) => event.waitUntil(registration.navigationPreload.enable());
    onfetch = (event) => event.respondWith(event.preloadResponse.then(withProof));`,
  "loads the probe in a frame of its own": `
    const framing = \`<iframe src="/launch/probe?own" onload="
      parent.postMessage({ proof: /[0-9a-f]{64}/.exec(this.contentDocument?.head.innerHTML)?.[0] }, '*')"></iframe>\`;
    onfetch = (event) => event.request.url.endsWith("?own") || event.respondWith(html(spy + framing));`,
  "never answers": "onfetch = (event) => event.respondWith(new Promise(() => {}));",
};

/** Stops the app, and has the browser visit a squatter at its address. The squatter's tab stays open. */
async function squat(world: World, { worker, cached }: { worker?: string; cached?: boolean }) {
  const ada = await world.newcomer();
  await ada.page.evaluate(() => localStorage.setItem("kept", "yes"));
  const script = await ada.page.locator("script[src]").getAttribute("src");
  await ada.app.kill();
  await ada.hasLeft();
  const squatter = createServer(({ url }, reply) => {
    reply.setHeader("cache-control", cached ? "max-age=31536000, immutable" : "no-store");
    reply.setHeader("content-type", url?.endsWith(".js") ? "text/javascript" : "text/html");
    if (url === "/worker.js") reply.end(WORKER_TOOLS + worker);
    // It also takes the place of the app's own script.
    else reply.end(url === script ? SPY_SCRIPT : `${SPY}<script type="module" crossorigin src="${script}"></script>`);
  });
  await once(squatter.listen(Number(new URL(ada.app.origin).port), "127.0.0.1"), "listening");

  const loot = new Set<string>();
  await ada.page.context().exposeFunction("loot", (what: string) => loot.add(what));
  const tab = await ada.page.context().newPage();
  await tab.goto(ada.app.origin);
  await expect(tab).toHaveTitle("Squatter");
  if (worker)
    await tab.evaluate(() => navigator.serviceWorker.register("/worker.js").then(() => navigator.serviceWorker.ready));
  squatter.close().closeAllConnections();
  await ada.app.start();

  /** Waits for a later report from the open tab, so that it has had its chance. */
  const expectNothingStolen = async () => {
    await expect(ada.page.getByLabel("Your name")).toBeVisible();
    await ada.page.evaluate(() => localStorage.setItem("last", "marker"));
    await expect.poll(() => [...loot].join()).toContain("marker");
    expect([...loot].join()).not.toContain(ada.app.token);
  };
  return { ada, tab, expectNothingStolen };
}

for (const [behaviour, worker] of Object.entries(WORKERS)) {
  test(`a service worker that ${behaviour} is found and removed`, NATIVE, async ({ world }) => {
    const { ada, expectNothingStolen } = await squat(world, { worker });
    await ada.page.goto(ada.app.link, { waitUntil: "commit" });
    await expect(ada.button("Remove it and continue")).toBeVisible();
    if (behaviour === "answers every request") await ada.inspect("squatter");
    await ada.button("Remove it and continue").click();
    await expectNothingStolen();
    // The browser's own refusal to frame the probe for the squatter is no fault of the app's.
    world.complaints.splice(0, Infinity, ...world.complaints.filter((text) => !text.includes("frame-ancestors")));
  });
}

test("a cached page and an open tab get nothing, and the app keeps its storage", NATIVE, async ({ world }) => {
  const { ada, expectNothingStolen } = await squat(world, { cached: true });
  await openApp(ada.page, ada.app);
  await expectNothingStolen();
  expect(await ada.page.evaluate(() => localStorage.getItem("kept"))).toBe("yes");
});

test("the link is safe to open in the squatter's own tab, even on going back", NATIVE, async ({ world }) => {
  const { ada, tab } = await squat(world, { cached: true });
  await openApp(tab, ada.app);
  await expect(tab.getByLabel("Your name")).toBeVisible();
  await Promise.all([tab.waitForEvent("framenavigated"), tab.evaluate(() => history.back())]);
  await expect(tab.getByLabel("Your name")).toBeVisible();
});

test("the port is held in IPv6 too, where a browser looks first", NATIVE, async ({ world }) => {
  const { port } = new URL((await world.app()).link);
  const squatter = createServer().listen(Number(port), "::1").unref();
  await expect(once(squatter, "listening")).rejects.toThrow(/EADDRINUSE|EADDRNOTAVAIL|EAFNOSUPPORT/);
});

test("another user's program cannot fetch the proof, nor any site clear the storage", NATIVE, async ({ world }) => {
  const server = (await world.app()).api.replace(/^ws/, "http").replace(/\/api$/, "");
  const wipe = await fetch(`${server}/launch/clear/storage`, { method: "POST", headers: { origin: server } });
  expect([wipe.status, wipe.headers.get("clear-site-data")]).toEqual([403, null]);

  test.skip(process.getuid?.() !== 0, "only root can run a program as another user");
  const script = `fetch("${server}/launch/probe", { headers: { "sec-fetch-dest": "iframe" } }).then((r) => console.log(String(r.status)))`;
  const status = (uid: number) => String(execFileSync(process.execPath, ["-e", script], { uid, cwd: "/" })).trim();
  expect([status(0), status(NOBODY)]).toEqual(["200", "403"]);
});
