# A void ban was reported as done

**How it showed.** A ban raced its signer's demotion. `moot ban` exited with 0 and said that the key had been changed, while the target read on. The app said "saved", and never took it back.

**Cause.** Being saved was taken for counting, and "no removal is pending" for a rotation. A demotion can also arrive at any time after the answer.

**Fix.** `Community::staff`, which the command line, the app and bots all use, fails if the action is known not to count. `moot ban` looks again after its rotation. An action that turns out void later is shown in a banner in the app until it is dismissed, and is told once by the next command or by `take_void_actions`.

**Tests.** `app/void-ban-reported`, `disk/void_ban_is_never_told`, and "a moderator is told…" in `web/tests/untrue.spec.ts`.

**Cost.** The local API has a new field, `voidActions`, and a community's folder may have a new file, `void-actions-told`. Each command, and each push of the app's state, passes over the log once.
