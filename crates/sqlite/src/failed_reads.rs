//! SQLite reports a read that fails with `EIO` as `SQLITE_CORRUPT`. But the file may be sound, and a database that is taken for
//! damaged is rewritten without the rows that cannot be read. So such a read is made to fail as any other does.

use std::ffi::{c_int, c_void};
use std::mem::transmute;
use std::sync::{Once, OnceLock};

use errno::{Errno, errno, set_errno};
use rusqlite::ffi;

type Call = unsafe extern "C" fn();
type Pread = unsafe extern "C" fn(c_int, *mut c_void, usize, i64) -> isize;

/// These have the same numbers on every Unix.
const EIO: Errno = Errno(5);
const EBUSY: Errno = Errno(16);

static PREAD: OnceLock<Pread> = OnceLock::new();

unsafe extern "C" fn pread(file: c_int, into: *mut c_void, count: usize, at: i64) -> isize {
    // SAFETY: SQLite's arguments go to the call that it would have made itself.
    let read = unsafe { PREAD.wait()(file, into, count, at) };
    if read < 0 && errno() == EIO {
        set_errno(EBUSY);
    }
    read
}

pub(crate) fn register() {
    static ONCE: Once = Once::new();
    // SAFETY: the library has this VFS for as long as the process runs, and under either name it keeps a call of this type.
    ONCE.call_once(|| unsafe {
        let vfs = ffi::sqlite3_vfs_find(c"unix".as_ptr());
        let (get, set) = ((*vfs).xGetSystemCall, (*vfs).xSetSystemCall);
        let (get, set) = get.zip(set).expect("this VFS lets its calls be replaced");
        for name in [c"pread", c"pread64"] {
            if let Some(usual) = get(vfs, name.as_ptr()) {
                PREAD.get_or_init(|| transmute::<Call, Pread>(usual));
                set(vfs, name.as_ptr(), Some(transmute::<Pread, Call>(pread)));
            }
        }
    });
}
