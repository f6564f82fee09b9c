# Calls piled up before a stalled driver

**Found by.** A model that reviewed the design by reading.

**How it showed.** It was not seen in a run. A caller that gave up left its call in a queue with no bound, and the community's chores added one each second without waiting.

**Fix.** The chores wait for their last round. `Handle::call` waits while too many calls that were given up are still queued.

**A bug in the fix.** At first every call took a permit, and `seq 4000 | moot send --lines` was shuffled in six runs of six. Another model [found that](many-calls-lose-their-order.md), and made only abandoned calls count.

**Tests.** Those in `driver/handle.rs`.

**Cost.** None measured.
