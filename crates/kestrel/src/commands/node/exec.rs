//! Runs a program in the place of this one.

use std::{
    ffi::{CString, OsString},
    io,
    os::unix::ffi::OsStringExt,
    path::PathBuf,
};

/// The standard library's `exec` first restores the default action of SIGPIPE. Any thread that wrote to
/// a closed socket would then kill the process.
pub fn in_place(program: PathBuf, args: impl Iterator<Item = OsString>) -> io::Error {
    let text = |it: OsString| CString::new(it.into_vec()).expect("the system gives no NUL in one");
    let Err(error) = nix::unistd::execv(&text(program.into()), &Vec::from_iter(args.map(text)));
    error.into()
}

#[cfg(test)]
mod tests {
    use std::{env, io::Write, process::Command, sync::mpsc, thread};

    use super::*;

    const CHILD: &str = "KESTREL_TEST_EXECS";

    #[test]
    fn writes_to_a_closed_socket_do_not_kill_a_process_that_starts_over() {
        if env::var_os(CHILD).is_some() {
            let ((_, mut closed), (tell, begun)) = (io::pipe().unwrap(), mpsc::channel());
            thread::spawn(move || {
                tell.send(()).unwrap();
                while closed.write(&[0]).is_err() {}
            });
            begun.recv().unwrap();
            // The shell's own signal shows the same without a race.
            let args = ["sh", "-c", "kill -s PIPE $$"].map(OsString::from);
            panic!("{}", in_place("/bin/sh".into(), args.into_iter()));
        }
        let mut child = Command::new(env::current_exe().unwrap());
        let ran = child.arg("a_process_that_starts_over").env(CHILD, "1").output().unwrap();
        assert!(ran.status.success(), "{ran:?}");
    }
}
