// A tar archive made of blobs, so that no file has to be read into memory.

const BLOCK = 512;
const ascii = (text: string) => new TextEncoder().encode(text);

function entry(type: "0" | "x", contents: Blob): BlobPart[] {
  const header = new Uint8Array(BLOCK);
  const put = (offset: number, text: string) => header.set(ascii(text), offset);
  const octal = (value: number, digits: number) => value.toString(8).padStart(digits, "0");
  put(0, "file");
  put(100, octal(0o600, 7));
  put(124, octal(contents.size, 11));
  put(136, octal(Math.floor(Date.now() / 1000), 11));
  put(148, `        ${type}`);
  put(257, "ustar\u000000");
  const checksum = header.reduce((sum, byte) => sum + byte, 0);
  put(148, `${octal(checksum, 6)}\0`);
  return [header, contents, new Uint8Array((BLOCK - (contents.size % BLOCK)) % BLOCK)];
}

/** A header has no room for a long path, so each goes in a pax record, whose length counts its own digits. */
function pathRecord(path: string) {
  const record = ` path=${path}\n`;
  const bare = ascii(record).length;
  return new Blob([`${bare + `${bare + `${bare}`.length}`.length}${record}`]);
}

export function tar(files: [path: string, contents: Blob][]): Blob {
  const entries = files.flatMap(([path, contents]) => [...entry("x", pathRecord(path)), ...entry("0", contents)]);
  return new Blob([...entries, new Uint8Array(2 * BLOCK)], { type: "application/x-tar" });
}
