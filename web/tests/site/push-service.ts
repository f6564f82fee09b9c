// A push service on loopback: RFC 8030 and 8292 toward relays, and Firefox's own protocol toward the browser.

import { createPublicKey, randomUUID, verify } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { type WebSocket, WebSocketServer } from "ws";

const decode = (text = "") => Buffer.from(text, "base64url");

function isAuthorised(header: string, origin: string, key: Buffer): boolean {
  const [, head, claims, signature, named] = /^vapid t=(.+)\.(.+)\.(.+), k=(.+)$/.exec(header) ?? [];
  if (!decode(named).equals(key)) return false;
  const [x, y] = [key.subarray(1, 33), key.subarray(33)].map((part) => part.toString("base64url"));
  const signer = createPublicKey({ format: "jwk", key: { kty: "EC", crv: "P-256", x, y } });
  const signed = Buffer.from(`${head}.${claims}`);
  const isSigned = verify("sha256", signed, { key: signer, dsaEncoding: "ieee-p1363" }, decode(signature));
  return isSigned && JSON.parse(String(decode(claims))).aud === origin;
}

export class PushService {
  /** The key of each subscription, by the end of its endpoint. */
  readonly subscriptions = new Map<string, Buffer>();
  /** The endpoints of the pushes that it has taken. */
  readonly taken: string[] = [];
  /** It takes the pushes for these and drops them, which the device cannot tell from a relay that sends none. */
  readonly dropped = new Set<string>();
  mostSubscriptions = Number.POSITIVE_INFINITY;
  private readonly undelivered = new Map<string, string>();
  private readonly server = createServer();
  private readonly sockets = new WebSocketServer({ server: this.server });
  private browser?: WebSocket;

  static async start(): Promise<PushService> {
    const service = new PushService();
    service.server.on("request", async (request, response) => {
      const status = service.take(request.url ?? "", request.headers.authorization ?? "", await buffer(request));
      response.writeHead(status).end();
    });
    service.sockets.on("connection", (socket) => {
      socket.on("error", () => socket.terminate());
      socket.on("message", (text) => service.answer(socket, String(text)));
    });
    await once(service.server.listen(0, "127.0.0.1"), "listening");
    return service;
  }

  get address() {
    return `127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  private take(path: string, authorization: string, body: Buffer): number {
    const [origin, channelID] = [`http://${this.address}`, path.slice(1)];
    const key = this.subscriptions.get(channelID);
    if (!key) return 410;
    if (!isAuthorised(authorization, origin, key)) return 403;
    this.taken.push(origin + path);
    if (this.dropped.has(origin + path)) return 201;
    const [version, data, headers] = [randomUUID(), body.toString("base64url"), { encoding: "aes128gcm" }];
    const message = JSON.stringify({ messageType: "notification", channelID, version, data, headers });
    this.undelivered.set(version, message);
    this.browser?.send(message);
    return 201;
  }

  private answer(socket: WebSocket, text: string) {
    const { messageType, uaid, channelID, key, updates } = JSON.parse(text);
    const reply = (fields: object) => socket.send(JSON.stringify({ messageType, status: 200, channelID, ...fields }));
    if (messageType === "hello") {
      this.browser = socket;
      reply({ uaid: uaid || randomUUID(), use_webpush: true });
      for (const message of this.undelivered.values()) socket.send(message);
    } else if (messageType === "register") {
      if (this.subscriptions.size >= this.mostSubscriptions) return reply({ status: 500 });
      this.subscriptions.set(channelID, decode(key));
      reply({ pushEndpoint: `http://${this.address}/${channelID}` });
    } else if (messageType === "unregister") {
      this.subscriptions.delete(channelID);
      reply({});
    } else if (messageType === "ack") for (const { version } of updates) this.undelivered.delete(version);
  }

  close() {
    for (const socket of this.sockets.clients) socket.terminate();
    this.server.close().closeAllConnections();
  }
}
