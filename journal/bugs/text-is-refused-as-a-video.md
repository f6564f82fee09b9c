# A text was refused as a video

Found by a model that tested the clients from outside.

**How it showed.** Text files that began with "AMV", "MOVI" or "GIF89a" were refused for their metadata.

**Cause.** Those letters mark formats.

**Fix.** A file whose first 64 KB have no control character is a text.

**Test.** `any_other_file_is_left_exactly_as_it_is`.

**Cost.** None.
