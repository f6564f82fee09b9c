# A bare Motion JPEG was cut to one frame

Found by a model that tested the clients from outside.

**How it showed.** An `.mjpeg` of 50 frames arrived as one, with no warning.

**Cause.** It passes for a JPEG, and the cleaner drops whatever follows a JPEG's picture.

**Fix.** It is refused, as Motion JPEG in a container is. A file counts as one if its first picture lists no others, and is followed by one of the same size and then by a third or by the end.

Cleaning and keeping every picture was rejected: a phone's portrait can have the unblurred original behind it.

**Test.** `a_bare_motion_jpeg_is_not_cut_to_its_first_frame`.

**Cost.** Up to two more pictures are read.

**A first fix fell short.** It took any XMP for a list of pictures, so a video whose first frame had XMP was still cut, as a model found that tested it. XMP now counts as a list only if it names the namespace of Google's containers, which portraits and motion photos use. The test is `nor_is_one_whose_frames_have_xmp`. A photo with an unlisted twin of its own size is refused until its sender keeps its metadata.
