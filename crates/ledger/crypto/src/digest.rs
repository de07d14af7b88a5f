//! Fixed-size byte strings that print as hexadecimal, and domain-separated hashing.

use std::io;

use arrayvec::ArrayVec;
use borsh::BorshSerialize;

use crate::hash_queue::HashQueue;

/// BLAKE3 hashes up to 16 aligned chunks of 1 KiB at once.
const HASH_BUFFER_BYTES: usize = 16 << 10;

/// Defines a newtype over `[u8; LENGTH]` whose text and JSON form is lowercase hexadecimal.
///
/// The calling crate must depend on `borsh`, `hex` and `serde`.
#[macro_export]
macro_rules! define_bytes {
    ($(#[$attribute:meta])* $name:ident[$length:expr]) => {
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        $(#[$attribute])*
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

        impl Default for $name {
            fn default() -> Self {
                Self([0; $length])
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}

define_bytes!(
    /// A BLAKE3 digest.
    Digest[32]
);

impl Digest {
    /// Hashes the Borsh encoding of `value` under `domain`.
    pub fn compute(domain: &str, value: &impl BorshSerialize) -> Self {
        let (mut buffer, mut hasher) = (ArrayVec::new(), None);
        let mut writer = HashWriter { buffer: &mut buffer, hasher: &mut hasher };
        (domain, value).serialize(&mut writer).expect("a collection has fewer than 2^32 items");
        Self(match &mut hasher {
            None => blake3::hash(&buffer).into(),
            Some(hasher) => hasher.update(&buffer).finalize().into(),
        })
    }

    /// [`Self::compute`] for each of `values`. Short values are several times faster together.
    pub fn compute_each(
        domain: &str,
        values: impl IntoIterator<Item: BorshSerialize>,
    ) -> Vec<Self> {
        let mut queue = HashQueue::default();
        values.into_iter().for_each(|value| queue.push_value(domain, &value));
        queue.into_digests()
    }

    /// The first 16 bytes.
    pub fn truncate(self) -> [u8; 16] {
        std::array::from_fn(|index| self.0[index])
    }
}

/// Hashes an encoding of any length through a buffer on the stack.
struct HashWriter<'a> {
    buffer: &'a mut ArrayVec<u8, HASH_BUFFER_BYTES>,
    /// `None` until the buffer first overflows.
    hasher: &'a mut Option<blake3::Hasher>,
}

impl io::Write for HashWriter<'_> {
    #[inline(never)]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.is_full() {
            self.flush()?;
        }
        self.buffer.write(bytes)
    }

    /// Inlined, so that a field of constant length needs no call.
    #[inline]
    fn write_all(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        if self.buffer.try_extend_from_slice(bytes).is_err() {
            while !bytes.is_empty() {
                bytes = &bytes[self.write(bytes)?..];
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.hasher.get_or_insert_default().update(self.buffer);
        self.buffer.clear();
        Ok(())
    }
}

/// Returns the Borsh encoding of `value`.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let mut output = Vec::with_capacity(1024);
    append_encoding(&mut output, value);
    output
}

/// Appends the Borsh encoding of `value` to `output`.
pub fn append_encoding(output: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(output).expect("encoding to memory fails only for collections over 2^32 items");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digest_equals_the_hash_of_the_encoding_around_the_buffer_length() {
        let lengths =
            (1..4).flat_map(|count| (0..40).map(move |offset| count * HASH_BUFFER_BYTES - offset));
        for length in lengths.chain([0]) {
            let value =
                ((0..length).map(|index| (index % 251) as u8).collect::<Vec<_>>(), u64::MAX);
            let expected = blake3::hash(&encode(&("test", &value)));
            assert_eq!(Digest::compute("test", &value), Digest(expected.into()), "{length}");
        }
    }
}
