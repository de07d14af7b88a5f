//! Times the verification of 1,000 epochs of 400 members, of which a quorum approved every tenth.

#[path = "../tests/types/epochs/chain.rs"]
mod chain;

use std::time::Instant;

use silverbrook_types::{Authority, MemberIndex, SealChain, encode};

fn main() {
    let mut chain = chain::TestChain::new(400, true);
    for epoch in 0..1000 {
        let member = epoch % 400;
        let role = format!("key {epoch}");
        chain.seal_change(if epoch % 10 == 0 {
            let action = chain.create_rotation_by(Authority::Quorum, member, &role);
            chain.approve_change(Authority::Quorum, vec![action], 0..267)
        } else {
            let action = chain.create_rotation(member, &role);
            chain.approve_change(Authority::Member(MemberIndex(member)), vec![action], [member])
        });
    }
    let bytes = encode(&SealChain(chain.epochs.list_all_seals()));
    let decode = || SealChain::decode_all(&bytes).unwrap().0;
    for _ in 0..3 {
        let start = Instant::now();
        chain.create_reader().append_seals(&decode()).unwrap();
        let (first, start, reader) = (start.elapsed(), Instant::now(), chain.create_reader());
        reader
            .append_trusted_seals(&decode())
            .and_then(|()| reader.append_seals(&decode()))
            .unwrap();
        println!(
            "{} bytes: {first:.1?} from genesis, {:.1?} with a cache",
            bytes.len(),
            start.elapsed()
        );
    }
}
