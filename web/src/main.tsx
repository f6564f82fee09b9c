import "@fontsource-variable/fraunces/soft.css";
import "@fontsource-variable/instrument-sans/index.css";
import "@fontsource-variable/instrument-sans/wght-italic.css";
import "./styles/base.css";
import "./styles/controls.css";
import "./styles/overlays.css";
import "./styles/people.css";
import "./styles/welcome.css";
import "./styles/shell.css";
import "./styles/timeline.css";
import "./styles/composer.css";
import "./styles/files.css";
import "./styles/direct.css";
import "./styles/manage.css";
import "./styles/reports.css";
import "./styles/phone.css";
import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { start } from "#start";
import { App } from "./App";
import { leaveKeysToInputMethods } from "./ui/composing";
import { isLauncher, Launcher } from "./welcome/Launcher";

leaveKeysToInputMethods();
start();

createRoot(document.getElementById("app") as HTMLElement).render(
  isLauncher ? (
    <Launcher />
  ) : (
    <StrictMode>
      <App />
    </StrictMode>
  ),
);
