//! Runs the binary in a temporary directory, and stops every process that it started.

mod machine;

use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;

pub use self::machine::{find_free_ports, lock_machine};

/// The binary under test. The variable `SILVERBROOK` selects another, such as a released one.
pub static BINARY: LazyLock<String> = LazyLock::new(|| {
    std::env::var("SILVERBROOK").unwrap_or_else(|_| env!("CARGO_BIN_EXE_silverbrook").to_owned())
});
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);

/// The working directory of a test's commands.
pub struct Workspace(TempDir);

pub struct Output {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

/// A background command, which receives SIGTERM when this is dropped.
pub struct Process {
    child: Child,
    log_path: PathBuf,
}

/// A devnet in the directory `net`, where account `i` belongs to member `i % validator_count`.
pub struct Devnet {
    pub process: Process,
    pub manifest: Value,
    /// Validators that the test started again.
    restarted: Vec<Process>,
}

#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), contents).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    /// `arguments` are separated by spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = self.create_command(&BINARY);
        command.args(arguments.split(' '));
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        let output = self.build_command(arguments).output().unwrap();
        Output {
            code: output.status.code().unwrap_or_else(|| panic!("{arguments}: {output:?}")),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    }

    /// Returns the JSON result of a command that must exit with `expected_code`.
    #[track_caller]
    pub fn expect_json(&self, expected_code: i32, arguments: &str) -> Value {
        let Output { code, stdout, stderr } = self.run_command(arguments);
        assert_eq!(code, expected_code, "{arguments}\n{stdout}\n{stderr}");
        serde_json::from_str(stdout.lines().last().unwrap_or(&stderr)).expect(&stderr)
    }

    #[track_caller]
    pub fn expect_error(&self, expected_code: i32, arguments: &str, expected_message: &str) {
        let Output { code, stderr, .. } = self.run_command(arguments);
        assert!(
            code == expected_code && stderr.contains(expected_message),
            "{arguments}: exit {code}\n{stderr}"
        );
    }

    /// Returns the flags that the refusal of a command gives for the first meaning with `meaning`.
    #[track_caller]
    pub fn expect_advice(&self, arguments: &str, meaning: &str) -> String {
        let Output { code, stderr: log, .. } = self.run_command(arguments);
        assert!(code == 2 && log.contains("nothing was paid now"), "{log}");
        let mut choices = log.lines().filter_map(|line| line.split_once(" give: "));
        choices.find(|(text, _)| text.contains(meaning)).expect(&log).1.to_owned()
    }

    pub fn start_command(&self, arguments: &str) -> Process {
        self.start_process([BINARY.as_str()].into_iter().chain(arguments.split(' ')))
    }

    /// Standard output and standard error go to `pipe`, so the process has no log.
    pub fn start_command_with_output(
        &self,
        arguments: &str,
        pipe: &std::io::PipeWriter,
    ) -> Process {
        let mut command = self.create_command(&BINARY);
        command.args(arguments.split(' '));
        command.stdout(pipe.try_clone().unwrap()).stderr(pipe.try_clone().unwrap());
        Process { child: command.spawn().unwrap(), log_path: "/dev/null".into() }
    }

    /// Starts or resumes the devnet, and waits until it is ready.
    pub fn start_devnet(&self, extra_arguments: &str) -> Devnet {
        self.start_devnet_of_size(4, extra_arguments)
    }

    pub fn start_devnet_of_size(&self, size: u16, extra_arguments: &str) -> Devnet {
        let port = find_free_ports(2 * size).unwrap();
        let arguments =
            format!("--dir net --validators {size} --base-port {port} --batch-interval-ms 100");
        let mut process = self.start_command(&format!("devnet {arguments} {extra_arguments}"));
        process.wait_for_ready_line();
        Devnet::new(self, process)
    }

    /// The status of the devnet's first validator, also if it reports a problem.
    pub fn get_status(&self) -> Value {
        serde_json::from_str(&self.run_command("status --cluster net --timeout 60").stdout).unwrap()
    }

    pub fn start_process<'a>(&self, mut command: impl Iterator<Item = &'a str>) -> Process {
        let log_path = self.get_path(&format!("process-{:x}.log", rand::random::<u64>()));
        let log = File::options().create(true).append(true).open(&log_path).unwrap();
        let mut child = self.create_command(command.next().unwrap());
        child.args(command).stdout(log.try_clone().unwrap()).stderr(log);
        Process { child: child.spawn().unwrap(), log_path }
    }

    /// Compiles the C code `source` to `{name}.so`, for `LD_PRELOAD`.
    pub fn compile_preload_library(&self, name: &str, source: &str) {
        self.write_file(&format!("{name}.c"), source);
        let command = format!("cc -shared -fPIC -o {name}.so {name}.c");
        let mut compiler = self.start_process(command.split(' '));
        assert_eq!(compiler.wait_for_exit(), Some(0), "{}", compiler.read_log());
    }

    fn create_command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.0.path()).stdin(Stdio::null());
        command.env_remove("SILVERBROOK_PROFILE").env_remove("RUST_LOG");
        command
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the logs are in {}", self.0.path().display());
        }
    }
}

