//! The `lockstep` command.

mod data_directory;
mod dev;
mod logging;
mod recovery;
mod serve;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use lockstep_allocator::CachingAllocator;
use lockstep_cli::{backup, cluster, import, restore_index, secret, signal};
use mimalloc::MiMalloc;

#[global_allocator]
// SAFETY: the process has no other instance.
static ALLOCATOR: CachingAllocator<MiMalloc> = unsafe { CachingAllocator::new(MiMalloc) };

/// A replicated search cluster that speaks the Meilisearch API.
#[derive(Parser)]
#[command(name = "lockstep", version)]
enum Command {
    /// Run one node
    Serve(Box<serve::ServeOptions>),
    /// Run a cluster on this machine, with a sample catalog
    Dev(dev::DevOptions),
    /// Copy a backup of a running cluster to a directory
    Backup(backup::BackupOptions),
    /// Found a new cluster from a backup, in an empty data directory
    Restore(Box<recovery::RestoreOptions>),
    /// Rebuild one index from a backup, and put it into the running cluster
    RestoreIndex(restore_index::RestoreIndexOptions),
    /// Inspect and administer a cluster
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Load a file into an index, or a Meilisearch dump into the cluster
    Import(Box<import::ImportCommand>),
}

#[derive(clap::Subcommand)]
enum ClusterCommand {
    #[command(flatten)]
    Remote(cluster::ClusterCommand),
    /// Found a new cluster from a stopped node, after a majority is lost for good.
    Recover(Box<recovery::RecoverOptions>),
}

/// Gives every `--some-flag` the environment variable `LOCKSTEP_SOME_FLAG`.
fn add_environment_variables(command: clap::Command) -> clap::Command {
    command.mut_subcommands(add_environment_variables).mut_args(|argument| {
        let Some(flag) = argument.get_long() else { return argument };
        let variable = format!("LOCKSTEP_{}", flag.to_uppercase().replace('-', "_"));
        argument.env(variable).hide_env_values(true)
    })
}

fn main() -> ExitCode {
    // Data directories, backups and rejected rows hold documents, which other users must not read.
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    let matches = add_environment_variables(Command::command()).get_matches();
    let result = match Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()) {
        Command::Serve(options) => serve::run_node(*options),
        Command::Backup(options) => backup::create_backup(options),
        Command::Restore(options) => recovery::restore_backup(*options),
        Command::RestoreIndex(options) => restore_index::restore_index(options),
        Command::Dev(options) => dev::run_cluster(options),
        Command::Cluster(ClusterCommand::Remote(command)) => cluster::run_cluster_command(command),
        Command::Cluster(ClusterCommand::Recover(options)) => recovery::recover_cluster(*options),
        Command::Import(options) => import::import_file(*options),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of standard output has exited, as in `lockstep cluster status | head -1`.
        Err(error)
            if error
                .downcast_ref::<std::io::Error>()
                .is_some_and(|error| error.kind() == std::io::ErrorKind::BrokenPipe) =>
        {
            ExitCode::FAILURE
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
