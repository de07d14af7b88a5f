//! The accumulator binds every height.

use silverbrook_circuit2::PublicValues;
use silverbrook_circuit2::compute_leaf;
use silverbrook_circuit2::encode_public_values;
use silverbrook_circuit2::history::{
    HistoryPath, InclusionProof, PathError, append_leaf, is_entry_of,
};
use silverbrook_stark::Val;
use silverbrook_stark::hash::Digest;
use silverbrook_state::State;
use silverbrook_types::limits::MAX_HEIGHT;
use silverbrook_types::{FinalityHeader, Height, HistoryEntry, LedgerId, StateRoot};

use crate::create_witness;
use crate::fixtures::create_state;

/// Appends one empty batch per pair of `roots`. Returns the last root, and each batch's path to it.
fn accumulate_roots(
    first_height: u64,
    roots: &[StateRoot],
) -> (Digest, Vec<(HistoryPath, PublicValues<Val>)>) {
    let (mut next, mut root) = (HistoryPath::create_first(Height(first_height)), Digest::default());
    let (mut witness, mut entries) = (create_witness(&[], &[]), Vec::<(HistoryPath, _)>::new());
    for &[previous_root, new_root] in roots.array_windows() {
        let transition = &mut witness.transition;
        (transition.height, transition.previous_root, transition.new_root) =
            (next.height, previous_root, new_root);
        let (_, batch) = encode_public_values(&witness.get_statement()).unwrap();
        entries.iter_mut().for_each(|(path, _)| path.update_sibling(&next, &batch));
        entries.push((next.clone(), batch));
        (root, next) = (next.compute_root(&batch), next.derive_next(&batch));
    }
    (root, entries)
}

#[test]
fn every_appended_batch_has_a_path_to_every_later_root() {
    for first_height in [1, (1 << 20) - 5, MAX_HEIGHT - 18] {
        for count in 1..=18 {
            let (root, entries) =
                accumulate_roots(first_height, &vec![create_state().root(); count + 1]);
            assert!(entries.iter().all(|(path, batch)| path.compute_root(batch) == root));
        }
    }
}

#[test]
fn history_that_mints_and_later_burns_has_another_root_than_a_valid_one_with_the_same_end() {
    let (state, mut accounts) = (create_state(), create_state().accounts().to_vec());
    accounts[0].balance.0 += 1_000_000;
    let (valid, minted) =
        (state.root(), State::new(accounts, state.quotas().to_vec()).unwrap().root());
    let (proved_root, proved) = accumulate_roots(1, &[valid; 4]);
    let (certified_root, certified) = accumulate_roots(1, &[valid, minted, valid, valid]);
    assert_eq!(proved[2].1, certified[2].1);
    assert_ne!(proved_root, certified_root);
    assert_ne!(proved[0].0.compute_root(&certified[0].1), proved_root);
}

#[test]
fn leaf_binds_every_public_value() {
    let (root, entries) = accumulate_roots(1, &[create_state().root(); 2]);
    let (path, batch) = &entries[0];
    for index in 0..PublicValues::WIDTH {
        let mut cells = batch.as_cells().to_vec();
        cells[index] += Val::new(1);
        assert_ne!(path.compute_root(PublicValues::from_row(&cells)), root, "value {index}");
    }
}

#[test]
fn entries_from_a_height_on_yield_its_path_in_every_later_accumulator() {
    let (_, mut leaf) = compute_leaf(&create_witness(&[], &[]).get_statement()).unwrap();
    let state_root = leaf.transition.new_root;
    for first_height in [1, 6, (1 << 20) - 3] {
        let mut entries = Vec::new();
        for last_height in (first_height..).take(20).map(Height) {
            leaf.transition.height = last_height;
            let (entry, root) = append_leaf(entries.last(), leaf).unwrap();
            entries.push(entry);
            for (index, height) in (first_height..=last_height.0).map(Height).enumerate() {
                let read_entry = |read: Height| {
                    Ok::<_, PathError>(entries[index..][(read.0 - height.0) as usize].clone())
                };
                let proof = InclusionProof::create(height, last_height, read_entry).unwrap();
                assert_eq!(proof.verify_state(height, state_root, root), Ok(()));
                assert!(proof.verify_state(height.next(), state_root, root).is_err());
                assert_eq!(proof.extract_entry(), entries[index]);
            }
        }
    }
    leaf.transition.height = Height(0);
    assert_eq!(append_leaf(None, leaf), Err(PathError::GenesisHeight));
}

/// A validator appends to the entry that a peer served, so a false one would change its later headers.
#[test]
fn header_accepts_only_its_own_entry() {
    let (_, mut leaf) = compute_leaf(&create_witness(&[], &[]).get_statement()).unwrap();
    leaf.transition.height = Height(2);
    let (parent, _) = append_leaf(None, leaf).unwrap();
    assert!(matches!(append_leaf(Some(&parent), leaf), Err(PathError::Height { .. })));
    leaf.transition.height = Height(3);
    let (entry, root) = append_leaf(Some(&parent), leaf).unwrap();
    let (genesis_root, genesis_state_root) =
        (leaf.transition.genesis_root, leaf.transition.new_root);
    let genesis = FinalityHeader::genesis(LedgerId { genesis_root, genesis_state_root });
    let header = FinalityHeader { height: Height(3), history_root: Some(root), ..genesis };
    assert!(is_entry_of(&header, Some(&entry)) && !is_entry_of(&header, None));

    for other in [
        FinalityHeader { history_root: None, ..header },
        FinalityHeader { height: Height(4), ..header },
        FinalityHeader { state_root: StateRoot::default(), ..header },
    ] {
        assert!(!is_entry_of(&other, Some(&entry)), "{other:?}");
    }
    let forgeries: [fn(&mut HistoryEntry); 4] = [
        |entry| entry.leaf.member_count += 1,
        |entry| entry.left_siblings.reverse(),
        // The last sibling is an empty subtree, which decoding would supply.
        |entry| entry.left_siblings.truncate(1),
        |entry| entry.left_siblings.push(Default::default()),
    ];
    for (index, forge) in forgeries.into_iter().enumerate() {
        let mut forged = entry.clone();
        forge(&mut forged);
        assert!(!is_entry_of(&header, Some(&forged)), "forgery {index}");
    }
}
