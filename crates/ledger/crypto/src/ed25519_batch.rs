//! Ed25519 batch verification under ZIP-215, with public keys that are decompressed only once.
//!
//! With a random 128-bit `z` per signature `(R, s)`, key `A` and challenge `k`, a batch is valid if
//! `8 * sum(z * (R + k * A - s * B))` is the identity. As in single verification, `A` and `R` may be
//! any encoding of a curve point, `k` hashes those encodings as sent, and `s` must be canonical.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};

use crate::{Digest, Ed25519PublicKey, Ed25519Signature};

pub struct DecompressedKey {
    encoding: Ed25519PublicKey,
    point: EdwardsPoint,
}

pub type BatchItem<'a> = (&'a DecompressedKey, Digest, &'a Ed25519Signature);

impl DecompressedKey {
    /// `None` if `encoding` is not a curve point, so that no signature is valid under it.
    pub fn new(encoding: Ed25519PublicKey) -> Option<Self> {
        Some(Self { encoding, point: CompressedEdwardsY(encoding.0).decompress()? })
    }
}

/// Consecutive `items` with the same key share one term of the sum.
pub fn verify_batch(items: &[BatchItem]) -> bool {
    compute_weighted_sum(items).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// `None` if a signature is malformed.
fn compute_weighted_sum(items: &[BatchItem]) -> Option<EdwardsPoint> {
    let mut terms = Vec::with_capacity(2 * items.len() + 1);
    let mut base_weight = Scalar::ZERO;
    for group in items.chunk_by(|left, right| left.0.encoding == right.0.encoding) {
        let (key, mut key_weight) = (group[0].0, Scalar::ZERO);
        for (_, message, signature) in group {
            let (commitment, response) = (signature.0.first_chunk()?, signature.0.last_chunk()?);
            let response = Scalar::from_canonical_bytes(*response).into_option()?;
            let hasher = Sha512::new_with_prefix(commitment).chain_update(key.encoding.0);
            let challenge = Scalar::from_hash(hasher.chain_update(message.0));
            let weight = Scalar::from(rand::random::<u128>());
            terms.push((weight, CompressedEdwardsY(*commitment).decompress()?));
            key_weight += weight * challenge;
            base_weight -= weight * response;
        }
        terms.push((key_weight, key.point));
    }
    terms.push((base_weight, ED25519_BASEPOINT_POINT));
    let (weights, points) = (terms.iter().map(|term| &term.0), terms.iter().map(|term| &term.1));
    Some(EdwardsPoint::vartime_multiscalar_mul(weights, points))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::TransferKey;

    const MESSAGE: Digest = Digest([7; 32]);

    /// Returns the verdict of single verification. A batch must agree, alone and among valid items.
    fn check_agreement(public_key: [u8; 32], signature: Ed25519Signature) -> bool {
        let expected = Ed25519PublicKey(public_key).verify_signature(MESSAGE, &signature);
        let Some(key) = DecompressedKey::new(Ed25519PublicKey(public_key)) else {
            assert!(!expected);
            return false;
        };
        let signer = TransferKey::from_seed(&[1; 32]);
        let valid_key = DecompressedKey::new(signer.get_public_key()).unwrap();
        let valid_signature = signer.sign_digest(MESSAGE);
        let (item, valid) = ((&key, MESSAGE, &signature), (&valid_key, MESSAGE, &valid_signature));
        assert_eq!(verify_batch(&[item]), expected);
        assert_eq!(verify_batch(&[valid, item, item, valid, valid]), expected);
        expected
    }

    fn join_signature(commitment: [u8; 32], response: [u8; 32]) -> Ed25519Signature {
        Ed25519Signature([commitment, response].concat().try_into().unwrap())
    }

    #[test]
    fn any_flipped_bit_of_key_or_signature_fails_as_in_single_verification() {
        let signer = TransferKey::from_seed(&[1; 32]);
        let (key, signature) = (signer.get_public_key().0, signer.sign_digest(MESSAGE));
        assert!(check_agreement(key, signature));
        for bit in 0..8 * 96 {
            let (mut key, mut signature) = (key, signature);
            *key.iter_mut().chain(&mut signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert!(!check_agreement(key, signature), "bit {bit}");
        }
    }

    #[test]
    fn all_196_pairs_of_small_order_encodings_pass_as_in_single_verification() {
        let mut encodings: Vec<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
        // y = p and y = p + 1, which are 0 and 1 unreduced.
        for low_byte in [0xed, 0xee] {
            let mut encoding = [0xff; 32];
            encoding[0] = low_byte;
            encodings.push(encoding);
        }
        for mut encoding in encodings.clone() {
            encoding[31] ^= 0x80;
            encodings.push(encoding);
        }
        encodings.sort_unstable();
        encodings.dedup();
        assert_eq!(encodings.len(), 14);
        for (&key, &commitment) in
            encodings.iter().flat_map(|key| std::iter::repeat(key).zip(&encodings))
        {
            assert!(check_agreement(key, join_signature(commitment, [0; 32])));
        }
    }

    #[test]
    fn points_of_mixed_order_pass_as_in_single_verification() {
        let (secret, nonce) = (Scalar::from(5u8), Scalar::from(9u8));
        for torsion in EIGHT_TORSION {
            let [key, commitment] = [secret, nonce]
                .map(|value| (EdwardsPoint::mul_base(&value) + torsion).compress().0);
            let challenge =
                Scalar::hash_from_bytes::<Sha512>(&[commitment, key, MESSAGE.0].concat());
            let response = nonce + challenge * secret;
            assert!(check_agreement(key, join_signature(commitment, response.to_bytes())));
        }
    }

    #[test]
    fn unreduced_response_fails_as_in_single_verification() {
        let identity = EIGHT_TORSION[0].compress().0;
        let mut group_order = (-Scalar::ONE).to_bytes();
        group_order[0] += 1;
        assert!(!check_agreement(identity, join_signature(identity, group_order)));
    }

    #[test]
    fn errors_that_cancel_without_weights_fail() {
        let signer = TransferKey::from_seed(&[1; 32]);
        let key = DecompressedKey::new(signer.get_public_key()).unwrap();
        let signature = signer.sign_digest(MESSAGE).0;
        let response = Scalar::from_bytes_mod_order(*signature.last_chunk().unwrap());
        let forged = [response + Scalar::ONE, response - Scalar::ONE]
            .map(|response| join_signature(*signature.first_chunk().unwrap(), response.to_bytes()));
        assert!(!verify_batch(&forged.each_ref().map(|signature| (&key, MESSAGE, signature))));
    }
}
