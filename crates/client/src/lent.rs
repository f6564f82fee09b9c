//! State that one folder owns and every part may read.

use std::marker::PhantomData;
use std::ops::Deref;

/// A `T` that anyone can read. Changing it takes an `Owner`, which only one folder can name.
#[derive(Debug)]
pub struct Lent<T, Owner>(T, PhantomData<Owner>);

impl<T, Owner> Lent<T, Owner> {
    pub fn new(value: T, _: Owner) -> Self {
        Self(value, PhantomData)
    }

    pub fn edit(&mut self, _: Owner) -> &mut T {
        &mut self.0
    }
}

impl<T: Default, Owner> Default for Lent<T, Owner> {
    fn default() -> Self {
        Self(T::default(), PhantomData)
    }
}

impl<T, Owner> Deref for Lent<T, Owner> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<'a, T, Owner> IntoIterator for &'a Lent<Vec<T>, Owner> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}
