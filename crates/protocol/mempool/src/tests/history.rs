use super::*;

#[test]
fn o2_only_a_valid_batch_of_the_chain_makes_a_request_a_duplicate() {
    let (mut history, requests) = (create_history(), [create_request(0, 1, 10)]);
    let [first, second] = [1, 2].map(|height| create_batch(height, height, &requests));
    history.handle_chain_event(&ChainEvent::Appended(first.clone()));
    assert!(!history.has_duplicate(&second));
    history.handle_chain_event(&ChainEvent::Validated(first));
    history.handle_chain_event(&ChainEvent::Reverted(Height(1)));
    assert!(history.has_duplicate(&second));
    history.handle_chain_event(&ChainEvent::Reverted(Height(0)));
    assert!(!history.has_duplicate(&second));
}

#[test]
fn o2_finalized_request_is_a_duplicate_until_it_expires() {
    let (mut history, requests) = (create_history(), [create_request(0, 1, 10)]);
    history.handle_chain_event(&create_finalized_event(&create_batch(1, 1, &requests)));
    history.handle_chain_event(&create_finalized_event(&create_batch(2, EXPIRY_MS - 1, &[])));
    assert!(history.has_duplicate(&create_batch(3, EXPIRY_MS, &requests)));
    assert!(!history.has_duplicate(&create_batch(3, EXPIRY_MS + 1, &requests)));
}
