// A relay that never ends a message, which a browser gathers before any script sees it.

import { once } from "node:events";
import { WebSocketServer } from "ws";
import { expect, test } from "./site.ts";

const MEGABYTES = 64;

test("endless-websocket-message", async ({ site, world }) => {
  const [[ada, link], relay] = [await site.community(), world.relays[0]];
  const port = Number(new URL(relay?.url ?? "").port);
  await relay?.kill();
  await ada.app.kill();
  const liar = new WebSocketServer({ host: "127.0.0.1", port });
  const taken = once(liar, "connection").then(async ([socket]) => {
    const send = () => new Promise((done) => socket.send(Buffer.alloc(1 << 20), { fin: false }, done));
    let sent = 0;
    while (sent < MEGABYTES && !(await send())) sent++;
    return sent;
  });
  const bede = await site.visitor(link);
  await bede.page.getByLabel("Your name").fill("Bede");
  await bede.button("Join").click();
  const megabytes = await taken;
  for (const socket of liar.clients) socket.terminate();
  liar.close();
  test.fail();
  expect(megabytes).toBeLessThan(MEGABYTES);
});
