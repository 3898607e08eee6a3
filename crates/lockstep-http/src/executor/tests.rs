use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Barrier, mpsc};

use futures::executor::block_on;
use futures::future::join_all;
use lockstep_cores::{Job, JobClass, yield_core};

use tokio::sync::Semaphore;

use super::*;
use crate::affinity::tests::create_affinity;

#[test]
fn spare_workers_replace_stalled_workers() {
    let executor = Executor::start_workers(CoreScheduler::new(1), 4).unwrap();
    let barrier = Arc::new(Barrier::new(4));
    let spawn_blocked_task = |delay_ms| {
        let barrier = barrier.clone();
        executor.spawn_task(async move {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            barrier.wait().is_leader()
        })
    };
    let outputs = block_on(join_all([0, 0, 20, 40].map(spawn_blocked_task)));
    assert_eq!(outputs.iter().filter(|&&output| output == Some(true)).count(), 1);
}

#[test]
fn ready_tasks_run_before_blocking_tasks_and_cannot_starve_them() {
    let executor = Executor::start_workers(CoreScheduler::new(1), 1).unwrap();
    let (sender, receiver) = mpsc::channel();
    let spawner = executor.clone();
    let spawn_tasks = async move {
        // The next round then begins with all of the spawned tasks.
        yield_to_io().await;
        let spawn_reporter = |name: &'static str, is_blocking| {
            let sender = sender.clone();
            let report = async move {
                if is_blocking {
                    yield_to_io().await;
                }
                sender.send(name)
            };
            spawner.spawn_task(report).detach();
        };
        spawn_reporter("first search", true);
        spawn_reporter("second search", true);
        spawn_reporter("health check", false);
        loop {
            tokio::task::yield_now().await;
        }
    };
    let _always_ready_task: Task<Option<()>> = executor.spawn_task(spawn_tasks);
    let names = Vec::from_iter(receiver.iter().take(3));
    assert_eq!(names, ["health check", "first search", "second search"]);
}

#[test]
fn responses_wait_for_one_batch_interval_and_not_for_a_whole_backlog() {
    const SEARCH_COUNT: usize = 40;
    let executor = Executor::start_workers(CoreScheduler::new(1), 1).unwrap();
    let (permits, started_count) = (Arc::new(Semaphore::new(2)), Arc::new(AtomicU32::new(0)));
    let spawn_search = |_| {
        let (permits, started_count) = (permits.clone(), started_count.clone());
        executor.spawn_task(async move {
            let admission = async { (permits.acquire().await, yield_to_io().await) };
            let permit = wait_for_turn(admission).await;
            let number = started_count.fetch_add(1, Relaxed) + 1;
            thread::sleep(DRIVER_POLL_INTERVAL / 4);
            drop(permit);
            yield_to_searches().await;
            started_count.load(Relaxed) - number
        })
    };
    let passing_counts = block_on(join_all((0..SEARCH_COUNT).map(spawn_search)));
    assert!(passing_counts.iter().all(|count| count.unwrap() <= 4), "{passing_counts:?}");
}

#[test]
fn a_worker_prefers_similar_searches_but_passes_none_that_has_not_waited() {
    let executor = Executor::start_workers(CoreScheduler::new(1), 1).unwrap();
    let (sender, receiver) = mpsc::channel();
    let (spawner, arrival_time) = (executor.clone(), tokio::time::Instant::now());
    let spawn_searches = async move {
        // The next round then begins with all of the spawned tasks.
        yield_to_io().await;
        let index_uids = [Some("a"), Some("b"), Some("a"), None, Some("a"), Some("b"), Some("a")];
        for (number, index_uid) in index_uids.into_iter().enumerate() {
            let affinity = index_uid.map(|uid| create_affinity(uid, "{}"));
            let ticket = affinity.map(|affinity| QueueTicket { affinity, arrival_time });
            let sender = sender.clone();
            let search = wait_with_ticket(ticket, yield_to_io()).map(move |()| sender.send(number));
            spawner.spawn_task(search).detach();
        }
    };
    executor.spawn_task(spawn_searches).detach();
    assert_eq!(Vec::from_iter(receiver), [0, 2, 1, 3, 4, 6, 5]);
}

#[test]
fn panic_ends_only_its_task() {
    let executor = Executor::start_workers(CoreScheduler::new(1), 1).unwrap();
    assert_eq!(block_on(executor.spawn_task(async { panic!("expected") })), None::<()>);
    assert_eq!(block_on(executor.spawn_task(async { 7 })), Some(7));
}

