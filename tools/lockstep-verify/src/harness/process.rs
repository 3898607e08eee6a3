//! A child process that never outlives the harness.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::sync::mpsc;

use anyhow::{Context, Result};

use crate::background::RUNTIME;

/// Sends SIGKILL and reaps the process when dropped.
pub(super) struct Process(Child);

impl Process {
    pub fn spawn(mut command: Command) -> Result<Self> {
        let program = command.get_program().to_owned();
        // SAFETY: prctl is async-signal-safe and the closure does not allocate.
        unsafe {
            command.pre_exec(|| match libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) {
                0 => Ok(()),
                _ => Err(io::Error::last_os_error()),
            });
        }
        // PR_SET_PDEATHSIG fires when the spawning *thread* exits, so use one that never does.
        let (sender, receiver) = mpsc::channel();
        RUNTIME.spawn(async move { sender.send(command.spawn()) });
        Ok(Self(receiver.recv()?.with_context(|| format!("cannot run {program:?}"))?))
    }

    pub fn get_id(&self) -> u32 {
        self.0.id()
    }

    pub fn send_signal(&mut self, signal: libc::c_int) {
        if self.get_exit_status().is_none() {
            // SAFETY: kill accesses no memory, and the id of an unreaped child is not reused.
            unsafe { libc::kill(self.0.id() as libc::pid_t, signal) };
            if signal == libc::SIGSTOP {
                self.wait_until_stopped();
            }
        }
    }

    /// On a busy machine, threads go on answering until the one that got SIGSTOP is scheduled.
    fn wait_until_stopped(&self) {
        let options = libc::WSTOPPED | libc::WEXITED | libc::WNOWAIT;
        // SAFETY: the kernel writes one `siginfo_t`, and WNOWAIT leaves the child unreaped.
        unsafe { libc::waitid(libc::P_PID, self.0.id(), &mut std::mem::zeroed(), options) };
    }

    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.send_signal(libc::SIGKILL);
        let _ = self.0.wait();
    }
}
