//! Launching a ledger without a devnet, and generating one devnet on several machines.

use std::os::unix::fs::PermissionsExt;

use crate::harness::{Workspace, find_free_ports, lock_machine};

#[test]
fn members_launch_a_ledger_and_trade_with_their_profiles() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let base_port = find_free_ports(8).unwrap();
    for index in 0..4 {
        let port = base_port + 2 * index;
        let addresses =
            format!("--api-url http://127.0.0.1:{port} --peer-address 127.0.0.1:{}", port + 1);
        let member = format!("--dir m{index} --index {index} --name utility-{index}");
        workspace.expect_json(0, &format!("genesis contribute {member} {addresses}"));
    }
    for name in ["m0/validator.key", "m0/transfer.key"] {
        assert_eq!(
            workspace.get_path(name).metadata().unwrap().permissions().mode() & 0o777,
            0o600
        );
        let key_text = workspace.read_file(name);
        let digits = key_text.lines().last().unwrap();
        assert!(!workspace.read_file("m0/contribution.json").contains(digits));
    }
    workspace.write_file("accounts.csv", "account,member,balance\n0,0,10\n1,1,10\n");
    let assemble = "genesis assemble --accounts-file accounts.csv";
    let genesis = workspace
        .expect_json(0, &format!("{assemble} --output genesis --contributions m0 m1 m2 m3"));
    assert_eq!(
        workspace.expect_json(0, &format!("{assemble} --output again --contributions m3 m1 m0 m2")),
        genesis
    );
    for index in 0..4 {
        let files =
            format!("--contribution m{index}/contribution.json --accounts-file accounts.csv");
        let commitment = workspace.expect_json(0, &format!("genesis commit {files}"));
        workspace.write_file(&format!("c{index}.json"), commitment.to_string());
    }
    let again = format!("{assemble} --output again --contributions m0 m1 m2 m3");
    let commitments = "--commitments c0.json c1.json c2.json";
    workspace.expect_error(2, &format!("{again} {commitments}"), "has 0 commitments");
    workspace.expect_json(0, &format!("{again} {commitments} c3.json"));
    let root = genesis["genesis_root"].as_str().unwrap();
    workspace.expect_json(0, &format!("{again} --genesis-root {root}"));
    workspace.expect_error(2, &format!("{again} --genesis-root {:064}", 0), "the genesis root is");
    workspace.expect_error(
        2,
        &format!("{assemble} --output genesis --contributions m0 m1 m2"),
        "another genesis",
    );
    workspace.expect_error(
        2,
        &format!("{assemble} --output other --contributions m0 m1 m3"),
        "no contribution has index 2",
    );

    let init = format!(
        "init --genesis genesis --genesis-root {}",
        genesis["genesis_root"].as_str().unwrap()
    );
    let wrong_root = format!("init --dir m0 --genesis genesis --genesis-root {}", "0".repeat(64));
    workspace.expect_error(2, &wrong_root, "but --genesis-root is");
    // The files that an `init` leaves if it is killed before it writes node.toml.
    let marker = workspace.read_file("m1/validator.unused");
    workspace.expect_json(0, &format!("{init} --dir m1"));
    workspace.write_file("m1/validator.unused", marker);
    std::fs::remove_file(workspace.get_path("m1/node.toml")).unwrap();
    let _nodes = [0, 1, 2, 3].map(|index| {
        assert_eq!(workspace.expect_json(0, &format!("{init} --dir m{index}"))["index"], index);
        workspace.start_command(&format!("node --config m{index}/node.toml"))
    });
    workspace.expect_error(2, &format!("{init} --dir m0"), "is initialized");
    assert!(workspace.read_file("m0/node.toml").contains("\n#leader_timeout_ms = "));

    assert!(!workspace.read_file("m0/node.toml").contains("0.0.0.0"));

    std::fs::create_dir(workspace.get_path("restored")).unwrap();
    for name in ["validator.key", "contribution.json"] {
        let [from, to] =
            ["m0", "restored"].map(|directory| workspace.get_path(directory).join(name));
        std::fs::copy(from, to).unwrap();
    }
    assert!(!workspace.get_path("m0/validator.unused").exists());
    workspace.expect_error(2, &format!("{init} --dir restored"), "Give --recover");
    workspace.expect_json(0, &format!("{init} --dir restored --recover"));
    assert!(!workspace.get_path("restored/data").exists());
    let contribute = "genesis contribute --dir restored --index 0 --name utility-0";
    let addresses = "--api-url http://127.0.0.1:1 --peer-address 127.0.0.1:2";
    workspace.expect_error(2, &format!("{contribute} {addresses}"), "put the key back");

    let extra_peer = workspace.read_file("m0/node.toml").replace("peers = [", "peers = [\"\",");
    workspace.write_file("m0/extra-peer.toml", extra_peer);
    workspace.expect_error(2, "node --config m0/extra-peer.toml", "peers has 5 addresses");

    let transfer = "transfer --from 0 --to 1 --amount 4 --timeout 300";
    assert_eq!(
        workspace.expect_json(1, &format!("{transfer} --profile m1/profile.toml"))["status"],
        "not_owner"
    );
    workspace.expect_json(0, &format!("{transfer} --profile m0/profile.toml"));
    assert_eq!(
        workspace.expect_json(0, "balance --profile m0/profile.toml --account 1")["balance"],
        "14"
    );
}

