//! The canonical binary encoding: every value has exactly one spelling, so equal things hash equally.

/// Why bytes are not a value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the input ends early")]
    Truncated,
    #[error("bytes follow the end of the value")]
    Trailing,
    #[error("{0} is not in its canonical form")]
    NotCanonical(&'static str),
    #[error("{0} is over its limit")]
    TooLarge(&'static str),
    #[error("{what} {tag} is unknown to this version")]
    Unknown { what: &'static str, tag: u8 },
    #[error("{0} is invalid")]
    Invalid(&'static str),
}

/// A value with a canonical encoding.
pub trait Codec: Sized {
    fn encode(&self, out: &mut Vec<u8>);

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError>;

    fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode(&mut out);
        out
    }

    /// Decodes a value that must use all of `bytes`.
    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut input = Reader::new(bytes);
        let value = Self::decode(&mut input)?;
        input.finish()?;
        Ok(value)
    }
}

/// The part of an input that has not been decoded yet.
#[derive(Debug, Clone)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    pub fn take(&mut self, count: usize) -> Result<&'a [u8], DecodeError> {
        let (head, rest) = self.0.split_at_checked(count).ok_or(DecodeError::Truncated)?;
        self.0 = rest;
        Ok(head)
    }

    pub fn read<T: Codec>(&mut self) -> Result<T, DecodeError> {
        T::decode(self)
    }

    /// Reads a length. Every item takes at least a byte, so a length cannot make us allocate more than the input.
    pub fn length(&mut self) -> Result<usize, DecodeError> {
        let length = usize::try_from(self.read::<u64>()?).ok();
        length.filter(|&length| length <= self.0.len()).ok_or(DecodeError::Truncated)
    }

    pub fn finish(self) -> Result<(), DecodeError> {
        if self.0.is_empty() { Ok(()) } else { Err(DecodeError::Trailing) }
    }
}

impl Codec for u8 {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(*self);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(input.take(1)?[0])
    }
}

/// LEB128, in the fewest bytes.
impl Codec for u64 {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut rest = *self;
        while rest >= 0x80 {
            out.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        out.push(rest as u8);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = input.read::<u8>()?;
            if shift == 63 && byte > 1 {
                break;
            }
            value |= u64::from(byte & 0x7f) << shift;
            match byte {
                0 if shift > 0 => return Err(DecodeError::NotCanonical("a number")),
                ..0x80 => return Ok(value),
                _ => {}
            }
        }
        Err(DecodeError::TooLarge("a number"))
    }
}

impl Codec for u32 {
    fn encode(&self, out: &mut Vec<u8>) {
        u64::from(*self).encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read::<u64>()?.try_into().map_err(|_| DecodeError::TooLarge("a number"))
    }
}

impl Codec for bool {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(u8::from(*self));
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match input.read::<u8>()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(DecodeError::NotCanonical("a flag")),
        }
    }
}

impl<const N: usize> Codec for [u8; N] {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.take(N)?.try_into().map_err(|_| DecodeError::Truncated)
    }
}

impl<T: Codec> Codec for Option<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.is_some().encode(out);
        if let Some(value) = self {
            value.encode(out);
        }
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read::<bool>()?.then(|| input.read()).transpose()
    }
}

impl<T: Codec> Codec for Vec<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.len() as u64).encode(out);
        self.iter().for_each(|item| item.encode(out));
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let length = input.length()?;
        let mut items = (0..length).map(|_| input.read()).collect::<Result<Self, _>>()?;
        items.shrink_to_fit();
        Ok(items)
    }
}

impl<T: Codec> Codec for Box<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        (**self).encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read().map(Box::new)
    }
}

impl<T: Codec> Codec for std::sync::Arc<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        (**self).encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read().map(Self::new)
    }
}

impl<A: Codec, B: Codec> Codec for (A, B) {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
        self.1.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok((input.read()?, input.read()?))
    }
}

