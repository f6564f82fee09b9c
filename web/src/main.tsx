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
import "./styles/manage.css";
import "./styles/phone.css";
import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { App } from "./App";
import { connect, onPush } from "./api/connection";
import { notify } from "./state/notifications";
import { complain } from "./state/overlays";
import { applyPush, setLink } from "./state/store";
import { canKeep, holdKeeper, isKept, keptServer, moveToMemory } from "./welcome/keep";
import { isLauncher, Launcher } from "./welcome/Launcher";
import { leave } from "./welcome/leave";

if (!isLauncher) {
  const mustMove = !isKept && canKeep();
  if (!mustMove) {
    onPush(applyPush);
    onPush(notify);
  }
  const onOpen = (server: string) => {
    if (mustMove) moveToMemory(server).catch(complain);
    else if (isKept) holdKeeper();
  };
  connect({ onLink: setLink, onOpen, onStopped: leave }, keptServer);
}

createRoot(document.getElementById("app") as HTMLElement).render(
  isLauncher ? (
    <Launcher />
  ) : (
    <StrictMode>
      <App />
    </StrictMode>
  ),
);
