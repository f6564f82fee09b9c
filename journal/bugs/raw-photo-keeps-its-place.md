# A raw photo went out with its position

Found by a model that tried relatives of an earlier fix.

**How it showed.** A Panasonic raw file is a TIFF but for its first four bytes, `IIU\0`. It was sent as it was.

**Cause.** Raw files were known by a list of first bytes, and whatever was on no list passed for a document.

**Fix.** A file is refused if a camera's TIFF folder lies where a TIFF would have it, whatever its first four bytes and in either byte order. So is a file of no known format with Exif, or with a position in XMP, in its first 4 MB.
Fourteen marks cover formats with neither. They are from memory, and no real camera's file was tried.

**Test.** `files::metadata::tests::a_raw_photo_is_refused_whatever_its_first_bytes`.
