//! An allocator that knows whose each block is, so that one member's memory can be measured in a process of many.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mimalloc::MiMalloc;

type Owner = Option<&'static Account>;

/// It comes before each block. It is charged too, and stands for what any allocator wastes.
#[derive(Clone, Copy)]
struct Header {
    owner: Owner,
    source: Source,
}

/// mimalloc keeps up to 4 MB for each size of block on each thread, and with huge pages all of that is resident. Members who
/// share nothing have over a thousand threads between them, so their larger blocks come from the system's allocator.
const LARGEST_SMALL_BLOCK: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Mimalloc,
    System,
}

impl Source {
    fn of(layout: Layout) -> Self {
        match layout.size() > LARGEST_SMALL_BLOCK && IS_ONE_OF_MANY.get() {
            true => Self::System,
            false => Self::Mimalloc,
        }
    }

    fn allocator(self) -> &'static dyn GlobalAlloc {
        match self {
            Self::Mimalloc => &MiMalloc,
            Self::System => &System,
        }
    }
}

thread_local! {
    static OWNER: Cell<Owner> = const { Cell::new(None) };
    static IS_ONE_OF_MANY: Cell<bool> = const { Cell::new(true) };
}

/// For one of the few threads that allocate a great deal, and so fill their huge pages.
pub fn use_huge_pages() {
    IS_ONE_OF_MANY.set(false);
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
    let offset = align.max(size_of::<Header>());
    let layout =
        Layout::from_size_align(size.checked_add(offset)?, align.max(align_of::<Header>()));
    Some((layout.ok()?, offset))
}

impl Heap {
    /// `allocate` must give null, or memory from the source that it is given that fits the layout.
    #[inline(always)]
    unsafe fn claim(layout: Layout, allocate: impl FnOnce(Source, Layout) -> *mut u8) -> *mut u8 {
        let Some((wide, offset)) = widened(layout.size(), layout.align()) else {
            return std::ptr::null_mut();
        };
        let (source, owner) = (Source::of(wide), OWNER.get());
        let start = allocate(source, wide);
        if start.is_null() {
            return start;
        }
        owner.inspect(|account| account.charge(wide.size()));
        // SAFETY: `wide` is aligned for a header, and has `offset` bytes before the block, which hold one.
        unsafe {
            start.cast::<Header>().write(Header { owner, source });
            start.add(offset)
        }
    }

    /// `block` must have come from `claim` with this layout.
    unsafe fn locate(block: *mut u8, layout: Layout) -> (*mut u8, Layout, Header) {
        // SAFETY: `claim` computed the same layout, and wrote the header at its start.
        unsafe {
            let (wide, offset) = widened(layout.size(), layout.align()).unwrap_unchecked();
            let start = block.sub(offset);
            (start, wide, start.cast::<Header>().read())
        }
    }
}

// SAFETY: every block is the tail of one from another allocator, at an offset that is a multiple of its alignment, and goes
// back to that allocator with the layout that it was taken with.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Self::claim(layout, |source, wide| source.allocator().alloc(wide)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Self::claim(layout, |source, wide| source.allocator().alloc_zeroed(wide)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (start, wide, Header { owner, source }) = unsafe { Self::locate(block, layout) };
        owner.inspect(|account| account.refund(wide.size()));
        unsafe { source.allocator().dealloc(start, wide) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let (start, old, before) = unsafe { Self::locate(block, layout) };
        let resize = |source: Source, wide: Layout| unsafe {
            let moved = if source == before.source {
                source.allocator().realloc(start, old, wide.size())
            } else {
                let moved = source.allocator().alloc(wide);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(start, old.size().min(wide.size()));
                    before.source.allocator().dealloc(start, old);
                }
                moved
            };
            before.owner.filter(|_| !moved.is_null()).inspect(|it| it.refund(old.size()));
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
    fn a_block_keeps_its_contents_from_one_allocator_to_the_other() {
        let counted = |count| (0..count).map(|n: usize| n as u8);
        let mut block = Vec::from_iter(counted(100));
        block.extend(counted(MB).skip(100));
        let grow = move || {
            use_huge_pages();
            block.extend(counted(3 * MB).skip(MB));
            block
        };
        let mut block = std::thread::spawn(grow).join().unwrap();
        for count in [2 * MB, 50] {
            block.truncate(count);
            block.shrink_to_fit();
            assert!(block.iter().copied().eq(counted(count)));
        }
    }

    #[test]
    fn blocks_keep_their_alignment() {
        #[repr(align(256))]
        struct Wide(u8);
        let blocks: Vec<_> = (0..9).map(|n| Box::new(Wide(n))).collect();
        assert!(blocks.iter().all(|block| (&raw const block.0).addr() % 256 == 0));
    }
}
