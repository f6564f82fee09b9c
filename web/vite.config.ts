import react from "@vitejs/plugin-react";
import { defineConfig } from "vite";

export default defineConfig({
  plugins: [react()],
  // The server puts these files under a path that is new at each start.
  base: "./",
  // The content security policy allows no data: URLs, and on loopback one large script costs nothing.
  build: { assetsInlineLimit: 0, chunkSizeWarningLimit: 1000 },
});
