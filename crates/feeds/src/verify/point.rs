//! Eight points of secp256k1 at once, in projective coordinates.
//!
//! The formulas are the complete ones of Renes, Costello and Batina. They hold for equal points, opposite points and infinity
//! too, so a signer has no special case to steer a check into.

use crypto_bigint::U256;

use super::field::Tight;

/// Three times the 7 in y² = x³ + 7.
const B3: i64 = 21;

/// Stands for (x / z, y / z), or for infinity where z is zero.
#[derive(Clone, Copy)]
pub struct Points {
    pub x: Tight,
    pub y: Tight,
    pub z: Tight,
}

impl Points {
    /// The same in every lane.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn splat(x: U256, y: U256) -> Self {
        Self { x: Tight::splat(x), y: Tight::splat(y), z: Tight::splat(U256::ONE) }
    }

    /// `other` in the lanes whose bit is set.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn blend(&self, lanes: u8, other: &Self) -> Self {
        let Self { x, y, z } = self;
        Self { x: x.blend(lanes, other.x), y: y.blend(lanes, other.y), z: z.blend(lanes, other.z) }
    }

    /// Negates the lanes whose bit is set.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn negate(&self, lanes: u8) -> Self {
        Self { y: self.y.blend(lanes, self.y.loose().times(-1).tight()), ..*self }
    }

    /// Leaves the sum of all eight in every lane.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn total(mut self) -> Self {
        for bit in [1, 2, 4] {
            let Self { x, y, z } = self;
            let (x, y, z) = (x.swap_lanes(bit), y.swap_lanes(bit), z.swap_lanes(bit));
            self = self.add(&Self { x, y, z });
        }
        self
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let sum = |a: Tight, b: Tight| a.loose().add(b.loose()).tight();
        let (xx, yy, zz) = (self.x.mul(other.x), self.y.mul(other.y), self.z.mul(other.z));
        // Each of these is a sum like x₁y₂ + x₂y₁.
        let xy = sum(self.x, self.y).mul(sum(other.x, other.y)).sub(xx.add(yy)).tight();
        let yz = sum(self.y, self.z).mul(sum(other.y, other.z)).sub(yy.add(zz));
        let xz = sum(self.x, self.z).mul(sum(other.x, other.z)).sub(xx.add(zz));
        let (minus, plus) = (yy.sub(zz.times(B3)).tight(), yy.add(zz.times(B3)).tight());
        let (xx3, xz_b3) = (xx.times(3).tight(), xz.times(B3).tight());
        Self {
            x: Tight::sum_of_products((xy, minus), (yz.times(-1).tight(), xz_b3)).tight(),
            y: Tight::sum_of_products((plus, minus), (xx3, xz_b3)).tight(),
            z: Tight::sum_of_products((yz.tight(), plus), (xx3, xy)).tight(),
        }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn double(&self) -> Self {
        let Self { x, y, z } = *self;
        let (yy, zz_b3) = (y.mul(y), z.mul(z).times(B3));
        let (xy2, yz) = (x.mul(y).times(2).tight(), y.mul(z).tight());
        let (minus, plus) = (yy.sub(zz_b3.times(3)).tight(), yy.add(zz_b3).tight());
        let yy8 = yy.times(8).tight();
        Self {
            x: xy2.mul(minus).tight(),
            y: Tight::sum_of_products((plus, minus), (yy8, zz_b3.tight())).tight(),
            z: yy8.mul(yz).tight(),
        }
    }
}
