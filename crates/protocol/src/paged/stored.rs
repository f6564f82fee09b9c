//! How values are written into pages.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};

use super::{Input, Output};
use crate::codec::DecodeError;
use crate::control::{ControlEvent, Field, Permissions, Rank, Unverified, Value};
use crate::crypto::Secret;
use crate::ids::{ChannelId, CommunityId, EventId, InviteId, PublicKey, Scope};

/// Like [`Codec`](crate::codec::Codec), for values of which parts may be in other pages.
pub(crate) trait Stored: Sized {
    fn store(&self, out: &mut Output<'_>);

    fn load(input: &mut Input<'_>) -> Result<Self, DecodeError>;
}

/// Stores a struct as its fields. Those that are `fresh` begin anew at each opening.
macro_rules! stored {
    ($name:ident { $($field:tt),* $(,)? } $(fresh { $($fresh:ident),* })?) => {
        impl $crate::paged::Stored for $name {
            fn store(&self, out: &mut $crate::paged::Output<'_>) {
                $($crate::paged::Stored::store(&self.$field, out);)*
            }

            fn load(input: &mut $crate::paged::Input<'_>) -> Result<Self, $crate::codec::DecodeError> {
                Ok(Self { $($field: input.load()?,)* $($($fresh: Default::default(),)*)? })
            }
        }
    };
}
pub(crate) use stored;

macro_rules! stored_by_codec {
    ($($name:ty),*) => {$(
        impl $crate::paged::Stored for $name {
            fn store(&self, out: &mut $crate::paged::Output<'_>) {
                $crate::codec::Codec::encode(self, &mut out.bytes);
            }

            fn load(input: &mut $crate::paged::Input<'_>) -> Result<Self, $crate::codec::DecodeError> {
                input.bytes.read()
            }
        }
    )*};
}
pub(crate) use stored_by_codec;

stored_by_codec!(bool, u32, u64, [u8; 16], [u8; 32], Rank, Permissions, Field, Value, Unverified);
stored_by_codec!(ChannelId, CommunityId, EventId, InviteId, PublicKey, Scope, Secret);

/// Each line gives a type, how `it` is written to `out`, and how it is read from `input`.
macro_rules! stored_as {
    ($it:ident, $out:ident, $input:ident; $([$($generics:tt)*] $name:ty: $store:expr, $load:expr;)*) => {$(
        impl<$($generics)*> Stored for $name {
            fn store(&self, $out: &mut Output<'_>) {
                let $it = self;
                $store;
            }

            fn load($input: &mut Input<'_>) -> Result<Self, DecodeError> {
                Ok($load)
            }
        }
    )*};
}

fn store_all<'a, T: Stored + 'a>(all: impl ExactSizeIterator<Item = &'a T>, out: &mut Output<'_>) {
    all.len().store(out);
    all.for_each(|each| each.store(out));
}

fn load_all<T: Stored>(input: &mut Input<'_>) -> Result<Vec<T>, DecodeError> {
    let length = input.bytes.length()?;
    let mut all = Vec::with_capacity(length);
    for _ in 0..length {
        all.push(input.load()?);
    }
    Ok(all)
}

stored_as! { it, out, input;
    [] usize: (*it as u64).store(out), input.load::<u64>()? as usize;
    [] u128: it.to_le_bytes().store(out), u128::from_le_bytes(input.load()?);
    [] ControlEvent: Unverified::store(it, out), input.load::<Unverified>()?.checked_before();
    [T: Stored] Arc<T>: T::store(it, out), Arc::new(input.load()?);
    [T: Stored] Reverse<T>: it.0.store(out), Reverse(input.load()?);
    [T: Stored] Vec<T>: store_all(it.iter(), out), load_all(input)?;
    [T: Stored] Arc<[T]>: store_all(it.iter(), out), load_all(input)?.into();
    [T: Stored] Option<T>: store_all(it.iter(), out), input.load::<bool>()?.then(|| input.load()).transpose()?;
    [T: Stored + Ord + Clone] OrdSet<T>: store_all(it.iter(), out), load_all::<T>(input)?.into_iter().collect();
    [K: Stored + Ord + Clone, V: Stored + Clone] OrdMap<K, V>:
        Vec::from_iter(it.clone()).store(out), load_all::<(K, V)>(input)?.into_iter().collect();
    [T: Stored + Ord] BTreeSet<T>: store_all(it.iter(), out), load_all(input)?.into_iter().collect();
    [K: Stored + Ord + Clone, V: Stored + Clone] BTreeMap<K, V>:
        Vec::from_iter(it.clone()).store(out), load_all(input)?.into_iter().collect();
    [A: Stored, B: Stored] (A, B): (it.0.store(out), it.1.store(out)), (input.load()?, input.load()?);
    [A: Stored, B: Stored, C: Stored] (A, B, C):
        (it.0.store(out), it.1.store(out), it.2.store(out)), (input.load()?, input.load()?, input.load()?);
}

impl Stored for () {
    fn store(&self, _: &mut Output<'_>) {}

    fn load(_: &mut Input<'_>) -> Result<Self, DecodeError> {
        Ok(())
    }
}

impl<T: Stored, E: Stored> Stored for Result<T, E> {
    fn store(&self, out: &mut Output<'_>) {
        self.is_ok().store(out);
        match self {
            Ok(value) => value.store(out),
            Err(error) => error.store(out),
        }
    }

    fn load(input: &mut Input<'_>) -> Result<Self, DecodeError> {
        Ok(if input.load()? { Ok(input.load()?) } else { Err(input.load()?) })
    }
}