const CONTRIBUTE: &str = "genesis contribute --dir m0 --index 0 --name utility-0 \
    --api-url http://127.0.0.1:1 --peer-address 127.0.0.1:2";
const ASSEMBLE: &str = "genesis assemble --contributions m0 --accounts-file accounts.csv";

#[test]
fn launch_after_a_rehearsal_gets_another_genesis_root() {
    let workspace = Workspace::new();
    workspace.write_file("accounts.csv", "account,member,balance\n0,0,10\n");
    let assemble_genesis = |output| {
        let result = workspace.expect_json(0, &format!("{ASSEMBLE} --output {output}"));
        let root = result["genesis_root"].as_str().unwrap().to_owned();
        (format!("init --dir m0 --genesis {output} --genesis-root {root}"), root)
    };
    let identity = workspace.expect_json(0, CONTRIBUTE);
    let (rehearsal_init, rehearsal_root) = assemble_genesis("rehearsal");
    workspace.expect_json(0, &rehearsal_init);
    std::fs::remove_dir_all(workspace.get_path("m0/data")).unwrap();
    std::fs::remove_file(workspace.get_path("m0/node.toml")).unwrap();

    workspace.expect_error(2, &assemble_genesis("repeated").0, "repeat the ceremony");
    assert_eq!(workspace.expect_json(0, CONTRIBUTE), identity);
    workspace.expect_error(2, &rehearsal_init, "repeat the ceremony");
    let (init, root) = assemble_genesis("production");
    assert_ne!(root, rehearsal_root);
    workspace.expect_json(0, &init);
}

#[test]
fn repeated_contribution_or_join_generates_no_second_key() {
    let join = format!("change join --dir m0 --name utility-0 --genesis-root {}", "0".repeat(64));
    for command in [CONTRIBUTE, &join] {
        let workspace = Workspace::new();
        let first_result = workspace.expect_json(0, command);
        for name in ["m0/admin.key", "m0/transfer.key", "m0/validator.key"] {
            let [path, offline_path] = [name, "offline.key"].map(|name| workspace.get_path(name));
            std::fs::rename(&path, &offline_path).unwrap();
            workspace.expect_error(2, command, "put the key back");
            assert!(!path.exists());
            std::fs::rename(offline_path, path).unwrap();
        }
        assert_eq!(workspace.expect_json(0, command), first_result);
    }
}

#[test]
fn quota_that_would_exhaust_memory_needs_consent_and_is_shown() {
    let workspace = Workspace::new();
    workspace.write_file("accounts.csv", "account,member,balance\n0,0,10\n");
    workspace.expect_json(0, &format!("{CONTRIBUTE} --account-quota 250000000"));
    let assemble = format!("{ASSEMBLE} --output genesis");
    workspace.expect_error(2, &assemble, r#"250000000 of member 0 ("utility-0")"#);
    assert!(!workspace.get_path("genesis").exists());
    let result = workspace.expect_json(0, &format!("{assemble} --max-total-quota 250000000"));
    assert_eq!(result["account_quotas"][0], 250_000_000);
}

#[test]
fn equal_seeds_generate_the_same_ledger_on_each_host() {
    let workspace = Workspace::new();
    for (directory, seed) in [("first", "one"), ("second", "one"), ("third", "two")] {
        let arguments = "--validators 4 --accounts 8 --hosts a.invalid,b.invalid --generate-only";
        assert_eq!(
            workspace
                .run_command(&format!("devnet --dir {directory} --seed {seed} {arguments}"))
                .code,
            0
        );
    }
    assert_eq!(
        workspace.read_file("first/genesis.json"),
        workspace.read_file("second/genesis.json")
    );
    assert_ne!(
        workspace.read_file("first/genesis.json"),
        workspace.read_file("third/genesis.json")
    );
    let manifest = workspace.read_file("first/cluster.json");
    assert!(
        manifest.contains("http://a.invalid:7402") && manifest.contains("http://b.invalid:7404")
    );
}

#[test]
fn assembly_refuses_an_earlier_rules_version_unless_it_is_given() {
    let workspace = Workspace::new();
    for (index, flags) in ["", " --rules-version 1"].into_iter().enumerate() {
        let addresses =
            format!("--api-url http://127.0.0.1:800{index} --peer-address 127.0.0.1:900{index}");
        let member = format!("--dir m{index} --index {index} --name utility-{index}");
        workspace.expect_json(0, &format!("genesis contribute {member} {addresses}{flags}"));
    }
    workspace.write_file("accounts.csv", "account,member,balance\n0,0,10\n");
    let assemble =
        "genesis assemble --accounts-file accounts.csv --output genesis --contributions m0 m1";
    workspace.expect_error(2, assemble, "utility-1");
    assert_eq!(
        workspace.expect_json(0, &format!("{assemble} --rules-version 1"))["rules_version"],
        1
    );
}
