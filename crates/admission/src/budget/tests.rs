use futures::{FutureExt, future::BoxFuture};
use tokio::time::advance;

use super::{
    accounts::{STALE_LINE, STALLED},
    *,
};

const SHAPE: Shape = Shape {
    name: "test",
    resource: Resource::Memory,
    capacity: 100,
    client_share: 100,
    reserve: Reserve { capacity: 8, per_connection: 2, longest_use: Some(Duration::from_secs(1)) },
    longest_wait: Duration::from_secs(60),
};

type Asking = BoxFuture<'static, Result<Permit, Busy>>;

/// A new connection of this client.
fn caller(client: u8) -> Caller {
    Caller::of_token(client)
}

fn ask(budget: &Budget, caller: &Caller, units: usize) -> Asking {
    let (budget, request) = (budget.clone(), caller.clone().into());
    async move { budget.take(&request, units).await }.boxed()
}

fn at_once(budget: &Budget, caller: &Caller, units: usize) -> Option<Permit> {
    ask(budget, caller, units).now_or_never()?.ok()
}

fn waiting(budget: &Budget, caller: &Caller, units: usize) -> Asking {
    let mut asking = ask(budget, caller, units);
    assert!((&mut asking).now_or_never().is_none());
    asking
}

/// The order in which `requests` run, if each takes a millisecond.
async fn order(requests: impl IntoIterator<Item = Asking>) -> Vec<usize> {
    let mut requests: Vec<_> = requests.into_iter().map(FutureExt::fuse).collect();
    let mut order = Vec::new();
    while let Some((index, _permit)) =
        requests.iter_mut().enumerate().find_map(|(at, asking)| Some((at, asking.now_or_never()?)))
    {
        advance(Duration::from_millis(1)).await;
        order.push(index);
    }
    order
}

#[tokio::test(start_paused = true)]
async fn a_light_client_goes_before_a_crowd_of_heavy_ones_and_all_are_served() {
    let budget = Budget::new(SHAPE);
    let full = at_once(&budget, &caller(0), 100);
    let mut requests =
        Vec::from_iter((1..=200).map(|client| waiting(&budget, &caller(client), 100)));
    requests.push(waiting(&budget, &caller(201), 3));
    drop(full);
    assert_eq!(order(requests).await, Vec::from_iter([200].into_iter().chain(0..200)));
}

#[tokio::test(start_paused = true)]
async fn clients_take_turns_however_many_connections_they_have() {
    let budget = Budget::new(SHAPE);
    let full = at_once(&budget, &caller(0), 100);
    let requests = [1, 1, 1, 2, 2, 3].map(|client| waiting(&budget, &caller(client), 100));
    drop(full);
    assert_eq!(order(requests).await, [0, 3, 5, 1, 4, 2]);
}

#[tokio::test(start_paused = true)]
async fn behind_one_address_a_connection_that_has_used_little_goes_first() {
    let (budget, heavy) = (Budget::new(SHAPE), caller(1));
    let earlier = at_once(&budget, &heavy, 100);
    advance(Duration::from_secs(1)).await;
    drop(earlier);
    let full = at_once(&budget, &caller(1), 100);
    let requests = [&heavy, &heavy, &caller(1)].map(|caller| waiting(&budget, caller, 60));
    drop(full);
    assert_eq!(order(requests).await, [2, 0, 1]);
}

