//! The curve points of recent signers. A key gives only its x, and finding y is an eighth of checking a signature.

use std::cell::RefCell;

use secp256k1::XOnlyPublicKey;

use crate::Key;

/// A thread that checks signatures has so many, in 200 KB. Each key has one place, and takes it from whichever was there.
const SLOTS: usize = 2_048;

thread_local! {
    static POINTS: RefCell<Vec<Option<(Key, XOnlyPublicKey)>>> = RefCell::new(vec![None; SLOTS]);
}

impl Key {
    pub fn point(self) -> Result<XOnlyPublicKey, secp256k1::Error> {
        let slot = usize::from(u16::from_be_bytes([self.0[30], self.0[31]])) % SLOTS;
        POINTS.with_borrow_mut(|points| match points[slot] {
            Some((key, point)) if key == self => Ok(point),
            _ => Ok(points[slot].insert((self, XOnlyPublicKey::from_slice(&self.0)?)).1),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_share_a_place_each_get_their_own_point_or_none() {
        let keys =
            (0..40).map(|first| Key(std::array::from_fn(|at| if at == 0 { first } else { 7 })));
        let keys = Vec::from_iter(keys.flat_map(|key| [key, key]));
        assert!(keys.iter().any(|key| key.point().is_ok()));
        assert!(keys.iter().any(|key| key.point().is_err()));
        for key in keys {
            assert_eq!(key.point(), XOnlyPublicKey::from_slice(&key.0));
        }
    }
}
