//! Past balances whose quotas no validator has. It needs the Debian package libfaketime, but is not in
//! `system_faults`, whose ignored tests CI runs.

use silverbrook_types::{Call, MemberIndex, Operation};

use super::requests::{RequestSender, create_request};
use super::system_faults::{
    LATER, apply_wrapped_change, delete_all_replaced_quotas, open_wrapped_account,
    start_pruning_devnet, wait_until_pruned,
};
use crate::harness::{BINARY, Workspace, lock_machine};
use crate::system_faults::start_wrapped_validators;

#[test]
#[ignore = "known failure: the search for the quotas exceeds its limit, so the read gets 503"]
fn past_balances_of_a_kept_height_are_read_without_replaced_quotas_and_archives() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_pruning_devnet(&workspace);
    apply_wrapped_change(&workspace, "env", "--set-quota 2=500 --set-quota 3=500");
    // The search has 401 candidates for each of the two quotas.
    for member in [2, 3] {
        let call = Call { operations: vec![Operation::OpenAccount; 400], ..Call::default() };
        let mut request = create_request(call, 0, 110_000);
        request.key.member = MemberIndex(member);
        RequestSender::new(&workspace, &devnet, member).send_request(0, &request).unwrap().unwrap();
        apply_wrapped_change(&workspace, "env", &format!("--set-quota {member}=600"));
    }
    let [pruned_height, ..] =
        ["pruned", "next", "last"].map(|key| open_wrapped_account(&workspace, "env", 0, key));

    let mut validators = start_wrapped_validators(&workspace, &devnet, |_| LATER.to_owned());
    let height = open_wrapped_account(&workspace, LATER, 2, "kept");
    open_wrapped_account(&workspace, LATER, 3, "undone");
    apply_wrapped_change(&workspace, LATER, "--set-quota 2=100 --set-quota 3=100");
    for index in 0..4 {
        wait_until_pruned(&devnet, index, &pruned_height);
        let directory = workspace.get_path(&format!("net/validator-{index}/archives"));
        let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let archives = paths.filter(|path| path.extension() == Some("archive".as_ref()));
        archives.for_each(|path| std::fs::remove_file(path).unwrap());
    }
    delete_all_replaced_quotas(&workspace, &mut validators);
    let flags = format!("--validator 0 --at-height {height} --output all.csv --timeout 30");
    let balances = format!("{LATER} {} balances --cluster net {flags}", *BINARY);
    assert_eq!(workspace.start_process(balances.split(' ')).expect_json(0)["accounts"], 812);
}
