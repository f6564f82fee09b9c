// What `browser.rs` here needs from a worker.

const FOLDER = "scratch";
/** A browser may keep a `Blob` in memory, so anything larger goes into a file. */
const MOST_IN_MEMORY = 8 << 20;
/** How long a tab has to save a file that it was lent. */
const LENT_MS = 10 * 60_000;

/** A browser does not say why a request has failed. */
const UNREACHED = "it cannot be reached";

/** Deletes what an earlier worker left. If that fails, the next one tries again. */
export async function clearScratch() {
  const root = await navigator.storage.getDirectory();
  await root.removeEntry(FOLDER, { recursive: true }).catch(() => {});
}

export class Scratch {
  parts = [];
  written = 0;

  constructor(blob) {
    this.blob = blob;
  }

  async open(about) {
    if (about <= MOST_IN_MEMORY) return;
    const root = await navigator.storage.getDirectory();
    this.folder = await root.getDirectoryHandle(FOLDER, { create: true });
    this.file = await this.folder.getFileHandle(crypto.randomUUID(), { create: true });
    this.access = await this.file.createSyncAccessHandle();
    if (this.isClosed) this.close();
  }

  write(bytes) {
    if (!this.access) return void this.parts.push(bytes.slice());
    if (this.access.write(bytes, { at: this.written }) !== bytes.length) throw new DOMException("", "QuotaExceededError");
    this.written += bytes.length;
  }

  async finish() {
    this.access?.close();
    this.blob = this.file ? await this.file.getFile() : new Blob(this.parts.splice(0));
  }

  size() {
    return this.blob.size;
  }

  read(start, end) {
    const bytes = new Uint8Array(new FileReaderSync().readAsArrayBuffer(this.blob.slice(start, end)));
    if (bytes.length !== end - start) throw new Error("it has changed");
    return bytes;
  }

  lend() {
    this.keptMs = LENT_MS;
    return this.blob;
  }

  close() {
    this.isClosed = true;
    this.access?.close();
    const { folder, file } = this;
    if (file) setTimeout(() => folder.removeEntry(file.name).catch(() => {}), this.keptMs);
  }
}

/** One request. `ask` and `send` give the status and the reason. */
export class Exchange {
  stop = new AbortController();

  constructor(method, url, headers) {
    Object.assign(this, { method, url, headers });
  }

  async ask() {
    const { method, url, headers, stop } = this;
    const quietly = { cache: "no-store", credentials: "omit", referrerPolicy: "no-referrer" };
    const response = await fetch(url, { method, headers, signal: stop.signal, ...quietly }).catch(() => {
      throw new Error(UNREACHED);
    });
    this.reader = response.body?.getReader();
    return [response.status, response.headers.get("x-reason")];
  }

  /** `fetch` tells nothing of an upload's progress. */
  send({ blob }, sent) {
    const [request, answer] = [new XMLHttpRequest(), Promise.withResolvers()];
    let told = 0;
    request.upload.onprogress = ({ loaded }) => {
      if (!this.stop.signal.aborted) sent(Math.max(0, loaded - told));
      told = loaded;
    };
    // An answer is held in memory, so a long one is not waited for.
    request.onprogress = ({ loaded }) => loaded > 1 << 16 && request.abort();
    request.onloadend = () => {
      if (!request.status) return answer.reject(new Error(UNREACHED));
      this.reader = new Blob([request.response]).stream().getReader();
      answer.resolve([request.status, /^x-reason: (.*)\r/m.exec(request.getAllResponseHeaders())?.[1]]);
    };
    this.stop.signal.onabort = () => request.abort();
    request.open(this.method, this.url);
    for (const [name, value] of this.headers) request.setRequestHeader(name, value);
    request.send(blob);
    return answer.promise;
  }

  async chunk() {
    return (await this.reader?.read())?.value;
  }

  close() {
    this.stop.abort();
  }
}

export function decodePicture({ blob }) {
  return createImageBitmap(blob);
}

/** A browser that cannot write WebP gives PNG. */
export async function encodePicture(bitmap, width, height) {
  const canvas = new OffscreenCanvas(width, height);
  const scaled = await createImageBitmap(bitmap, { resizeWidth: width, resizeHeight: height, resizeQuality: "high" });
  canvas.getContext("2d").drawImage(scaled, 0, 0);
  scaled.close();
  return (await canvas.convertToBlob({ type: "image/webp", quality: 0.75 })).arrayBuffer();
}
