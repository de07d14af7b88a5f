//! The payment lock: the keys with which the ledger refuses a checked payment whose check has missed another.
//!
//! | Writer | Lane | Keys |
//! | --- | --- | --- |
//! | Run | `rows` | All run guards in the first request after a check, then one in each |
//! | Gateway's file | `keys` | The run guards as row guards, and all stripe keys |
//! | Command | `keys` | The run guards as row guards, and the stripe key of each payee and reference |
//!
//! So a file excludes every checked payment, and two commands run in parallel unless they may match.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_submitter::{Annotation, CallGuard};
use silverbrook_types::{Call, Height, KeyDigest, KeyedCall, KeyedRequest, Reference, encode};

use crate::PaymentFile;
use crate::fingerprint::Fingerprint;
use crate::id_length::{IdLength, decode_lengths, encode_lengths};
use crate::payment::Payment;
use crate::record::{Checkpoint, Source};
use crate::row_id::{IdKind, RecordedId, SHORT_KEY_BYTES};

/// Also the most requests of a run in flight. Every writer of a lane must use the same value.
const RUN_GUARD_COUNT: usize = 64;
/// A gateway's file records its id lengths as row guards, which do not exclude each other.
const FILE_LENGTH_SEED: KeyDigest = KeyDigest([0; 16]);

