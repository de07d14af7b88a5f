//! Views a row of cells as a struct of named columns.

/// Implements row views for `$name<T>`: `WIDTH`, `from_row`, `from_row_mut`, `from_rows`,
/// `from_rows_mut` and `as_cells`. Each panics if the slice length does not match.
///
/// `$name` must be `#[repr(C)]` and contain only `T`, arrays of `T` and other such structs.
#[macro_export]
macro_rules! impl_columns {
    ($name:ident) => {
        #[allow(dead_code)]
        impl $name<u8> {
            /// The number of columns.
            pub const WIDTH: usize = size_of::<Self>();
        }

        #[allow(dead_code, unsafe_code)]
        impl<T> $name<T> {
            #[inline]
            pub fn from_row(row: &[T]) -> &Self {
                assert_eq!(row.len(), $name::WIDTH, "row length differs from the column count");
                &Self::from_rows(row)[0]
            }

            #[inline]
            pub fn from_row_mut(row: &mut [T]) -> &mut Self {
                assert_eq!(row.len(), $name::WIDTH, "row length differs from the column count");
                &mut Self::from_rows_mut(row)[0]
            }

            #[inline]
            pub fn from_rows(cells: &[T]) -> &[Self] {
                let row_count = Self::count_rows(cells);
                // SAFETY: `count_rows` checked that `Self` has the layout of `[T; WIDTH]`.
                unsafe { ::std::slice::from_raw_parts(cells.as_ptr().cast(), row_count) }
            }

            #[inline]
            pub fn from_rows_mut(cells: &mut [T]) -> &mut [Self] {
                let row_count = Self::count_rows(cells);
                // SAFETY: `count_rows` checked that `Self` has the layout of `[T; WIDTH]`.
                unsafe { ::std::slice::from_raw_parts_mut(cells.as_mut_ptr().cast(), row_count) }
            }

            #[inline]
            pub fn as_cells(&self) -> &[T] {
                Self::count_rows(&[]);
                // SAFETY: `count_rows` checked that `Self` has the layout of `[T; WIDTH]`.
                unsafe { ::std::slice::from_raw_parts((&raw const *self).cast(), $name::WIDTH) }
            }

            #[inline]
            fn count_rows(cells: &[T]) -> usize {
                const {
                    assert!(size_of::<Self>() == $name::WIDTH * size_of::<T>());
                    assert!(align_of::<Self>() == align_of::<T>());
                }
                assert_eq!(cells.len() % $name::WIDTH, 0, "cell count is not a whole row count");
                cells.len() / $name::WIDTH
            }
        }
    };
}
