//! Starting, stopping and pausing nodes, skewing their clocks, and impairing their links.

use std::fs::File;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use super::preload::Field;
use super::process::Process;
use super::{Cluster, LinkConditions, RunningNode};
use crate::background::wait_until;

impl Cluster {
    /// Starts a stopped node with its original command line. Does not wait for it.
    pub fn start_node(&mut self, node: usize) -> Result<()> {
        self.recorder.record_fault(format!("start n{node}"));
        let state = &self.nodes[node];
        ensure!(state.running.is_none(), "node {node} is already running");
        let log = File::options().create(true).append(true).open(self.get_log_path(node))?;
        let mut command = Command::new(&self.options.binary);
        command
            .args(["serve", "--name", &state.client.name, "--data-dir"])
            .arg(&state.data_directory)
            .args(["--http-addr", &state.http_address.to_string()])
            .args(["--peer-addr", &state.peer_address.to_string()])
            .args(&state.arguments)
            .args(&self.options.arguments)
            .envs(self.list_environment())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        state.preload.configure_command(&mut command);
        let _proxy = self.network.start_proxy(node, state.proxy_address, state.peer_address);
        let process = Process::spawn(command)?;
        self.nodes[node].running = Some(RunningNode { process, is_paused: false, _proxy });
        Ok(())
    }

    /// Sends SIGKILL and waits for the process to exit.
    pub fn kill_node(&mut self, node: usize) {
        self.kill_nodes(&[node]);
    }

    /// Sends SIGKILL to all of `nodes` at once.
    pub fn kill_nodes(&mut self, nodes: &[usize]) {
        self.record_exits();
        for &node in nodes {
            self.send_signal(node, libc::SIGKILL, "kill");
        }
        for &node in nodes {
            self.nodes[node].running = None;
        }
    }

    /// Sends SIGTERM and waits for a successful exit.
    pub async fn terminate_node(&mut self, node: usize) -> Result<()> {
        self.send_signal(node, libc::SIGTERM, "terminate");
        let status = self.wait_for_exit(node).await?;
        ensure!(status.success(), "node {node} ended with {status} after SIGTERM");
        Ok(())
    }

    /// Waits until the process of `node` exits by itself.
    pub async fn wait_for_exit(&mut self, node: usize) -> Result<ExitStatus> {
        let running = self.nodes[node].running.as_mut().context("the node is not running")?;
        let probe = async || running.process.get_exit_status().context("it is still running");
        let status = wait_until(&format!("node {node} exits"), probe).await;
        self.nodes[node].running = None;
        status
    }

    /// Kills `node` and starts it again.
    pub fn restart_node(&mut self, node: usize) -> Result<()> {
        self.kill_node(node);
        self.start_node(node)
    }

    pub fn pause_node(&mut self, node: usize) {
        self.send_signal(node, libc::SIGSTOP, "pause");
    }

    pub fn resume_node(&mut self, node: usize) {
        self.send_signal(node, libc::SIGCONT, "resume");
    }

    fn send_signal(&mut self, node: usize, signal: libc::c_int, action: &str) {
        if let Some(running) = &mut self.nodes[node].running {
            self.recorder.record_fault(format!("{action} n{node}"));
            running.process.send_signal(signal);
            running.is_paused = signal == libc::SIGSTOP;
        }
    }

    /// Whether `node` was started and is not paused.
    pub fn is_running(&self, node: usize) -> bool {
        self.nodes[node].running.as_ref().is_some_and(|running| !running.is_paused)
    }

    pub fn get_process_id(&self, node: usize) -> Option<u32> {
        self.nodes[node].running.as_ref().map(|running| running.process.get_id())
    }

    /// Steps the wall clock of `node` to the real time plus `offset_seconds`.
    pub fn skew_clock(&self, node: usize, offset_seconds: i64) -> Result<()> {
        self.recorder.record_fault(format!("offset the clock of n{node} by {offset_seconds} s"));
        self.recorder.record_clock_offset(offset_seconds);
        self.nodes[node].preload.set_field(Field::ClockOffsetSeconds, offset_seconds)
    }