impl Process {
    /// Standard output and standard error so far.
    pub fn read_log(&self) -> String {
        std::fs::read_to_string(&self.log_path).unwrap()
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn wait_for_ready_line(&mut self) {
        wait_until("the process prints `ready`", || {
            assert!(self.is_running(), "{}", self.read_log());
            self.read_log().lines().any(|line| line == "ready")
        });
    }

    pub fn send_signal(&mut self, signal: Signal) {
        if self.is_running() {
            deliver_signal(Pid::from_child(&self.child), signal);
        }
    }

    /// The exit code, or `None` if a signal ended the process.
    pub fn wait_for_exit(&mut self) -> Option<i32> {
        wait_until("the process exits", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap().code()
    }

    #[track_caller]
    pub fn expect_json(&mut self, expected_code: i32) -> Value {
        assert_eq!(self.wait_for_exit(), Some(expected_code), "{}", self.read_log());
        let log = self.read_log();
        serde_json::from_str(log.lines().rfind(|line| line.starts_with('{')).unwrap()).unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.send_signal(Signal::TERM);
        self.child.wait().unwrap();
    }
}

impl Devnet {
    /// `process` has started its validators.
    pub fn new(workspace: &Workspace, process: Process) -> Self {
        let manifest = serde_json::from_str(&workspace.read_file("net/cluster.json")).unwrap();
        Self { process, manifest, restarted: Vec::new() }
    }

    pub fn get_genesis_root(&self) -> &str {
        self.manifest["genesis_root"].as_str().unwrap()
    }

    pub fn get_field(&self, index: usize, name: &str) -> &str {
        self.manifest["validators"][index][name].as_str().unwrap()
    }

    pub fn is_running(&self, index: usize) -> bool {
        test_kill_process(self.get_pid(index)).is_ok()
    }

    /// Signals a validator that the devnet started.
    pub fn send_signal(&self, index: usize, signal: Signal) {
        deliver_signal(self.get_pid(index), signal);
    }

    /// Sends SIGKILL to validators that the devnet started, and waits until they are gone.
    pub fn kill_validators(&self, indices: &[usize]) {
        indices.iter().for_each(|&index| self.send_signal(index, Signal::KILL));
        wait_until("the validators exit", || indices.iter().all(|&index| !self.is_running(index)));
    }

    /// Runs the validator's `command` from `cluster.json`.
    pub fn restart_validator(&mut self, workspace: &Workspace, index: usize) {
        self.restart_validator_with_flags(workspace, index, &[]);
    }

    pub fn restart_validator_with_flags(
        &mut self,
        workspace: &Workspace,
        index: usize,
        flags: &[&str],
    ) {
        let command = self.get_command(index).chain(flags.iter().copied());
        self.restarted.push(workspace.start_process(command));
    }

    /// Runs the validator's `command` as the last arguments of the command `wrapper`.
    pub fn start_validator(
        &self,
        workspace: &Workspace,
        index: usize,
        wrapper: &[&str],
    ) -> Process {
        workspace.start_process(wrapper.iter().copied().chain(self.get_command(index)))
    }

    fn get_command(&self, index: usize) -> impl Iterator<Item = &str> {
        let command = self.manifest["validators"][index]["command"].as_array().unwrap();
        command.iter().map(|part| part.as_str().unwrap())
    }

    /// Stops the validator that was restarted last, and returns its output.
    pub fn stop_restarted_validator(&mut self) -> String {
        self.restarted.pop().unwrap().read_log()
    }

    /// The output of the validator that was restarted last.
    pub fn read_restart_log(&self) -> String {
        self.restarted.last().unwrap().read_log()
    }

    fn get_pid(&self, index: usize) -> Pid {
        Pid::from_raw(self.manifest["validators"][index]["pid"].as_i64().unwrap() as i32).unwrap()
    }
}

/// Waits until SIGSTOP has taken effect. On a busy machine, threads run on for a while after `kill` returns.
fn deliver_signal(pid: Pid, signal: Signal) {
    kill_process(pid, signal).unwrap();
    let is_running = |thread: std::fs::DirEntry| {
        let status = std::fs::read_to_string(thread.path().join("status")).unwrap_or_default();
        // A thread in a blocked system call stops before it returns to its code.
        status.contains("State:\tR") || status.contains("State:\tS")
    };
    if signal == Signal::STOP {
        wait_until("the process stops", || {
            let threads = std::fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero()));
            !threads.into_iter().flatten().flatten().any(is_running)
        });
    }
}
