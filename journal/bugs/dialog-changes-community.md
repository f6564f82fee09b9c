# A dialog acted on another community

**How it showed.** A moderator opened "Ban Bede?", and then went back to another community by the browser's button. The dialog stayed open. A click on a notification does the same.

**Cause.** A dialog acts on whichever community is shown when it is submitted.

**Fix.** It is closed when the community changes.

**Tests.** "a dialog does not follow…" in `web/tests/bad-day.spec.ts`.

**Cost.** What was typed in it is lost.
