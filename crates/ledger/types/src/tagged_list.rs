//! The optional fields that rules version 2 and later ones append to a signed or hashed type.
//!
//! A marker that no earlier value sets announces the list, so a value without fields keeps its encoding.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// A Borsh enum with one variant per field. Its decoder refuses an unknown tag.
pub trait TaggedField: BorshSerialize + BorshDeserialize {
    /// The first byte of the encoding.
    fn get_tag(&self) -> u8;

    /// The first rules version that accepts the field.
    fn get_rules_version(&self) -> u16;
}

/// At most one field per tag, in increasing order of the tag, so that each list has one encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TaggedList<T>(Vec<T>);

impl<T> Default for TaggedList<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: TaggedField> TaggedList<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }

    /// Replaces the field with the same tag, if there is one.
    pub fn insert(&mut self, field: T) {
        match self.0.binary_search_by_key(&field.get_tag(), T::get_tag) {
            Ok(index) => self.0[index] = field,
            Err(index) => self.0.insert(index, field),
        }
    }

    /// The first rules version that accepts all fields.
    pub fn get_rules_version(&self) -> u16 {
        self.iter().map(T::get_rules_version).max().unwrap_or(1)
    }

    /// `has_marker` is whether the enclosing value announces a list.
    pub(crate) fn read_if_marked(reader: &mut impl io::Read, has_marker: bool) -> io::Result<Self> {
        let mut fields: Vec<T> = Vec::new();
        if !has_marker {
            return Ok(Self(fields));
        }
        let create_error = |message| io::Error::new(io::ErrorKind::InvalidData, message);
        let field_count = u8::deserialize_reader(reader)?;
        if field_count == 0 {
            return Err(create_error("the list of tagged fields is empty"));
        }
        for _ in 0..field_count {
            let field = T::deserialize_reader(reader)?;
            if fields.last().is_some_and(|previous| previous.get_tag() >= field.get_tag()) {
                return Err(create_error("the tags of the fields are not in increasing order"));
            }
            fields.push(field);
        }
        Ok(Self(fields))
    }
}

impl<T: TaggedField> FromIterator<T> for TaggedList<T> {
    fn from_iter<I: IntoIterator<Item = T>>(fields: I) -> Self {
        let mut list = Self::default();
        fields.into_iter().for_each(|field| list.insert(field));
        list
    }
}

/// An empty list has no bytes, and the enclosing value then has no marker.
impl<T: BorshSerialize> BorshSerialize for TaggedList<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.0.is_empty() {
            u8::try_from(self.0.len()).map_err(io::Error::other)?.serialize(writer)?;
        }
        self.0.iter().try_for_each(|field| field.serialize(writer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
    enum Field {
        First(u8),
        Second(u8),
    }

    impl TaggedField for Field {
        fn get_tag(&self) -> u8 {
            encode(self)[0]
        }

        fn get_rules_version(&self) -> u16 {
            2 + u16::from(self.get_tag())
        }
    }

    #[test]
    fn list_has_exactly_one_encoding() {
        let decode = |mut bytes: &[u8]| TaggedList::<Field>::read_if_marked(&mut bytes, true).ok();
        let list = TaggedList::from_iter([Field::Second(1), Field::First(7), Field::Second(9)]);
        assert_eq!((encode(&list), list.get_rules_version()), (vec![2, 0, 7, 1, 9], 3));
        assert_eq!(decode(&encode(&list)), Some(list));
        assert!(encode(&TaggedList::<Field>::default()).is_empty());
        assert_eq!(decode(&[0]), None, "empty");
        assert_eq!(decode(&[1, 2, 7]), None, "unknown tag");
        assert_eq!(decode(&[2, 1, 9, 0, 7]), None, "unsorted");
        assert_eq!(decode(&[2, 0, 7, 0, 7]), None, "repeated");
        assert_eq!(decode(&[2, 0, 7]), None, "truncated");
    }
}
