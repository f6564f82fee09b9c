import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { App } from "./App";
import { leaveKeysToInputMethods } from "./ui/composing";
import { isLauncher, Launcher } from "./welcome/Launcher";

export function render() {
  leaveKeysToInputMethods();
  createRoot(document.getElementById("app") as HTMLElement).render(
    isLauncher ? (
      <Launcher />
    ) : (
      <StrictMode>
        <App />
      </StrictMode>
    ),
  );
}
