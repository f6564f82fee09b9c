// Ports that stay a test's own, even while the process that listened there is down.

import { randomInt } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:net";

/** Below those that Linux hands out unasked. A socket's name reserves it against other tests, until this worker ends. */
export async function claimPort(): Promise<number> {
  for (;;) {
    const port = randomInt(20_000, 32_768);
    try {
      await once(createServer().listen(`\0folkmoot-test-port-${port}`).unref(), "listening");
      const probe = createServer().listen(port, "127.0.0.1");
      await once(probe, "listening");
      await once(probe.close(), "close");
      return port;
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EADDRINUSE") throw error;
    }
  }
}
