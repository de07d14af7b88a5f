//! The rule of `docs/integrate/files.md`, and the cells that cross two ways to pay one invoice.

use itertools::iproduct;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Entry {
    Submit {
        has_id: bool,
    },
    GatewayFile {
        has_id: bool,
    },
    KeyedTransfer,
    KeylessTransfer,
    /// `/v1/transfers`, which makes no check.
    Program,
    /// By the payee, under a grant.
    Debit,
}

/// How the second payment differs from the first, and its flags.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Variant {
    SameReference,
    OtherReference,
    Repeat,
    /// Under the first payment's name or key.
    RepeatWithName,
    /// With the same reference.
    SkipPaid,
}

#[derive(Clone, Copy, Debug)]
pub struct Cell {
    /// An index into [`FIRST_ENTRIES`].
    pub first_index: usize,
    pub second: Entry,
    pub variant: Variant,
    pub payee: usize,
}

/// What the ledger has of a first payment.
#[derive(Clone, Copy, PartialEq)]
pub enum Record {
    Current,
    /// A release before 0.5.0 recorded it, so its id is not strict.
    Old,
    Absent,
}

pub const FIRST_ENTRIES: [Entry; 8] = [
    Entry::Submit { has_id: true },
    Entry::Submit { has_id: false },
    Entry::GatewayFile { has_id: false },
    Entry::GatewayFile { has_id: true },
    Entry::KeyedTransfer,
    Entry::KeylessTransfer,
    Entry::Program,
    Entry::Debit,
];
/// Other tests' helpers pay between the accounts below this one.
pub const FIRST_PAYEE: usize = 8;

/// Each cell has a payee of its own, so none affects another.
pub fn list_cells() -> Vec<Cell> {
    use Variant::*;
    let variants = [SameReference, OtherReference, Repeat, RepeatWithName, SkipPaid];
    let cells = iproduct!(0..FIRST_ENTRIES.len(), FIRST_ENTRIES, variants);
    let cells = cells.filter(|&(first_index, second, variant)| {
        let first = FIRST_ENTRIES[first_index];
        match (second, variant) {
            (Entry::Program | Entry::Debit, _) => false,
            (Entry::KeylessTransfer, Repeat | RepeatWithName) => false,
            (_, SkipPaid) => matches!(second, Entry::Submit { .. }),
            (_, RepeatWithName) => {
                !second.has_id() && !matches!(first, Entry::KeylessTransfer | Entry::Debit)
            }
            _ => true,
        }
    });
    let create_cell =
        |((first_index, second, variant), payee)| Cell { first_index, second, variant, payee };
    cells.zip(FIRST_PAYEE..).map(create_cell).collect()
}

impl Entry {
    pub fn has_id(self) -> bool {
        matches!(self, Self::Submit { has_id: true } | Self::GatewayFile { has_id: true })
    }

    fn is_row(self) -> bool {
        matches!(self, Self::Submit { .. } | Self::GatewayFile { .. })
    }

    fn has_key(self) -> bool {
        matches!(self, Self::KeyedTransfer | Self::Program)
    }
}

impl Cell {
    /// The exit codes and HTTP statuses of a refused cell. `--skip-paid` counts its row as paid, or holds it.
    pub fn list_refusal_statuses(&self, record: Record) -> &'static [i32] {
        match (self.variant, FIRST_ENTRIES[self.first_index].has_id() && self.second.has_id()) {
            (Variant::SkipPaid, true) if record == Record::Old => &[0, 1],
            (Variant::SkipPaid, true) => &[0],
            (Variant::SkipPaid, false) => &[1],
            _ => &[2, 409, 422],
        }
    }

    pub fn is_refused(&self, record: Record) -> bool {
        let (first, second) = (FIRST_ENTRIES[self.first_index], self.second);
        let has_strict_id = first.has_id() && record == Record::Current;
        let matches_id = first.has_id() && second.has_id();
        let matches_reference = self.variant != Variant::OtherReference
            && !(has_strict_id && second.has_id() || first.has_key() && second.has_key());
        let matches_amount = (first.is_row() || second.is_row())
            && !((has_strict_id || first.has_key()) && (second.has_id() || second.has_key()));
        record != Record::Absent
            && match self.variant {
                Variant::RepeatWithName => true,
                Variant::Repeat => matches_id,
                _ => matches_id || matches_reference || matches_amount,
            }
    }
}
