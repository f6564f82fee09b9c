# Playing Old Harbour whole

**The question for a machine of its own.** Does `old-harbour` fit in 32 cores and 64 GB, does it keep its promises and limits, and what is the bottleneck if not?
A shared machine can play the whole past, but only with a fiftieth of the members, and its waits mean nothing.
