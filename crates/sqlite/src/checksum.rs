//! A cipher that hides nothing: it ends each page with a CRC-32 of the page and its number.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::ptr::null;
use std::sync::Once;

use rusqlite::ffi;

pub(crate) const NAME: &CStr = c"crc32";
pub(crate) const BYTES: u8 = size_of::<u32>() as u8;

/// It has none, and is never written through. The library only wants somewhere to point, and reads 16 bytes of salt there.
type State = *mut c_void;
static NO_STATE: [u8; 16] = [0; _];

/// `CipherDescriptor` in `sqlite3mc.h`.
#[repr(C)]
struct Cipher {
    name: *const c_char,
    allocate: extern "C" fn(*mut c_void) -> State,
    free: extern "C" fn(State),
    clone: extern "C" fn(State, State),
    legacy: extern "C" fn(State) -> c_int,
    page_size: extern "C" fn(State) -> c_int,
    reserved: extern "C" fn(State) -> c_int,
    salt: extern "C" fn(State) -> State,
    make_key: extern "C" fn(State, *mut c_char, c_int, c_int, *mut u8) -> c_int,
    write: unsafe extern "C" fn(State, c_int, *mut u8, c_int, c_int) -> c_int,
    read: unsafe extern "C" fn(State, c_int, *mut u8, c_int, c_int, c_int) -> c_int,
}

/// `CipherParams` there. One without a name ends the list.
#[repr(C)]
struct Parameter(*const c_char, [c_int; 4], c_uint, [*const c_void; 2]);

unsafe extern "C" {
    fn sqlite3mc_register_cipher(
        cipher: &Cipher,
        parameters: &Parameter,
        is_default: c_int,
    ) -> c_int;
}

pub(crate) fn register() {
    extern "C" fn state(_: State) -> State {
        NO_STATE.as_ptr().cast_mut().cast()
    }
    extern "C" fn free(_: State) {}
    extern "C" fn clone(_: State, _: State) {}
    extern "C" fn zero(_: State) -> c_int {
        0
    }
    extern "C" fn reserved(_: State) -> c_int {
        BYTES.into()
    }
    extern "C" fn make_key(_: State, _: *mut c_char, _: c_int, _: c_int, _: *mut u8) -> c_int {
        ffi::SQLITE_OK
    }

    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let cipher = Cipher {
            name: NAME.as_ptr(),
            allocate: state,
            free,
            clone,
            legacy: zero,
            page_size: zero,
            reserved,
            salt: state,
            make_key,
            write,
            read,
        };
        let none = Parameter(c"".as_ptr(), [0; _], 0, [null(); _]);
        // SAFETY: both have the library's layout, and it copies them.
        let code = unsafe { sqlite3mc_register_cipher(&cipher, &none, 0) };
        assert_eq!(code, ffi::SQLITE_OK, "the library takes this cipher");
    });
}

/// Gives a page's checksum, and the place for it.
///
/// # Safety
///
/// `page` must have `length` bytes, which nothing else uses during `'a`.
unsafe fn sum<'a>(number: c_int, page: *mut u8, length: c_int) -> ([u8; 4], &'a mut [u8]) {
    // SAFETY: as above.
    let page = unsafe { std::slice::from_raw_parts_mut(page, length as usize) };
    let (contents, place) = page.split_at_mut(page.len() - usize::from(BYTES));
    let mut sum = crc32fast::Hasher::new_with_initial(number.cast_unsigned());
    sum.update(contents);
    (sum.finalize().to_le_bytes(), place)
}

unsafe extern "C" fn write(
    _: State,
    number: c_int,
    page: *mut u8,
    length: c_int,
    reserved: c_int,
) -> c_int {
    if reserved != BYTES.into() {
        return ffi::SQLITE_CORRUPT;
    }
    // SAFETY: the library lends a whole page for the call.
    let (sum, place) = unsafe { sum(number, page, length) };
    place.copy_from_slice(&sum);
    ffi::SQLITE_OK
}

unsafe extern "C" fn read(
    _: State,
    number: c_int,
    page: *mut u8,
    length: c_int,
    _: c_int,
    is_checked: c_int,
) -> c_int {
    // SAFETY: the library lends a whole page for the call.
    let (sum, place) = unsafe { sum(number, page, length) };
    if is_checked == 0 || *place == sum { ffi::SQLITE_OK } else { ffi::SQLITE_CORRUPT }
}
