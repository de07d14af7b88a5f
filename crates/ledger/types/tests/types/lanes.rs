//! Request extensions, call receipts, lane pages and checkpoints.

use std::sync::Arc;

use silverbrook_types::limits::{MAX_ANNOTATION_BYTES, MAX_REQUEST_BYTES, MAX_REQUEST_CALLS};
use silverbrook_types::*;

/// Member `i` owns account `i`.
const MEMBER_COUNT: u16 = 4;

struct Chain {
    /// The state at each height, from 0.
    states: Vec<Arc<LaneState>>,
    batches: Vec<Arc<FinalizedBatch>>,
    owners: AccountOwners,
}

impl Chain {
    fn new() -> Self {
        let header =
            FinalityCertificate::genesis(&Committee::new(&create_genesis()).unwrap()).statement;
        let owners = (0..MEMBER_COUNT).map(MemberIndex).collect();
        let states = vec![Arc::new(LaneState::recover(header, &[], &owners).unwrap())];
        Self { states, owners, batches: Vec::new() }
    }

    /// Every transfer is applied, and an open yields account 4.
    fn append_batch(&mut self, version: HeaderVersion, timestamp_ms: u64, requests: Vec<Request>) {
        let sign = |request| SignedRequest { request, signature: Default::default() };
        let batch = Batch::new(requests.into_iter().map(sign).collect());
        let execute = |operation: MemberOperation| match operation.operation {
            RowOperation::Transfer(_) => RowOutcome::Applied,
            RowOperation::OpenAccount => RowOutcome::Opened(AccountId(4)),
        };
        let outcomes: Vec<_> = batch.collect_operations().into_iter().map(execute).collect();
        let receipts = ReceiptTree::new(GenesisRoot::default(), &batch, &outcomes).unwrap();
        let proved = ProvedBatch {
            grant_root: None,
            epoch: Default::default(),
            batch_id: BatchId::default(),
            round: Round(0),
            timestamp_ms,
            batch: &batch,
            batch_digest: batch.compute_digest(),
            outcomes: &outcomes,
            state_root: StateRoot::default(),
            receipt_root: receipts.root(),
            history_root: None,
        };
        let parent = self.states.last().unwrap();
        let state = parent.derive_next(version, proved, &mut self.owners).unwrap();
        let (signers, signature) = Default::default();
        let certificate = Certificate { statement: state.header, signers, signature };
        self.batches.push(FinalizedBatch::new(certificate, batch.into(), outcomes, parent).into());
        self.states.push(state.into());
    }

    fn get_header(&self) -> &FinalityHeader {
        &self.states.last().unwrap().header
    }

    fn build_page<T>(
        &self,
        chain: ChainIndex,
        after: usize,
        collect_entries: impl Fn(&FinalizedBatch) -> Vec<T>,
    ) -> LanePage<T> {
        let links = self.batches[after..].iter().map(|finalized| {
            let FinalityHeader { height, timestamp_ms, .. } = *finalized.header();
            LaneLink { height, timestamp_ms, entries: collect_entries(finalized) }
        });
        LanePage {
            start: self.states[after].table.get_head(chain),
            links: links.filter(|link| !link.entries.is_empty()).collect(),
            proof: self.states.last().unwrap().table.get_proof(chain),
            is_caught_up: true,
        }
    }

    fn build_key_page(&self, member: MemberIndex, after: usize) -> KeyPage {
        self.build_page(ChainIndex::from_lane(member, Lane::Keys), after, |finalized| {
            let outcomes = finalized.derive_outcomes();
            let requests = finalized.batch.iterate_executed(&outcomes);
            let own = requests.filter(|executed| executed.request.key.member == member);
            own.filter_map(|executed| Some(executed.collect_keyed_calls()?.1)).collect()
        })
    }
}

fn create_genesis() -> GenesisDescriptor {
    let (keys, transfer_key) =
        (ValidatorKeys::from_seed(&[1; 32]), TransferKey::from_seed(&[2; 32]));
    let members = vec![Member::new("", 0, &keys, &transfer_key); MEMBER_COUNT.into()];
    GenesisDescriptor::from_members(members)
}

fn create_call(key: u32, to: u32, reference: &str) -> Call {
    let mut call = Call { key: Some(KeyDigest::compute("test", &key)), ..Call::default() };
    let transfer = Transfer { to: AccountId(to), amount: Amount(5), ..Transfer::default() };
    call.push_transfer(transfer, reference.parse().unwrap());
    call
}

fn create_request(member: u16, calls: impl IntoIterator<Item = Call>) -> Request {
    let key = RequestKey { member: MemberIndex(member), id: RequestId([1; 16]) };
    Request::from_calls(key, 9, Lane::Keys, Height(0), Salt([0xAB; 16]), calls)
}

