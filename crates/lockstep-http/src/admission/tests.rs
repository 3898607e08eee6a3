use futures::FutureExt;
use futures::future::join_all;

use super::queue::{MAX_BURST_DURATION, MAX_BURST_FACTOR, MAX_DEFERRAL, SHEDDING_DIVISOR};
use super::*;
use crate::affinity::tests::create_affinity;

fn start_admission(permit_count: usize, max_waiting_searches: usize) -> SearchAdmission {
    let config = HttpConfig {
        max_concurrent_searches: permit_count,
        max_waiting_searches,
        ..HttpConfig::default()
    };
    SearchAdmission::start(&config, Arc::default()).unwrap()
}

/// Sends `count` searches of 1 ms at once, and returns how many were served.
async fn count_served(
    admission: &SearchAdmission,
    sender: Sender<'_>,
    has_waited: bool,
    count: usize,
) -> usize {
    let execute_search = async |_| {
        let _permit = admission.acquire_permit(sender, has_waited).await.ok()?;
        tokio::time::sleep(Duration::from_millis(1)).await;
        Some(())
    };
    join_all((0..count).map(execute_search)).await.iter().flatten().count()
}

#[test]
fn queue_limit_follows_bursts_and_overload() {
    const LIMIT: usize = 16;
    let queue = WaitQueue::new(LIMIT);
    let fill_queue = |now| Vec::from_iter(std::iter::from_fn(|| queue.try_enter(None, now)));
    let start_time = Instant::now();

    let mut guards = fill_queue(start_time);
    assert_eq!(queue.get_length(), LIMIT * MAX_BURST_FACTOR);

    for _ in 0..1000 {
        assert!(queue.try_enter(None, start_time).is_none());
    }
    guards.truncate(1);
    guards.extend(fill_queue(start_time));
    assert_eq!(queue.get_length(), LIMIT / SHEDDING_DIVISOR);

    guards.clear();
    for _ in 0..(SHEDDING_DIVISOR * MAX_BURST_FACTOR).ilog2() {
        queue.double_limit();
    }
    guards.push(queue.try_enter(None, start_time).unwrap());
    guards.extend(fill_queue(start_time + MAX_BURST_DURATION));
    assert_eq!(queue.get_length(), LIMIT);
}

#[tokio::test(start_paused = true)]
async fn bursts_below_the_capacity_are_served_after_an_overload() {
    let (admission, sender) = (start_admission(16, 256), Sender::default());
    // The slow search keeps the node from ever being entirely idle.
    let _slow_search_permit = admission.acquire_permit(sender, false).await.unwrap();
    assert_eq!(count_served(&admission, sender, false, 10_000).await, 15 + 256 * MAX_BURST_FACTOR);
    for _ in 0..10 {
        assert_eq!(count_served(&admission, sender, false, 128).await, 128);
    }
}

/// One permit serves 1,000 searches a second. After a burst of 64, `rate` arrive in each of three
/// seconds. Returns the latencies of those that were served.
async fn list_latencies_after_burst(rate: u32) -> Vec<Duration> {
    let admission = start_admission(1, 16);
    let execute_search = async |number: u32| {
        tokio::time::sleep(Duration::from_secs(number.saturating_sub(63).into()) / rate).await;
        let start_time = Instant::now();
        let is_served = count_served(&admission, Sender::default(), false, 1).await == 1;
        is_served.then(|| start_time.elapsed())
    };
    join_all((0..64 + 3 * rate).map(execute_search)).await.into_iter().flatten().collect()
}

#[tokio::test(start_paused = true)]
async fn a_backlog_does_not_delay_the_searches_after_it() {
    let latencies = list_latencies_after_burst(800).await;
    assert_eq!(latencies.len(), 64 + 2400);
    // In one FIFO queue, over 200 searches take longer.
    let slow_count = latencies.iter().filter(|latency| latency.as_millis() > 20).count();
    assert!(slow_count <= 64, "slow_count is {slow_count}");
}

