# Pictures and videos were sent with their place, and cleaning destroyed a TIFF

Found by a model that sent ordinary files and words.

**How it showed.** A Canon raw file, a video with a cover or a GPS track, a WebP from ImageMagick and a TIFF's second page all kept the position, with no warning. A TIFF whose GPS pointer led into its pixels arrived as zeros.

**Cause.** Each cleaner listed what goes, so whatever it did not know stayed. Its result was dropped, so a file that it could not parse passed for clean. And it blanked whatever a pointer named.

**Fix.** Each cleaner lists what stays, and says whether it understood the file. It names the bytes of the picture or sound, and a file is refused if an edit would touch them. TIFF follows no pointer to metadata: all that the pages do not need becomes zeros. MP4 does the same by its sample tables. Matroska and WebM are cleaned too, since screen recorders make them. The crate `file-format` tells which other files are pictures or videos, and those are refused.

We know of no library that removes metadata from all these formats in place, as a stream and in WebAssembly, so the parsers are our own. `file-format` takes any text with `wide` as its second word for QuickTime, and some with two Gs for MPEG-TS, so those two are checked again.

A model that tried to break the fix found that an Ogg video which begins with its sound passed for music, and that WMA, music with a cover and chapter titles were refused. The streams of those formats are now looked at.

Matroska's track names and MP4's handler and compressor names stayed at first (`track-names-stay`), and a GoPro puts its make there. They are blanked too.

**Test.** `files::metadata::tests` in `folkmoot-runtime`.

**Cost.** Raw files, AVI and the like need `--keep-metadata`. A raw file used to lose its position and keep its serial number; now it keeps all or is not sent. Sounds, documents and archives are not cleaned.