/// What the ledger keeps with a checked payment of the lane `keys`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Attachment {
    Version4Repeat(Version4Check),
    /// With the checked height.
    Version4(Height, Version4Check),
    /// With the id of each row, or empty if none has one.
    File(Vec<Option<RecordedId>>),
    /// `checked_height` is `None` for a repeat.
    Command {
        checked_height: Option<Height>,
        generated_key: Option<[u8; 16]>,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Version4Check {
    /// With the start of each id's key.
    ids: Vec<Option<([u8; SHORT_KEY_BYTES], RecordedId)>>,
    checkpoint: Option<Checkpoint>,
}

/// A call of the lane `keys` that has an attachment.
pub(crate) struct CheckedCall {
    pub call: KeyedCall,
    /// The digest of the canonical form of its key, if that is another.
    pub alias: Option<KeyDigest>,
    pub source: Source,
    pub attachment: Attachment,
    pub id_lengths: Vec<IdLength>,
}

impl CheckedCall {
    pub fn decode_all(request: &KeyedRequest) -> impl Iterator<Item = Self> {
        let groups = request.calls.chunk_by(|_, next| next.outcomes.is_empty());
        groups.filter(|group| group.len() > 1).filter_map(|group| {
            let attachment = borsh::from_slice(&CallGuard::read_attachment(&group[1..])).ok()?;
            let source = match attachment {
                Attachment::File(_) => Source::GatewayFile,
                Attachment::Command { generated_key: Some(_), .. } => Source::Command,
                Attachment::Command { .. } => Source::KeyedCommand,
                // In format 4, only a file had stripes.
                _ if CallGuard::has_stripes(&group[1..]) => Source::GatewayFile,
                _ => Source::KeyedCommand,
            };
            let alias = group.iter().find(|call| call.annotation == encode(&Annotation::Alias));
            let alias = alias.map(|call| call.key);
            let id_lengths = decode_lengths(FILE_LENGTH_SEED, &group[1..]);
            Some(Self { call: group[0].clone(), alias, source, attachment, id_lengths })
        })
    }
}

impl Attachment {
    /// The key and the id of the call's row at `offset`.
    pub fn find_id(&self, offset: usize) -> Option<(Option<KeyDigest>, IdKind)> {
        match self {
            Self::Version4Repeat(check) | Self::Version4(_, check) => {
                let (prefix, id) = (*check.ids.get(offset)?)?;
                let key = KeyDigest(std::array::from_fn(|index| prefix[index % prefix.len()]));
                Some((Some(key), IdKind::Spelling(id)))
            }
            Self::File(ids) => Some((None, IdKind::Exact((*ids.get(offset)?)?))),
            Self::Command { .. } => None,
        }
    }

    pub fn get_generated_key(&self) -> Option<[u8; 16]> {
        if let Self::Command { generated_key, .. } = *self { generated_key } else { None }
    }

    pub fn get_checked_height(&self) -> Option<Height> {
        match *self {
            Self::Version4(height, _) => Some(height),
            Self::Command { checked_height, .. } => checked_height,
            Self::Version4Repeat(_) | Self::File(_) => None,
        }
    }

    pub fn into_checkpoint(self) -> Option<Checkpoint> {
        match self {
            Self::Version4Repeat(check) | Self::Version4(_, check) => check.checkpoint,
            Self::File(_) | Self::Command { .. } => None,
        }
    }
}

pub(crate) fn list_run_guards() -> [KeyDigest; RUN_GUARD_COUNT] {
    std::array::from_fn(|index| KeyDigest::compute("run guard", &(index as u32)))
}

/// For a file that is paid as one keyed call, and matches no payment through `checked_height`.
pub(crate) fn create_file_guard(
    file: &PaymentFile,
    checked_height: Height,
    reservation: Option<KeyDigest>,
) -> CallGuard {
    let ids = file.payments.iter().flat_map(|payment| {
        payment.rows.clone().map(|row_index| Some(payment.get_row_id(row_index)?.recorded))
    });
    let ids = Some(ids.collect_vec()).filter(|ids| ids.iter().any(Option::is_some));
    let lengths = file.payments.iter().flat_map(Payment::iterate_id_lengths);
    let length_keys = encode_lengths(FILE_LENGTH_SEED, lengths);
    CallGuard {
        stripes: (0..CallGuard::STRIPE_COUNT).collect(),
        checked_height,
        row_keys: list_run_guards().into_iter().chain(reservation).chain(length_keys).collect(),
        attachment: encode(&Attachment::File(ids.unwrap_or_default())),
    }
}

/// Like [`create_file_guard`], for a command's call. Equal calls share a stripe.
pub(crate) fn create_call_guard(
    call: &Call,
    attachment: &Attachment,
    checked_height: Height,
    reservation: Option<KeyDigest>,
) -> CallGuard {
    let stripes = call.operations.iter().enumerate().map(|(index, operation)| {
        let reference: Reference = call.get_reference(index).unwrap_or_default();
        let Fingerprint(bits) = operation.get_debit().map_or(Fingerprint(0), |transfer| {
            match reference == Reference::default() {
                true => Fingerprint::from_amount(transfer),
                false => Fingerprint::from_reference_text(transfer, &reference.to_string()),
            }
        });
        (bits >> 48) as u16 % CallGuard::STRIPE_COUNT
    });
    CallGuard {
        stripes: stripes.sorted_unstable().dedup().collect(),
        checked_height,
        row_keys: list_run_guards().into_iter().chain(reservation).collect(),
        attachment: encode(attachment),
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_submitter::BUDGET_GUARD_COUNT;
    use silverbrook_types::limits::{MAX_REQUEST_CALLS, MAX_REQUEST_OPERATIONS};

    use super::*;

    #[test]
    fn guard_of_the_largest_file_fits_beside_its_call_an_alias_and_a_budget() {
        let mut rows =
            (0..MAX_REQUEST_OPERATIONS).map(|index| format!("0,1,1,A b {index},{index}"));
        let text = format!("from,to,amount,reference,id\n{}\n", rows.join("\n"));
        let file = PaymentFile::parse(text.as_bytes(), Default::default()).unwrap();
        let calls = create_file_guard(&file, Height(1), None).create_calls(KeyDigest::default());
        assert!(calls.len() + 3 + BUDGET_GUARD_COUNT <= MAX_REQUEST_CALLS, "{}", calls.len());
        assert!(calls.iter().map(|call| call.key).all_unique());
    }
}
