// The app that `moot app` serves, which must be one script. The static site begins at `site/main.ts`.

import "./styles/all";
import { render } from "./render";
import { start } from "./start";

start();
render();