    /// Fails the next read of the wall clock of `node`, which panics the reading thread.
    pub fn fail_wall_clock_read(&self, node: usize) -> Result<()> {
        self.recorder.record_fault(format!("fail one wall clock read of n{node}"));
        self.nodes[node].preload.set_field(Field::ShouldFailWallClockRead, 1)
    }

    fn record_exits(&mut self) {
        for node in &mut self.nodes {
            let status = node.running.as_mut().and_then(|state| state.process.get_exit_status());
            node.unexpected_exit = node.unexpected_exit.or(status);
        }
    }

    /// Fails if any node has ever logged a panic or exited without a signal from the harness.
    pub fn check_processes(&mut self) -> Result<()> {
        self.record_exits();
        for (node, state) in self.nodes.iter().enumerate() {
            let log = self.read_log(node).unwrap_or_default();
            if let Some(offset) = log.find("panicked at") {
                let lines: Vec<_> = log[offset..].lines().take(2).collect();
                bail!("node {node} {}", lines.join(" "));
            }
            if let Some(status) = state.unexpected_exit {
                let last_line = log.lines().last().unwrap_or_default();
                bail!("node {node} ended unexpectedly with {status}; last log line: {last_line}");
            }
        }
        Ok(())
    }
}

/// Partitions, delay and throttling of peer traffic. Faults accumulate until the network heals.
impl Cluster {
    /// Applies `update` to the link from each of `sources` to each of `destinations`.
    pub fn update_links(
        &self,
        sources: &[usize],
        destinations: &[usize],
        update: impl Fn(&mut LinkConditions),
    ) {
        let mut change = LinkConditions::default();
        update(&mut change);
        self.recorder.record_fault(format!("links {sources:?} -> {destinations:?}: {change:?}"));
        self.recorder.record_network_change(false);
        for &from in sources {
            for &to in destinations.iter().filter(|&&to| to != from) {
                self.network.update_link(from, to, &update);
            }
        }
    }

    /// Blocks the bytes that `sources` send to `destinations`.
    pub fn partition_one_way(&self, sources: &[usize], destinations: &[usize]) {
        self.update_links(sources, destinations, |link| link.is_blocked = true);
    }

    /// Blocks both directions between two sides. A node on neither side still reaches both.
    pub fn partition_nodes(&self, left: &[usize], right: &[usize]) {
        self.partition_one_way(left, right);
        self.partition_one_way(right, left);
    }

    /// Partitions `nodes` from all other nodes.
    pub fn isolate_nodes(&self, nodes: &[usize]) {
        self.partition_nodes(nodes, &self.list_other_nodes(nodes));
    }

    /// Adds `delay` to each direction between `node` and every other node.
    pub fn delay_node(&self, node: usize, delay: Duration) {
        self.update_links(&[node], &self.list_nodes(), |link| link.delay = delay);
        self.update_links(&self.list_nodes(), &[node], |link| link.delay = delay);
    }

    /// Limits what `node` receives from each other node. `node` may be one that joins later.
    pub fn throttle_node(&self, node: usize, bytes_per_second: u64) {
        let limit = Some(bytes_per_second);
        self.update_links(&self.list_nodes(), &[node], |link| link.bytes_per_second = limit);
    }

    /// Removes all partitions, delays and throttles. Bytes that were held are delivered.
    pub fn heal_network(&self) {
        self.recorder.record_fault("heal the network".to_owned());
        self.network.reset_links();
        self.recorder.record_network_change(true);
    }

    /// Returns the number of bytes that `node` has received from its peers, over all its runs.
    pub fn get_received_bytes(&self, node: usize) -> u64 {
        (0..self.nodes.len()).map(|from| self.get_transferred_bytes(from, node)).sum()
    }

    /// Returns the number of messages between `node` and its peers, in both directions. Messages
    /// that a proxy receives in one read count as one.
    pub fn get_message_count(&self, node: usize) -> u64 {
        let count_messages = |peer| {
            self.network.get_read_count(node, peer) + self.network.get_read_count(peer, node)
        };
        self.list_other_nodes(&[node]).into_iter().map(count_messages).sum()
    }

    pub fn get_transferred_bytes(&self, from: usize, to: usize) -> u64 {
        self.network.get_transferred_bytes(from, to)
    }
}
