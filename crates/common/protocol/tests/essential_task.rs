//! This test has a program to itself, because a child process briefly holds the locks of every file
//! that other tests have open.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use nix::sys::signal::Signal;
use snapdex_protocol::essential;

/// The test runs itself again, in a process that may end.
#[tokio::test]
async fn a_panic_ends_the_process() {
    const IS_CHILD: &str = "SNAPDEX_TEST_MAY_END";
    if std::env::var_os(IS_CHILD).is_some() {
        let _ = tokio::spawn(essential(async { panic!("on purpose") })).await;
        return;
    }
    let mut child = Command::new(std::env::current_exe().unwrap());
    let ended = child.arg("a_panic_ends_the_process").env(IS_CHILD, "1").output().unwrap();
    assert_eq!(ended.status.signal(), Some(Signal::SIGTERM as i32));
}
