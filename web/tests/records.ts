// Splits a relay's binary message into its records, as docs/reference/feeds.md describes them.

export const STORED = 4747;
const EPHEMERAL = 24747;
const TYPES = ["EVENT", "IDS", "OPENED", "REACHED", "SKIPPED", "END", "SYNCED", "REFUSED", "WANTED", "NEWS"] as const;
const BYTES = { id: 12, address: 16, key: 32, signature: 64, incarnation: 8, bucket: 1, name: 32 };

/** A NIP-01 frame, or a binary record in the same shape. Only an EVENT has the third part. */
export type Frame = [type: string, subject: string, event?: { kind: number; tags: string[][] }];

class Reader {
  at = 0;

  constructor(private readonly data: Buffer) {}

  take(count: number): Buffer {
    if (this.at + count > this.data.length) throw new Error("a record is cut short");
    this.at += count;
    return this.data.subarray(this.at - count, this.at);
  }

  byte(): number {
    return this.take(1).readUInt8();
  }

  number(): number {
    const byte = this.byte();
    return byte < 128 ? byte : byte - 128 + 128 * this.number();
  }

  envelope(): Frame[2] {
    const kind = this.byte() ? EPHEMERAL : STORED;
    this.take(BYTES.key);
    this.number(); // The date.
    const tags = Array.from({ length: this.number() }, () => ["z", this.take(BYTES.address).toString("base64url")]);
    if (this.byte()) this.take((this.byte() ? BYTES.key : 0) + BYTES.signature); // The write key and its proof.
    this.take(BYTES.bucket);
    this.take(this.number()); // The content.
    if (this.byte()) this.take(BYTES.signature);
    return { kind, tags };
  }

  record(): Frame {
    const type = TYPES[this.byte()];
    const subject = type === "WANTED" ? this.take(BYTES.name).toString("hex") : String(this.number());
    switch (type) {
      case "EVENT":
        return [type, subject, this.envelope()];
      case "IDS":
        this.take(this.number() * BYTES.id);
        break;
      case "OPENED":
        this.take(BYTES.incarnation);
        this.number();
        break;
      case "REACHED":
      case "SKIPPED":
      case "SYNCED":
        this.number();
        break;
      case "END":
        if (this.byte()) {
          const byDate = this.byte();
          this.number();
          if (byDate) this.take(BYTES.id);
        }
        break;
      case "REFUSED":
        this.take(this.number());
        break;
      case "NEWS":
        this.number();
        for (let places = this.number(); places > 0; places--) this.number();
        break;
      case "WANTED":
        break;
      case undefined:
        throw new Error("a record has an unknown type");
    }
    return [type, subject];
  }
}

export function* records(message: Buffer): Generator<{ frame: Frame; bytes: Buffer }> {
  const reader = new Reader(message);
  while (reader.at < message.length) {
    const start = reader.at;
    const frame = reader.record();
    yield { frame, bytes: message.subarray(start, reader.at) };
  }
}
