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

/// Blocks up to this size are kept for the thread that frees them, in steps of [`STEP`] bytes.
const LARGEST_KEPT_BLOCK: usize = 1024;
const STEP: usize = 16;
const KEPT_OF_A_SIZE: usize = 32;

/// The blocks of one size that this thread has freed last, each of which begins with the address of the next.
///
/// mimalloc hands out a freed block only after all others on its page. With hundreds of members on a thread, those have left
/// the processor's caches, as a real member's would not have.
struct Kept {
    first: Cell<*mut u8>,
    count: Cell<usize>,
}

impl Kept {
    /// Nothing unless `layout` is from [`widened`], and this is one of the few threads that allocate a great deal.
    #[inline(always)]
    fn with<T>(layout: Layout, work: impl FnOnce(&Self) -> Option<T>) -> Option<T> {
        let is_kept = layout.size() <= LARGEST_KEPT_BLOCK && layout.align() == STEP;
        (is_kept && !IS_ONE_OF_MANY.get())
            .then(|| KEPT.with(|it| work(&it[layout.size() / STEP])))?
    }

    fn take(&self) -> Option<*mut u8> {
        self.count.set(self.count.get().checked_sub(1)?);
        // SAFETY: there is a first block, and `put` wrote an address at its start.
        Some(self.first.replace(unsafe { self.first.get().cast::<*mut u8>().read() }))
    }

    /// `block` must be mimalloc's, of this size, and in use by nobody.
    unsafe fn put(&self, block: *mut u8) -> Option<()> {
        (self.count.get() < KEPT_OF_A_SIZE).then(|| {
            self.count.set(self.count.get() + 1);
            // SAFETY: it has room for a header, and is aligned for one.
            unsafe { block.cast::<*mut u8>().write(self.first.replace(block)) }
        })
    }
}

thread_local! {
    static KEPT: [Kept; LARGEST_KEPT_BLOCK / STEP + 1] =
        const { [const { Kept { first: Cell::new(std::ptr::null_mut()), count: Cell::new(0) } }; _] };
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
    let layout = Layout::from_size_align(size.checked_add(offset)?, align.max(STEP));
    Some((layout.ok()?.pad_to_align(), offset))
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
        let allocate = |source: Source, wide| {
            Kept::with(wide, Kept::take)
                .unwrap_or_else(|| unsafe { source.allocator().alloc(wide) })
        };
        unsafe { Self::claim(layout, allocate) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Self::claim(layout, |source, wide| source.allocator().alloc_zeroed(wide)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (start, wide, Header { owner, source }) = unsafe { Self::locate(block, layout) };
        owner.inspect(|account| account.refund(wide.size()));
        // A block so small is mimalloc's, whichever thread it came from.
        if Kept::with(wide, |kept| unsafe { kept.put(start) }).is_none() {
            unsafe { source.allocator().dealloc(start, wide) }
        }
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