#[test]
fn reference_is_kept_exactly() {
    for text in ["0", "4711", "0004711", "+1", "18446744073709551616", " RE-1", &"ü".repeat(70)] {
        let reference: Reference = text.parse().unwrap();
        assert_eq!(reference.to_string(), text);
        assert_eq!(matches!(reference, Reference::Number(_)), ["0", "4711"].contains(&text));
    }
    for text in ["", "a\nb", &"x".repeat(141), &"ü".repeat(71)] {
        assert!(text.parse::<Reference>().is_err());
        assert!(borsh::from_slice::<TextReference>(&encode(&text)).is_err());
    }
}

#[test]
fn largest_request_fits_the_byte_limit_and_keeps_its_calls() {
    let annotation = vec![1; MAX_ANNOTATION_BYTES];
    let create =
        |key| Call { annotation: annotation.clone(), ..create_call(key, 1, &"𝄞".repeat(35)) };
    let calls: Vec<_> = (0..MAX_REQUEST_CALLS as u32).map(create).collect();
    let request = create_request(3, calls.clone());
    request.check_form(&MemberRegistry::new(&create_genesis())).unwrap();
    let signed = SignedRequest { request, signature: Default::default() };
    assert!(encode(&signed).len() <= MAX_REQUEST_BYTES);
    let decoded: SignedRequest = borsh::from_slice(&encode(&signed)).unwrap();
    assert_eq!(decoded, signed);
    assert!(decoded.request.iterate_calls().map(|(_, call)| call).eq(calls));
    let error = Batch::new(vec![signed; 4]).check_form(&MemberRegistry::new(&create_genesis()));
    assert!(matches!(error, Err(BatchError::ExtensionBytes(_))));
}

#[test]
fn malformed_extension_is_refused() {
    let members = MemberRegistry::new(&create_genesis());
    let check = |edit: fn(&mut RequestExtension, &mut Transfer)| {
        let mut request = create_request(0, [create_call(1, 1, "a"), create_call(2, 1, "b")]);
        let Operation::Transfer(first) = &mut request.operations[0] else { unreachable!() };
        edit(request.extension.as_mut().unwrap(), first);
        request.check_form(&members).err()
    };
    use RequestError::*;
    const EMPTY: CallHeader = CallHeader { operation_count: 0, key: None, annotation: Vec::new() };
    assert_eq!(
        check(|extension, _| extension
            .calls
            .push(CallHeader { key: Some(KeyDigest([0; 16])), ..EMPTY })),
        None
    );
    assert_eq!(check(|extension, _| extension.calls.push(EMPTY)), Some(EmptyCall(2)));
    assert_eq!(check(|extension, _| extension.calls.resize(1025, EMPTY)), Some(CallCount(1025)));
    assert_eq!(
        check(|extension, _| extension.calls.truncate(1)),
        Some(CallPartition { actual: 1, expected: 2 })
    );
    assert!(matches!(
        check(|extension, _| extension.calls[1].key = extension.calls[0].key),
        Some(DuplicateKey(_))
    ));
    assert_eq!(
        check(|extension, _| extension.calls[0].annotation = vec![0; 33]),
        Some(AnnotationLength(33))
    );
    assert_eq!(check(|_, first| first.linked = true), Some(LinkAcrossCalls(0)));
    assert_eq!(check(|_, first| first.reference = 1), Some(TextReference(0)));
    assert_eq!(check(|extension, _| extension.references[1].0 = 0), Some(TextReference(0)));
    assert_eq!(check(|extension, _| extension.references[1].0 = 2), Some(TextReference(2)));
}

#[test]
fn call_receipt_verifies_and_holds_no_other_call() {
    let references = ["first reference", "second reference", "third reference"];
    let request =
        create_request(1, (0..).zip(references).map(|(key, text)| create_call(key, 2, text)));
    let plain = Request::new(request.key, 9, vec![Operation::OpenAccount]);
    let mut chain = Chain::new();
    chain.append_batch(HeaderVersion::V2, 1, vec![plain.clone(), request.clone(), plain]);
    let FinalizedBatch { batch, outcomes, .. } = &*chain.batches[0];
    let tree = ReceiptTree::new(GenesisRoot::default(), batch, outcomes).unwrap();
    let receipts = [0, 1, 2].map(|index| tree.get_receipt(Height(1), index).unwrap());
    assert!(receipts.iter().all(|receipt| receipt.is_included_in(chain.get_header())));

    let call_receipts = receipts[1].split_into_calls(&request);
    assert_eq!(call_receipts.len(), 3);
    for (index, mut receipt) in call_receipts.into_iter().enumerate() {
        assert!(receipt.is_included_in(chain.get_header()));
        assert_eq!(receipt.leaf.first_index as usize, 1 + index);
        let bytes = encode(&receipt);
        let contains = |part: &[u8]| bytes.windows(part.len()).any(|window| window == part);
        let shown: Vec<_> =
            references.into_iter().filter(|text| contains(text.as_bytes())).collect();
        assert_eq!((shown, contains(&[0xAB; 16])), (vec![references[index]], false));
        receipt.leaf.outcomes[0] = Outcome::InsufficientFunds;
        assert!(!receipt.is_included_in(chain.get_header()));
    }
}