#[tokio::test(start_paused = true)]
async fn deferred_searches_do_not_starve_on_a_saturated_node() {
    let max_latency = list_latencies_after_burst(1000).await.into_iter().max().unwrap();
    assert!(max_latency < MAX_DEFERRAL + Duration::from_millis(70), "{max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn more_searches_execute_at_once_while_the_node_is_paging() {
    let (admission, usage) = (start_admission(4, 8), Usage::default());
    let count_permits = |key_usage| {
        let sender = Sender { key_usage, token_hash: None };
        let acquire_permit = || admission.acquire_permit(sender, false).now_or_never();
        Vec::from_iter(std::iter::from_fn(acquire_permit)).len()
    };
    assert_eq!([None, Some(&usage)].map(count_permits), [4, 3]);
    admission.is_paging.store(true, Relaxed);
    assert_eq!([None, Some(&usage)].map(count_permits), [8, 6]);
}

#[tokio::test(start_paused = true)]
async fn searches_that_waited_for_a_task_are_never_refused_by_the_queue() {
    assert_eq!(count_served(&start_admission(4, 8), Sender::default(), true, 2000).await, 2000);
}

#[tokio::test(start_paused = true)]
async fn one_sender_takes_neither_every_permit_nor_the_whole_queue() {
    let (first_key, second_key) = (Usage::default(), Usage::default());
    let create_sender = |usage, token_hash| Sender { key_usage: Some(usage), token_hash };
    for (flooding, other) in [
        (create_sender(&first_key, None), create_sender(&second_key, None)),
        (create_sender(&first_key, Some(1)), create_sender(&first_key, Some(2))),
    ] {
        let admission = start_admission(4, 8);
        let (mut permits, mut waiting_searches) = (Vec::new(), Vec::new());
        loop {
            let mut search = admission.acquire_permit(flooding, false).boxed();
            match (&mut search).now_or_never() {
                Some(Ok(permit)) => permits.push(permit),
                Some(Err(_)) => break,
                None => waiting_searches.push(search),
            }
        }
        assert!(admission.check_capacity(flooding).is_err());
        // One search finds a free permit. Although the queue is full, half of its limit may wait for
        // that one, and none of them is deferred.
        let started_at = Instant::now();
        assert_eq!(count_served(&admission, other, false, 6).await, 5);
        assert_eq!(started_at.elapsed(), Duration::from_millis(5));
    }
}

#[tokio::test(start_paused = true)]
async fn a_permit_passes_to_a_similar_search_unless_an_earlier_one_is_much_older() {
    let (admission, order) = (start_admission(1, 64), std::cell::RefCell::new(Vec::new()));
    let searches = [("a", 0), ("b", 1), ("a", 2), ("b", 3), ("a", 4), ("a", 15), ("b", 16)];
    let execute_search = async |(index_uid, arrival_ms)| {
        tokio::time::sleep(Duration::from_millis(arrival_ms)).await;
        let affinity = Some(create_affinity(index_uid, "{}"));
        let _permit =
            admission.acquire_permit_with_affinity(Sender::default(), false, affinity).await;
        order.borrow_mut().push(arrival_ms);
        tokio::time::sleep(Duration::from_millis(20)).await;
    };
    join_all(searches.map(execute_search)).await;
    assert_eq!(order.into_inner(), [0, 2, 4, 1, 3, 16, 15]);
}

#[test]
fn refusals_of_one_sender_shrink_no_other_share() {
    let (queue, now) = (WaitQueue::new(64), Instant::now());
    let (flooding, other) = (Usage::default(), Usage::default());
    let fill_queue =
        |usage| Vec::from_iter(std::iter::from_fn(|| queue.try_enter(Some(usage), now)));
    let guards = fill_queue(&flooding);
    (0..10_000).for_each(|_| assert!(queue.try_enter(Some(&flooding), now).is_none()));
    drop(guards);
    let guards = [fill_queue(&flooding), fill_queue(&other)];
    assert_eq!(guards.map(|guards| guards.len()), [64 / SHEDDING_DIVISOR, 32]);
}

#[tokio::test(start_paused = true)]
async fn immediate_retries_cause_a_bounded_number_of_refusals() {
    assert_bounded_refusals(100).await;
    assert_bounded_refusals(1500).await;
}

async fn assert_bounded_refusals(client_count: usize) {
    let admission = start_admission(1, 8);
    let counts = std::cell::RefCell::new([0, 0]);
    let run_client = async |_| loop {
        let is_refused = count_served(&admission, Sender::default(), false, 1).await == 0;
        counts.borrow_mut()[usize::from(is_refused)] += 1;
        if is_refused {
            admission.pace_refusal().await;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let _: Result<Vec<()>, _> =
        timeout(Duration::from_secs(10), join_all((0..client_count).map(run_client))).await;
    let [admission_count, refusal_count] = counts.into_inner();
    assert!(admission_count >= 9990, "admission_count is {admission_count}");
    // Without pacing, there are almost 100 refusals per admission.
    assert!(refusal_count <= 2 * admission_count, "refusal_count is {refusal_count}");
}

#[tokio::test(start_paused = true)]
async fn refusals_are_immediate_without_a_retry_storm() {
    let admission = start_admission(1, 8);
    let counts = std::cell::RefCell::new([0, 0]);
    let run_client = async |_| loop {
        let start_time = Instant::now();
        let is_refused = count_served(&admission, Sender::default(), false, 1).await == 0;
        counts.borrow_mut()[usize::from(is_refused)] += 1;
        if is_refused {
            admission.pace_refusal().await;
            assert_eq!(start_time.elapsed(), Duration::ZERO);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let _: Result<Vec<()>, _> =
        timeout(Duration::from_secs(10), join_all((0..150).map(run_client))).await;
    let [admission_count, refusal_count] = counts.into_inner();
    assert!(admission_count >= 9990, "admission_count is {admission_count}");
    assert!(refusal_count > 2 * admission_count, "refusal_count is {refusal_count}");
}

#[test]
fn large_responses_draw_on_the_memory_budget_until_they_are_sent() {
    let config = HttpConfig { memory_budget: MemoryBudget::new(8 << 20), ..HttpConfig::default() };
    let admission = SearchAdmission::start(&config, Arc::default()).unwrap();
    let admit = |size_bytes| admission.admit_response(vec![0; size_bytes]);
    let unsent_response = admit(8 << 20).unwrap();
    assert!(admit(MAX_SMALL_RESPONSE_BYTES).is_ok());
    assert!(admit(MAX_SMALL_RESPONSE_BYTES + 1).is_err());
    drop(unsent_response);
    assert!(admit(MAX_SMALL_RESPONSE_BYTES + 1).is_ok());
}