/// The same encoding as `Vec<u8>`, copied in one piece.
impl Codec for Box<[u8]> {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.len() as u64).encode(out);
        out.extend_from_slice(self);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let length = input.length()?;
        Ok(input.take(length)?.into())
    }
}

impl Codec for String {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.len() as u64).encode(out);
        out.extend_from_slice(self.as_bytes());
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        String::from_utf8(input.read::<Box<[u8]>>()?.into())
            .map_err(|_| DecodeError::Invalid("UTF-8 text"))
    }
}

/// A variant that a later version has defined. Its length lets this one read past it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Unknown {
    tag: u8,
    bytes: Box<[u8]>,
}

impl Unknown {
    const FIRST_TAG: u8 = 128;

    /// Nothing unless `tag` is one of those kept for later versions.
    pub fn new(tag: u8, bytes: Box<[u8]>) -> Option<Self> {
        Self::has_tag(tag).then_some(Self { tag, bytes })
    }

    pub fn has_tag(tag: u8) -> bool {
        tag >= Self::FIRST_TAG
    }

    /// `value` under `tag`, where earlier versions read past it.
    pub(crate) fn wrapping(tag: u8, value: Vec<u8>) -> Self {
        Self { tag, bytes: value.into() }
    }

    /// What it wraps, if it has this tag and that is well formed.
    pub(crate) fn unwrapped<T: Codec>(&self, tag: u8) -> Option<T> {
        T::from_bytes((self.tag == tag).then_some(&self.bytes)?).ok()
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.tag);
        self.bytes.encode(out);
    }

    /// Reads what follows `tag`.
    pub fn decode(tag: u8, input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Self::new(tag, input.read()?).ok_or(DecodeError::Invalid("the tag of a later variant"))
    }
}

/// Encodes a struct as its fields in the order given.
#[macro_export]
macro_rules! codec_struct {
    ($name:ident { $($field:ident),* $(,)? }) => {
        impl $crate::codec::Codec for $name {
            fn encode(&self, out: &mut Vec<u8>) {
                $($crate::codec::Codec::encode(&self.$field, out);)*
            }

            fn decode(input: &mut $crate::codec::Reader<'_>) -> Result<Self, $crate::codec::DecodeError> {
                Ok(Self { $($field: input.read()?),* })
            }
        }
    };
}

/// Encodes an enum as a tag byte and then the variant's fields in the order given. `else Variant` names one that holds an [`Unknown`].
/// `impl Trait, for` gives the two methods to another trait than [`Codec`].
#[macro_export]
macro_rules! codec_enum {
    ($name:ident { $($variants:tt)* } $(else $unknown:ident)?) => {
        $crate::codec_enum!(impl $crate::codec::Codec, for $name { $($variants)* } $(else $unknown)?);
    };
    (impl $codec:path, for $name:ident { $($tag:literal => $variant:ident $(($($item:ident),*))? $({ $($field:ident),* })?),* $(,)? } $(else $unknown:ident)?) => {
        impl $codec for $name {
            fn encode(&self, out: &mut Vec<u8>) {
                match self {
                    $(Self::$variant $(($($item),*))? $({ $($field),* })? => {
                        out.push($tag);
                        $($($crate::codec::Codec::encode($item, out);)*)?
                        $($($crate::codec::Codec::encode($field, out);)*)?
                    })*
                    $(Self::$unknown(unknown) => unknown.encode(out),)?
                }
            }

            fn decode(input: &mut $crate::codec::Reader<'_>) -> Result<Self, $crate::codec::DecodeError> {
                match input.read::<u8>()? {
                    $($tag => {
                        $($(let $item = input.read()?;)*)?
                        $($(let $field = input.read()?;)*)?
                        Ok(Self::$variant $(($($item),*))? $({ $($field),* })?)
                    })*
                    $(tag if $crate::codec::Unknown::has_tag(tag) => {
                        $crate::codec::Unknown::decode(tag, input).map(Self::$unknown)
                    })?
                    tag => Err($crate::codec::DecodeError::Unknown { what: stringify!($name), tag }),
                }
            }
        }
    };
}