#[test]
fn altered_or_incomplete_key_page_is_refused() {
    let mut chain = Chain::new();
    for key in 1..=8 {
        let request = create_request(key as u16 % 2, [create_call(key, 1, "1")]);
        chain.append_batch(HeaderVersion::V2, 100 * u64::from(key), vec![request]);
    }
    let (member, header) = (MemberIndex(1), chain.get_header());
    let page = chain.build_key_page(member, 2);
    let verify = |after, since_ms, edit: fn(&mut KeyPage)| {
        let mut page = page.clone();
        edit(&mut page);
        page.verify(member, Lane::Keys, LaneStart { after: Height(after), since_ms }, header)
    };
    assert_eq!((verify(1, 0, |_| {}), verify(0, 101, |_| {})), (Ok(()), Ok(())));
    assert_eq!(verify(0, 100, |_| {}), Err(LaneError::OmittedLink(Height(1))));
    assert_eq!(verify(3, 0, |_| {}), Err(LaneError::UnrequestedLink(Height(3))));
    assert!(matches!(verify(9, 0, |_| {}), Err(LaneError::EndsEarly { .. })));
    let edits: [fn(&mut KeyPage); 8] = [
        |page| drop(page.links.remove(0)),
        |page| drop(page.links.remove(1)),
        |page| drop(page.links.pop()),
        |page| page.links[0].height = Height(4),
        |page| page.links[2].timestamp_ms += 1,
        |page| page.links[0].entries[0].calls[0].outcomes[0] = Outcome::Invalid,
        |page| page.start.timestamp_ms = 0,
        |page| (page.start, page.links) = Default::default(),
    ];
    assert_eq!(edits.map(|edit| verify(2, 0, edit)), [Err(LaneError::Root(Height(8))); 8]);

    // Member 3 is past the end of the table.
    let empty = chain.build_key_page(MemberIndex(3), 0);
    let is_valid = |member| empty.verify(member, Lane::Keys, LaneStart::default(), header).is_ok();
    assert_eq!((is_valid(MemberIndex(3)), is_valid(member)), (true, false));
}

#[test]
fn feed_holds_a_transfer_to_an_account_that_the_same_batch_opened() {
    let (mut chain, member) = (Chain::new(), MemberIndex(2));
    let key = RequestKey { member, id: RequestId::default() };
    let open = Request::new(key, 9, vec![Operation::OpenAccount]);
    let transfers = create_request(0, [create_call(1, 1, "other"), create_call(2, 4, "RE-1")]);
    chain.append_batch(HeaderVersion::V2, 1, vec![open, transfers]);
    let collect_feed =
        |finalized: &FinalizedBatch| finalized.collect_feed(member, &chain.owners).unwrap();
    let page = chain.build_page(ChainIndex::from_feed(member), 0, collect_feed);
    assert!(page.links[0].entries.iter().map(|entry| entry.index).eq([2]));
    page.verify(member, LaneStart::default(), chain.get_header()).unwrap();
}

#[test]
fn state_is_recovered_at_every_height_across_the_upgrade() {
    let mut chain = Chain::new();
    for height in 1..=10 {
        let mut request = create_request(height as u16 % 4, [create_call(height, 3, "1")]);
        request.extension.take_if(|_| height != 4);
        chain.append_batch(HeaderVersion::V1, 20_000 * u64::from(height), vec![request]);
        assert_eq!(
            chain.get_header().lanes.map(|lanes| lanes.first_height.0),
            (height >= 4).then_some(4)
        );
        let mut recovered = RecoveredState::default();
        for finalized in chain.batches.iter().rev() {
            recovered.add_earlier_batch(&borsh::from_slice(&encode(finalized)).unwrap());
        }
        let batches = recovered.lane_batches.make_contiguous();
        let state = LaneState::recover(*chain.get_header(), batches, &chain.owners).unwrap();
        assert_eq!(state, **chain.states.last().unwrap());
    }
    assert!(chain.batches.iter().all(|finalized| finalized.has_valid_checkpoint()));
    let checkpoints = chain.batches.iter().filter(|finalized| finalized.checkpoint.is_some());
    assert!(checkpoints.map(|finalized| finalized.header().height.0).eq([4, 6, 9]));

    let old_table = LaneState { header: chain.states[8].header, ..(*chain.states[7]).clone() };
    for checkpoint in [None, Some(chain.states[7].clone()), Some(old_table.into())] {
        let forged = FinalizedBatch { checkpoint, ..(*chain.batches[8]).clone() };
        assert!(!forged.has_valid_checkpoint());
    }
}
