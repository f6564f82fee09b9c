# A bare Motion JPEG is cut to one frame (open)

Found by a model that tested the clients from outside.

**How it showed.** An `.mjpeg` of 50 frames arrived as one, with no warning.

**Cause.** By reading, it passes for a JPEG, and the cleaner drops whatever follows a JPEG's picture.

**Still open.** No fix has been tried, and there is no test.
