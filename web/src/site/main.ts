// The client takes longer to start than the screens do, so they load while it does.

import "../styles/all";
import { start } from "./start";

start();
import("../render").then(({ render }) => render());
