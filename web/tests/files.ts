// Files for tests, and the ways in which a member hands them to the app.

import { readFile } from "node:fs/promises";
import type { Locator, Page } from "@playwright/test";
import type { Download, Uploaded } from "../src/api/types.ts";
import type { App } from "./processes.ts";
import { expect, type Screen } from "./world.ts";

export const PLACE = "51.5N 0.1W";

export interface Given {
  name: string;
  mimeType: string;
  buffer: Buffer;
}

export const given = (name: string, contents: string | Buffer, mimeType = "text/plain"): Given => ({
  name,
  mimeType,
  buffer: Buffer.from(contents),
});

/** A phone's photograph, 1,500 wide and 2,000 high once it is turned as its Exif says. That also has `PLACE` in it. */
export async function photo(page: Page): Promise<Given> {
  const plain = await page.evaluate(async () => {
    const canvas = new OffscreenCanvas(2000, 1500);
    const pen = canvas.getContext("2d") as OffscreenCanvasRenderingContext2D;
    for (let x = 0; x < 2000; x += 10) {
      pen.fillStyle = `hsl(${190 + x / 50} 55% ${80 - x / 35 + (x % 70) / 10}%)`;
      pen.fillRect(x, 0, 10, 1500);
    }
    pen.fillStyle = "gold";
    pen.arc(400, 500, 200, 0, 7);
    pen.fill();
    const jpeg = await canvas.convertToBlob({ type: "image/jpeg", quality: 1 });
    // Playwright takes seconds to carry as many numbers.
    return Array.from(new Uint8Array(await jpeg.arrayBuffer()), (byte) => String.fromCharCode(byte)).join("");
  });
  const exif = Buffer.from(`Exif\0\0MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0${PLACE}`, "latin1");
  const start = Buffer.from([0xff, 0xd8, 0xff, 0xe1, 0, exif.length + 2]);
  return given("harbour.jpg", Buffer.concat([start, exif, Buffer.from(plain.slice(2), "latin1")]), "image/jpeg");
}

export const tray = (screen: Screen) => screen.page.getByRole("list", { name: "Attached files" });

export async function pick(screen: Screen, files: Given[] | string) {
  const chooser = screen.page.waitForEvent("filechooser");
  await screen.button("Attach files").click();
  await (await chooser).setFiles(files);
}

export function hand(screen: Screen, by: "paste" | "drop" | "dragover", { name, mimeType, buffer }: Given) {
  const give = (box: Element, [by, name, type, bytes]: [string, string, string, string]) => {
    const data = new DataTransfer();
    data.items.add(new File([Uint8Array.from(bytes, (byte) => byte.charCodeAt(0))], name, { type }));
    const event = new Event(by, { bubbles: true, cancelable: true });
    box.dispatchEvent(Object.assign(event, { clipboardData: data, dataTransfer: data }));
  };
  return screen.box.evaluate(give, [by, name, mimeType, buffer.toString("latin1")] as [string, string, string, string]);
}

export async function saved(button: Locator): Promise<[name: string, contents: Buffer]> {
  const begun = button.page().waitForEvent("download");
  await button.click();
  const download = await begun;
  return [download.suggestedFilename(), await readFile(await download.path())];
}

export async function expectPixels(picture: Locator, size: [number, number]) {
  await expect
    .poll(() => picture.evaluate((it: HTMLImageElement) => [it.naturalWidth, it.naturalHeight]))
    .toEqual(size);
}

/** The route for files, as docs/reference/local-api.md describes it. */
export function filesOf({ api, token }: App, community: string) {
  const ask = (query: object, body?: Buffer | Blob, bearer = token) =>
    fetch(`http://${new URL(api).host}/files/${community}?${new URLSearchParams({ ...query })}`, {
      method: body ? "POST" : "GET",
      headers: { authorization: `Bearer ${bearer}` },
      body: body && new Blob([body as BlobPart]),
    });
  return {
    ask,
    upload: async ({ name, mimeType, buffer }: Given) =>
      (await (await ask({ name, type: mimeType }, buffer)).json()) as Uploaded,
    download: (about: Omit<Download, "transfer">) => ask(about),
  };
}

/** The record of a file, as a hostile program would rewrite it: under another name, and claiming to be a huge picture. */
export function forged({ record, file }: Uploaded, name: string): string {
  const text = (value: string) => Buffer.concat([Buffer.from([Buffer.byteLength(value)]), Buffer.from(value)]);
  const blob = Buffer.from(record, "hex").subarray(text(file.name).length + text(file.type).length, -1);
  const picture = Buffer.from([1, 0xff, 0xff, 0xff, 0xff, 0x0f, 0, 0]);
  return Buffer.concat([text(name), text("image/png"), blob, picture]).toString("hex");
}

export const PAGE = given(
  "page.svg",
  "<svg xmlns='http://www.w3.org/2000/svg' onload='fetch(`https://evil.invalid`)'/>",
  "image/svg+xml",
);