#[test]
fn loses_no_wake_from_other_threads_or_tasks() {
    let executor = Executor::start_workers(CoreScheduler::new(3), 6).unwrap();
    let run_client = || {
        for number in 0..5000 {
            let spawner = executor.clone();
            let task = executor.spawn_task(async move {
                yield_to_io().await;
                spawner.spawn_task(async move { number }).await
            });
            assert_eq!(block_on(task), Some(Some(number)));
        }
    };
    thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(run_client))));
}

const WORK_UNIT: Duration = Duration::from_micros(200);

/// Uses `WORK_UNIT` of CPU time.
fn run_work_unit() {
    let read_cpu_time = || {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call only writes `time`.
        unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    };
    let end = read_cpu_time() + WORK_UNIT;
    while read_cpu_time() < end {}
}

/// Under a CPU quota the machine has more CPUs than the scheduler has cores, and using them would have
/// the kernel throttle the searches. The bounds are on CPU time, so a busy machine cannot fail them.
#[test]
fn a_job_beside_saturating_searches_progresses_within_the_cpu_quota() {
    const CORE_COUNT: u32 = 2;
    const JOB_UNIT_COUNT: u32 = 1200;
    let cores = CoreScheduler::new(CORE_COUNT as usize);
    let executor = Executor::start_workers(cores.clone(), CORE_COUNT as usize).unwrap();
    let (start_time, search_count) = (Instant::now(), Arc::new(AtomicU32::new(0)));
    let spawn_searches = |_| {
        let search_count = search_count.clone();
        executor.spawn_task(async move {
            loop {
                yield_to_io().await;
                run_work_unit();
                search_count.fetch_add(1, Relaxed);
            }
        })
    };
    let _searches: Vec<Task<Option<()>>> = (0..8).map(spawn_searches).collect();
    let job = Job::with_scheduler(cores, JobClass::Awaited);
    let run_units = || {
        for _ in 0..JOB_UNIT_COUNT / 4 {
            run_work_unit();
            yield_core();
        }
    };
    thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(|| job.run(run_units)))));
    let search_count = search_count.load(Relaxed);
    let (cpu_time, elapsed) = (WORK_UNIT * (search_count + JOB_UNIT_COUNT), start_time.elapsed());
    assert!(cpu_time < elapsed * CORE_COUNT * 11 / 10, "{cpu_time:?} of CPU time in {elapsed:?}");
    let expected_count = f64::from(JOB_UNIT_COUNT) * (1.0 / JobClass::Awaited.get_share() - 1.0);
    assert!(
        f64::from(search_count) > expected_count / 2.0,
        "only {search_count} searches ran beside the job"
    );
}

/// The kernel divides the cores equally among the runnable threads, and a spare worker joins those
/// for each slow search. The searches here never end, so no timing affects their number.
#[test]
fn a_job_keeps_its_share_beside_slow_searches() {
    const CORE_COUNT: usize = 2;
    const SEARCH_COUNT: u32 = 6;
    let cores = CoreScheduler::new(CORE_COUNT);
    let executor = Executor::start_workers(cores.clone(), 8).unwrap();
    let (started_count, has_ended) =
        (Arc::new(AtomicU32::new(0)), Arc::new(AtomicBool::new(false)));
    let spawn_search = |_| {
        let (started_count, has_ended) = (started_count.clone(), has_ended.clone());
        executor.spawn_task(async move {
            yield_to_io().await;
            started_count.fetch_add(1, Relaxed);
            while !has_ended.load(Relaxed) {
                run_work_unit();
            }
        })
    };
    let get_share = || {
        let holder_count = cores.get_guaranteed_cores();
        holder_count / f64::from(CORE_COUNT as u32 + started_count.load(Relaxed))
    };
    let has_share = || get_share() >= JobClass::Awaited.get_share() * 0.99;
    let has_all_searches = || started_count.load(Relaxed) == SEARCH_COUNT;
    let (is_satisfied, share) = Job::with_scheduler(cores.clone(), JobClass::Awaited).run(|| {
        let _searches = Vec::from_iter((0..SEARCH_COUNT).map(spawn_search));
        let deadline = Instant::now() + Duration::from_secs(60);
        while !(has_all_searches() && has_share()) && Instant::now() < deadline {
            run_work_unit();
            yield_core();
        }
        (has_all_searches() && has_share(), get_share())
    });
    has_ended.store(true, Relaxed);
    assert!(is_satisfied, "the job gets {share} beside {started_count:?} searches");
}
