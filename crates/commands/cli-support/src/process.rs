//! Signals, memory settings and the exit of this process.

use std::sync::atomic::{AtomicU8, Ordering};

use rustix::process::{Signal, getpid, kill_process};
use tokio::signal::unix::{SignalKind, signal};

/// Installs the handlers at once, and returns a future that completes on SIGINT or SIGTERM.
pub fn listen_for_termination() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Makes SIGHUP, which log rotation and a closed terminal send, log a line instead of ending the
/// process.
pub fn log_hangups() -> std::io::Result<()> {
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangup.recv().await.is_some() {
            tracing::info!("continuing after SIGHUP; SIGTERM stops the process");
        }
    });
    Ok(())
}

/// Sends SIGTERM to this process once its standard input is closed.
pub fn stop_on_stdin_eof() -> std::io::Result<()> {
    let wait_for_eof = || {
        _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        _ = kill_process(getpid(), Signal::TERM);
    };
    std::thread::Builder::new().name("stdin".into()).spawn(wait_for_eof).map(drop)
}

/// The first access to a huge page zeroes 2 MiB, and on a virtual machine may wait for the host too.
/// That stalls every call of a connection, and the backlog takes more pages (journal/gateway.md).
pub fn disable_huge_pages() {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
}

/// Flushes standard output and exits with `code`, without running the destructors of C libraries. Other threads may
/// still use those: AWS-LC aborts the process if one starts its first TLS handshake after its destructor.
#[expect(unsafe_code, reason = "the handler only ends the process")]
pub fn exit_without_destructors(code: u8) -> ! {
    static CODE: AtomicU8 = AtomicU8::new(0);
    extern "C" fn exit_immediately() {
        unsafe { libc::_exit(CODE.load(Ordering::Relaxed).into()) }
    }
    CODE.store(code, Ordering::Relaxed);
    // The last handler runs first. Unlike `flush`, `exit` does not wait for a thread that is blocked in a write.
    unsafe { libc::atexit(exit_immediately) };
    std::process::exit(code.into())
}
