//! Checks a file that is paid as one keyed call, as by a gateway.

use silverbrook_submitter::CallGuard;
use silverbrook_types::{Height, Transfer};

use crate::error::Result;
use crate::guard::create_file_guard;
use crate::programs::ProgramPayments;
use crate::{Index, Ledger, LedgerTime, PaymentFile, Turn};

pub struct FileCheck {
    /// The line number of each row that matches a payment, in file order, with that one's height.
    pub matches: Vec<(usize, Height)>,
    /// The end of the pruned history with which the rows could not be compared.
    pub gap: Option<LedgerTime>,
    /// The call must carry this.
    pub guard: CallGuard,
    /// For the next check.
    pub turn: Turn,
}

/// Compares `file`, whose idempotency key is unused, with the payments that `is_visible` accepts.
pub async fn check_keyed_file(
    ledger: &impl Ledger,
    index: &Index,
    file: &PaymentFile,
    is_visible: &dyn Fn(&Transfer) -> bool,
    is_repeat: bool,
    mut turn: Turn,
) -> Result<FileCheck> {
    let mut programs = ProgramPayments::new(file, is_visible);
    let checked = turn.wait_for_lock(ledger, index).await?;
    if !is_repeat {
        programs.read_new_payments(ledger, index, checked.height).await?;
    }
    let matches = programs.find_matches(index, is_repeat, checked)?;
    let lines =
        matches.iter().map(|it| (file.rows[it.row_index].line_number, it.saved.time.height));
    Ok(FileCheck {
        matches: lines.collect(),
        gap: programs.find_gap(index)?.filter(|_| !is_repeat),
        guard: create_file_guard(file, checked.height, turn.get_reservation()),
        turn,
    })
}
