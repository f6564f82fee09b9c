//! An allocator that knows whose each block is, so that one member's memory can be measured in a process of many.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mimalloc::MiMalloc;

type Owner = Option<&'static Account>;

/// Before each block, for its owner. It is charged too, and stands for what any allocator wastes.
const HEADER: usize = 16;

thread_local! {
    static OWNER: Cell<Owner> = const { Cell::new(None) };
}

/// What some threads have allocated and nobody has freed.
#[derive(Debug, Default)]
pub struct Account {
    bytes: AtomicUsize,
    peak: AtomicUsize,
}

impl Account {
    /// It lives for ever, since its blocks may.
    pub fn open() -> &'static Self {
        Box::leak(Box::default())
    }

    /// Charges all that this thread allocates from now on.
    pub fn charge_this_thread(&'static self) {
        OWNER.set(Some(self));
    }

    /// 0 unless [`Heap`] is the global allocator.
    pub fn peak_bytes(&self) -> usize {
        self.peak.load(Relaxed)
    }

    fn charge(&self, bytes: usize) {
        self.peak.fetch_max(self.bytes.fetch_add(bytes, Relaxed) + bytes, Relaxed);
    }

    fn refund(&self, bytes: usize) {
        self.bytes.fetch_sub(bytes, Relaxed);
    }
}

/// Does the lab's own work on a member's thread without charging the member.
pub fn uncharged<T>(work: impl FnOnce() -> T) -> T {
    let owner = OWNER.take();
    let result = work();
    OWNER.set(owner);
    result
}

#[derive(Debug)]
pub struct Heap;

/// The layout with room for the header, and where in it the block starts.
fn widened(size: usize, align: usize) -> Option<(Layout, usize)> {
    let offset = align.max(HEADER);
    let layout = Layout::from_size_align(size.checked_add(offset)?, align.max(align_of::<Owner>()));
    Some((layout.ok()?, offset))
}

impl Heap {
    /// `allocate` must give null, or memory that fits the layout that it is given.
    unsafe fn claim(layout: Layout, allocate: impl FnOnce(Layout) -> *mut u8) -> *mut u8 {
        let Some((wide, offset)) = widened(layout.size(), layout.align()) else {
            return std::ptr::null_mut();
        };
        let (start, owner) = (allocate(wide), OWNER.get());
        if start.is_null() {
            return start;
        }
        owner.inspect(|account| account.charge(wide.size()));
        // SAFETY: `wide` is aligned for an owner, and has `offset` bytes before the block, which hold one.
        unsafe {
            start.cast::<Owner>().write(owner);
            start.add(offset)
        }
    }

    /// `block` must have come from `claim` with this layout.
    unsafe fn locate(block: *mut u8, layout: Layout) -> (*mut u8, Layout, Owner) {
        // SAFETY: `claim` computed the same layout, and wrote the owner at its start.
        unsafe {
            let (wide, offset) = widened(layout.size(), layout.align()).unwrap_unchecked();
            let start = block.sub(offset);
            (start, wide, start.cast::<Owner>().read())
        }
    }
}

// SAFETY: every block is the tail of one from mimalloc, at an offset that is a multiple of its alignment, and goes
// back with the layout that it was taken with.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Self::claim(layout, |wide| MiMalloc.alloc(wide)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Self::claim(layout, |wide| MiMalloc.alloc_zeroed(wide)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (start, wide, owner) = unsafe { Self::locate(block, layout) };
        owner.inspect(|account| account.refund(wide.size()));
        unsafe { MiMalloc.dealloc(start, wide) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let (start, old, owner) = unsafe { Self::locate(block, layout) };
        let resize = |wide: Layout| {
            let moved = unsafe { MiMalloc.realloc(start, old, wide.size()) };
            owner.filter(|_| !moved.is_null()).inspect(|account| account.refund(old.size()));
            moved
        };
        unsafe { Self::claim(Layout::from_size_align_unchecked(size, layout.align()), resize) }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[global_allocator]
    static HEAP: Heap = Heap;

    const MB: usize = 1 << 20;

    #[test]
    fn the_peak_counts_what_this_thread_made_wherever_it_is_freed() {
        let account = Account::open();
        account.charge_this_thread();
        let not_mine = uncharged(|| black_box(vec![1_u8; 9 * MB]));
        for _ in 0..3 {
            let mut block = black_box(vec![1_u8; MB]);
            block.resize(3 * MB, 2);
            assert_eq!((block[MB - 1], block[MB]), (1, 2));
            std::thread::spawn(|| drop(block)).join().unwrap();
        }
        drop(not_mine);
        assert_eq!(account.peak_bytes() / MB, 3);
    }

    #[test]
    fn blocks_keep_their_alignment() {
        #[repr(align(256))]
        struct Wide(u8);
        let blocks: Vec<_> = (0..9).map(|n| Box::new(Wide(n))).collect();
        assert!(blocks.iter().all(|block| (&raw const block.0).addr() % 256 == 0));
    }
}
