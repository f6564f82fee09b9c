use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::SharedSeed;

pub type HashMap<K, V> = std::collections::HashMap<K, V, fast::RandomState>;
pub type HashSet<T> = std::collections::HashSet<T, fast::RandomState>;

static SECRET: LazyLock<SharedSeed> =
    LazyLock::new(|| SharedSeed::from_u64(getrandom::u64().expect("a browser has random numbers")));

/// It need not be secret. But copying between two tables that share an order takes quadratic time.
fn table_seed() -> u64 {
    foldhash::fast::RandomState::default().hash_one(0)
}

macro_rules! seeded {
    ($kind:ident) => {
        pub mod $kind {
            pub use foldhash::$kind::{FixedState, FoldHasher};

            #[derive(Debug, Clone)]
            pub struct RandomState(pub(super) u64);

            impl Default for RandomState {
                fn default() -> Self {
                    Self(super::table_seed())
                }
            }

            impl super::BuildHasher for RandomState {
                type Hasher = FoldHasher<'static>;

                #[inline]
                fn build_hasher(&self) -> Self::Hasher {
                    FoldHasher::with_seed(self.0, &super::SECRET)
                }
            }
        }
    };
}

seeded!(fast);
seeded!(quality);

#[cfg(test)]
mod tests {
    use foldhash::fast::SeedableRandomState;
    use wasm_bindgen_test::wasm_bindgen_test as test;

    use super::*;

    #[test]
    fn a_table_hashes_as_nobody_could_work_out_from_the_module() {
        let [table, other] = [(); 2].map(|()| crate::HashSet::<u64>::default());
        let guess = SeedableRandomState::with_seed(table.hasher().0, SharedSeed::global_random());
        let hash = table.hasher().hash_one(7);
        assert_eq!(hash, table.clone().hasher().hash_one(7));
        assert_ne!(hash, guess.hash_one(7));
        assert_ne!(hash, other.hasher().hash_one(7));
    }
}
