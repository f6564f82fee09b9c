// Stands between a real relay and its clients, and holds back what a test does not want them to hear yet.

import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { WebSocket, WebSocketServer } from "ws";
import { type Frame, records } from "./records.ts";

export class Front {
  /** Is shown each frame and each binary record on its way to a client, and says whether to hold it back. */
  holds: (frame: Frame) => boolean = () => false;
  /** Whether a page may read the relay's `Date`. */
  exposesDate = true;
  /** Whether it may read anything of the relay's document. */
  allowsPages = true;
  private held: (() => void)[] = [];
  private readonly server = createServer();
  private readonly sockets = new WebSocketServer({ server: this.server });

  private constructor(relay: string) {
    this.server.on("request", ({ headers }, reply) => {
      request(relay.replace(/^ws/, "http"), { headers }, (answer) => {
        if (!this.exposesDate) delete answer.headers["access-control-expose-headers"];
        if (!this.allowsPages) delete answer.headers["access-control-allow-origin"];
        answer.pipe(reply.writeHead(answer.statusCode ?? 502, answer.headers));
      })
        .on("error", () => reply.destroy())
        .end();
    });
    this.sockets.on("connection", (client) => this.pipe(client, new WebSocket(relay)));
  }

  static async before(relay: string): Promise<Front> {
    const front = new Front(relay);
    await once(front.server.listen(0, "127.0.0.1"), "listening");
    return front;
  }

  get url() {
    return `ws://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  private pipe(client: WebSocket, relay: WebSocket) {
    const open = new Promise((resolve) => relay.on("open", resolve));
    client.on("message", (data, binary) => open.then(() => relay.send(data, { binary })));
    relay.on("message", (data: Buffer, binary) => {
      const passed: Buffer[] = [];
      const held: Buffer[] = [];
      for (const { frame, bytes } of binary ? records(data) : [{ frame: JSON.parse(String(data)), bytes: data }])
        (this.holds(frame) ? held : passed).push(bytes);
      if (passed.length > 0) client.send(Buffer.concat(passed), { binary });
      if (held.length > 0) this.held.push(() => client.send(Buffer.concat(held), { binary }));
    });
    for (const end of ["close", "error"]) {
      client.on(end, () => relay.terminate());
      relay.on(end, () => client.terminate());
    }
  }

  /** Passes on what was held, and everything from now on. */
  release() {
    this.holds = () => false;
    for (const pass of this.held.splice(0)) pass();
  }

  close() {
    for (const client of this.sockets.clients) client.terminate();
    this.server.close().closeAllConnections();
  }
}
