//! Validators whose peers are host names, with a mock resolver that maps each name to loopback.

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Workspace, lock_machine, wait_until};
use crate::system_faults::start_wrapped_validators;

/// While the file `dns-outage` exists, a lookup appends a byte to it and blocks.
const MOCK_RESOLVER_SOURCE: &str = r#"
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <fcntl.h>
    #include <netdb.h>
    #include <unistd.h>
    int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                    struct addrinfo **result) {
        int outage = open("dns-outage", O_WRONLY | O_APPEND);
        if (outage >= 0 && write(outage, ".", 1) == 1) close(outage);
        while (access("dns-outage", F_OK) == 0) usleep(10000);
        __typeof__(getaddrinfo) *resolve = dlsym(RTLD_NEXT, "getaddrinfo");
        return resolve("127.0.0.1", service, hints, result);
    }"#;

#[test]
fn links_reopen_and_history_is_read_while_no_name_gets_an_answer() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.compile_preload_library("resolver", MOCK_RESOLVER_SOURCE);
    let devnet = workspace.start_devnet("--accounts 8 --set threads.io=1");
    for index in 0..4 {
        let path = format!("net/validator-{index}/node.toml");
        let mut config: toml::Table = workspace.read_file(&path).parse().unwrap();
        for (peer, address) in config["peers"].as_array_mut().unwrap().iter_mut().enumerate() {
            let name = format!("validator-{peer}.test");
            *address = address.as_str().unwrap().replace("127.0.0.1", &name).into();
        }
        workspace.write_file(&path, config.to_string());
    }
    let mut validators =
        start_wrapped_validators(&workspace, &devnet, |_| "env LD_PRELOAD=./resolver.so".into());
    let wait_for_missing = |expected: &[u16]| {
        wait_until("validator 0 reports the expected missing peers", || {
            let output = workspace.run_command("status --cluster net --validator 0").stdout;
            serde_json::from_str::<serde_json::Value>(&output)
                .is_ok_and(|status| status["validators"]["missing"] == json!(expected))
        })
    };
    wait_for_missing(&[]);

    workspace.write_file("dns-outage", "");
    // Each validator polls its three peers.
    wait_until("every name has a lookup", || workspace.read_file("dns-outage").len() >= 12);
    validators[3].send_signal(Signal::STOP);
    wait_for_missing(&[3]);
    validators[3].send_signal(Signal::CONT);
    wait_for_missing(&[]);

    validators[2].send_signal(Signal::KILL);
    workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 1 --timeout 120");
    workspace.expect_json(0, "statement --cluster net --account 0 --output statement.csv");
    assert_eq!(workspace.read_file("statement.csv").lines().count(), 2);
    // A validator also looks up its own name.
    assert!(workspace.read_file("dns-outage").len() <= 16, "a name has several lookups in flight");
}
