# An upgraded relay hid its old data

**How it showed.** On the data of 7190d7f the relay listed none of the old envelopes, and a query by tag found no old event.

**Cause.** Two indexes had been added, and nothing filled them in for what was already stored.

**Fix.** The first start indexes every stored event, and then leaves a mark. If it is interrupted, the next start does the rest.

**Tests.** The story `relay/upgrade`.

**Cost.** The first start on any older data reads the whole store once before it listens. The `marks` table has one more key,
which older versions ignore.
