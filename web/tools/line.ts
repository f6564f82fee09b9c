// A slow line for a browser. Chromium's own throttle gives a WebSocket a third of the rate that it is asked for.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** One direction, which every connection shares. */
class Lane {
  bytes = 0;
  private freeAt = 0;

  constructor(
    private readonly mbit: number,
    private readonly delayMs: number,
  ) {}

  async carry(from: Socket, to: Socket) {
    let delivered: Promise<unknown> = Promise.resolve();
    for await (const chunk of from as AsyncIterable<Buffer>) {
      this.bytes += chunk.length;
      this.freeAt = Math.max(this.freeAt, performance.now()) + (chunk.length * 8) / (this.mbit * 1000);
      const wait = this.freeAt - performance.now();
      delivered = Promise.all([delivered, sleep(wait + this.delayMs)]).then(() => to.write(chunk));
      if (wait > 1) await sleep(wait);
    }
    await delivered;
    to.end();
  }
}

const SOCKS_NO_PASSWORD = Buffer.from([5, 0]);
const SOCKS_CONNECTED = Buffer.from([5, 0, 0, 1, 0, 0, 0, 0, 0, 0]);
/** Those of TCP and of TLS, which a real host would need. */
const HANDSHAKES = 2;

/** A SOCKS proxy to the ports of this machine. */
export async function slowLine(mbit: number, roundTripMs: number) {
  const [up, down] = [new Lane(mbit, roundTripMs / 2), new Lane(mbit, roundTripMs / 2)];
  async function serve(browser: Socket) {
    await once(browser, "data");
    browser.write(SOCKS_NO_PASSWORD);
    const [request] = (await once(browser, "data")) as [Buffer];
    browser.pause();
    // Chromium gives even an address as a name.
    const [host, port] = [request.toString("ascii", 5, request.length - 2), request.readUInt16BE(request.length - 2)];
    if (!/^127\.[\d.]+$/.test(host)) return void browser.destroy();
    const server = connect({ host, port, noDelay: true });
    server.on("error", () => browser.destroy());
    await sleep(HANDSHAKES * roundTripMs);
    browser.write(SOCKS_CONNECTED);
    await Promise.all([up.carry(browser, server), down.carry(server, browser)]).finally(() => server.destroy());
  }
  const proxy = createServer({ noDelay: true }, (browser) => {
    browser.on("error", () => browser.destroy());
    serve(browser).catch(() => browser.destroy());
  });
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  return { down, proxy: { server: `socks5://127.0.0.1:${(proxy.address() as AddressInfo).port}` } };
}
