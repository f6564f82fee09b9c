# A bare Motion JPEG was cut to one frame

Found by a model that tested the clients from outside.

**How it showed.** An `.mjpeg` of 50 frames arrived as one, with no warning.

**Cause.** It passes for a JPEG, and the cleaner drops whatever follows a JPEG's picture.

**Fix.** It is refused, as Motion JPEG in a container is. A file counts as one if its first picture lists no others, and is followed by one of the same size and then by a third or by the end.

Cleaning and keeping every picture was rejected: a phone's portrait can have the unblurred original behind it.

**Test.** `a_bare_motion_jpeg_is_not_cut_to_its_first_frame`.

**Cost.** Up to two more pictures are read.

**Still open.** A model that tested this fix found that one whose first frame has XMP is still cut, since XMP can list a photo's other pictures. No fix has been tried.
