// Stands between a real relay and its clients, and holds back what a test does not want them to hear yet.

import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { WebSocket, WebSocketServer } from "ws";

/** What a relay sends. Only an EVENT frame has the third part in this shape. */
export type Frame = [type: string, subject: string, event: { kind: number; tags: string[][] }];

export class Front {
  /** Is shown each frame on its way to a client, and says whether to hold it back. */
  holds: (frame: Frame) => boolean = () => false;
  private held: (() => void)[] = [];
  private readonly server = createServer();
  private readonly sockets = new WebSocketServer({ server: this.server });

  private constructor(relay: string) {
    this.server.on("request", ({ headers }, reply) => {
      request(relay.replace(/^ws/, "http"), { headers }, (answer) =>
        answer.pipe(reply.writeHead(answer.statusCode ?? 502, answer.headers)),
      )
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
    client.on("message", (data) => open.then(() => relay.send(String(data))));
    relay.on("message", (data) => {
      const pass = () => client.send(String(data));
      if (this.holds(JSON.parse(String(data)))) this.held.push(pass);
      else pass();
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
