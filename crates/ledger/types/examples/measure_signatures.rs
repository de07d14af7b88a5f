//! Times the signature check of 950 requests from 400 members. Set `RAYON_NUM_THREADS=1`.

use std::error::Error;
use std::time::Instant;

use silverbrook_types::*;

fn main() -> Result<(), Box<dyn Error>> {
    let keys: Vec<_> = (0..400).map(|_| TransferKey::from_seed(&rand::random())).collect();
    let create_member = |key: &TransferKey| {
        let validator = ValidatorKeys::from_seed(&rand::random());
        Member::new("", 0, &validator, key)
    };
    let members = MemberRegistry::new(&GenesisDescriptor::from_members(
        keys.iter().map(create_member).collect(),
    ));
    let create_request = |_| {
        let member = MemberIndex(rand::random_range(0..400));
        let key = RequestKey { member, id: RequestId(rand::random()) };
        Request::new(key, 0, vec![Operation::Transfer(Transfer::default()); 4])
            .sign(members.genesis_root(), &keys[member.as_usize()])
    };
    let mut durations = Vec::new();
    for _ in 0..50 {
        let requests = (0..950).map(create_request).collect();
        let start = Instant::now();
        SignedRequest::verify_all(requests, &members)?;
        durations.push(start.elapsed());
    }
    durations.sort();
    println!("minimum {:?}, median {:?}", durations[0], durations[durations.len() / 2]);
    Ok(())
}