#[tokio::test(start_paused = true)]
async fn heavy_use_of_a_budget_puts_a_client_behind_in_those_of_its_resource_and_in_no_other() {
    let earlier = at_once(&Budget::new(SHAPE), &caller(1), 100);
    advance(Duration::from_secs(1)).await;
    drop(earlier);
    for (resource, expected) in [(SHAPE.resource, [1, 0]), (Resource::Cpu, [0, 1])] {
        let budget = Budget::new(Shape { resource, ..SHAPE });
        let full = at_once(&budget, &caller(0), 100);
        let requests = [1, 2].map(|client| waiting(&budget, &caller(client), 100));
        drop(full);
        assert_eq!(order(requests).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_budget_keeps_no_account_of_a_caller_that_neither_holds_nor_waits() {
    let budget = Budget::new(SHAPE);
    let (full, nothing) = (at_once(&budget, &caller(0), 100), at_once(&budget, &caller(1), 0));
    assert!(budget.try_take(&caller(2), 50).is_err() && budget.claim(&caller(3), 50).is_none());
    assert!(budget.take_from_hoarders(&caller(4), 90, false).is_err());
    drop((waiting(&budget, &caller(5), 100), nothing, full));
    assert!(budget.accounts.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_waited_in_vain_is_refused_quickly_for_a_moment_and_others_are_not() {
    let budget = Budget::new(SHAPE);
    let _full = at_once(&budget, &caller(0), 100);
    let refused_after = async |client| {
        let start = Instant::now();
        assert_eq!(waiting(&budget, &caller(client), 100).await.err(), Some(Busy));
        start.elapsed()
    };
    for (client, expected) in [
        (1, SHAPE.longest_wait),
        (1, CROWDED_WAIT),
        (2, SHAPE.longest_wait),
        (1, SHAPE.longest_wait),
    ] {
        assert_eq!(refused_after(client).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_at_its_share_holds_up_nobody_else() {
    let budget = Budget::new(Shape { client_share: 50, ..SHAPE });
    let _share = at_once(&budget, &caller(1), 50).unwrap();
    let _more = waiting(&budget, &caller(1), 10);
    assert!(at_once(&budget, &caller(2), 50).is_some());
}

#[tokio::test(start_paused = true)]
async fn the_reserve_is_for_small_requests_from_connections_that_ask_for_little() {
    let (budget, regular) = (Budget::new(SHAPE), caller(1));
    let _full = at_once(&budget, &caller(1), 100).unwrap();
    assert!(at_once(&budget, &regular, 3).is_none());
    let small = at_once(&budget, &regular, 2).unwrap();
    assert!(at_once(&budget, &regular, 1).is_none());
    advance(Duration::from_secs(2)).await;
    drop(small);
    assert!(at_once(&budget, &regular, 1).is_none());

    let half: Vec<_> = std::iter::from_fn(|| at_once(&budget, &caller(1), 2)).collect();
    assert_eq!(half.len(), 2);
    assert!(at_once(&budget, &caller(2), 2).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_stale_line_is_served_newest_first_and_without_those_who_left() {
    let budget = Budget::new(SHAPE);
    let (full, join) = (at_once(&budget, &caller(0), 100), || waiting(&budget, &caller(1), 100));
    let mut requests = vec![join(), join()];
    advance(STALE_LINE * 2).await;
    requests.push(join());
    drop(join());
    drop(full);
    assert_eq!(order(requests).await, [2, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_waits_too_long_is_busy_and_leaves_nothing_behind() {
    let budget = Budget::new(SHAPE);
    let half = at_once(&budget, &caller(0), 50);
    assert_eq!(waiting(&budget, &caller(1), 100).await.err(), Some(Busy));
    assert!(at_once(&budget, &caller(2), 50).is_some());
    let granted_but_never_polled = waiting(&budget, &caller(1), 100);
    drop((half, granted_but_never_polled));
    assert!(at_once(&budget, &caller(2), 100).is_some());
}

#[tokio::test(start_paused = true)]
async fn room_for_a_reply_is_taken_only_from_a_connection_that_has_stopped_reading() {
    let (budget, slow, stalled) = (Budget::new(SHAPE), caller(1), caller(1));
    let _held = [&slow, &stalled].map(|caller| at_once(&budget, caller, 50));
    let reply = async || budget.take_from_hoarders(&caller(1), 40, false);
    assert!(reply().await.is_err());
    advance(STALLED).await;
    slow.connection.wrote(1 << 20);
    assert!(reply().await.is_ok());
    assert_eq!([slow, stalled].map(|it| it.connection.closing.is_cancelled()), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn large_unfinished_batches_leave_room_for_a_small_one_or_give_way_to_it() {
    let budget = Budget::new(Shape { capacity: 1_600, client_share: 800, ..SHAPE });
    // A batch of this client, with as many answers of that size as find room.
    let batch = async |client, answers, bytes| {
        let caller = caller(client);
        let mut unfinished = caller.connection.begin_batch();
        let take = || {
            let permit = budget.take_from_hoarders(&caller, bytes, false).ok()?;
            unfinished.add(bytes);
            Some(permit)
        };
        let permits: Vec<_> = std::iter::from_fn(take).take(answers).collect();
        (permits, caller.connection.closing.clone(), unfinished)
    };
    let large = [batch(1, 99, 10).await, batch(2, 99, 10).await];
    let is_closed = || large.iter().any(|(_, closing, _)| closing.is_cancelled());
    let mut small = Vec::new();
    for client in 3..12 {
        assert!(!is_closed(), "a batch was closed to make room for client {client}");
        small.push(batch(client, 5, 10).await);
        assert_eq!(small.last().unwrap().0.len(), 5, "client {client} found no room");
    }
    assert!(is_closed());
}

#[tokio::test(start_paused = true)]
async fn a_burst_waits_for_work_that_succeeds_and_not_for_work_that_fails() {
    let second = Duration::from_secs(1);
    let shape = Shape { reserve: Reserve::NONE, longest_wait: 9 * second / 2, ..SHAPE };
    for (burst, succeeds, served) in [(30, true, 30), (30, false, 5), (100, true, 61)] {
        let budget = Budget::new(shape);
        let read = async |client| {
            let turn = ask(&budget, &caller(client), 100).await.ok()?;
            tokio::time::sleep(second * 99 / 100).await;
            succeeds.then(|| turn.note_success());
            Some(())
        };
        let reads = futures::future::join_all((0..burst).map(read)).await;
        assert_eq!(reads.iter().flatten().count(), served);
    }
}
