//! Callers in front of a gate, a quick first stage and a slow second one, in simulated time.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
};

use futures::{StreamExt, future::join_all, stream};

use super::*;

const SHAPE: GateShape = GateShape {
    delay: Duration::from_millis(200),
    patience: Duration::from_millis(700),
    light_per_s: 4_000.0,
    capacity: 32_768,
};
const DELAY_AHEAD: Duration = Duration::from_millis(800);
const STEP: Duration = Duration::from_millis(10);
const STEPS_PER_S: usize = 100;

/// The rate of a stage or a caller, at each time in seconds.
type Plan<'a> = &'a dyn Fn(f64) -> usize;

/// How far away the first stage is. The gate learns the time of one trip, and work takes one or two.
#[derive(Clone, Copy, Debug)]
struct Far {
    trip_ms: u64,
    trips: u32,
}

const NEAR: Far = Far { trip_ms: 0, trips: 1 };

/// Both ways in which work can take this long.
fn taking(ms: u64) -> [Far; 2] {
    [1, 2].map(|trips| Far { trip_ms: ms / u64::from(trips), trips })
}

struct Node {
    gate: Gate,
    start: Instant,
    first: RefCell<VecDeque<(Ticket, Instant)>>,
    second: RefCell<VecDeque<(usize, Instant)>>,
    totals: Cell<(u64, u64)>,
    ahead: RefCell<Window>,
    /// When each group was served, its units, and how long it took.
    served: RefCell<Vec<(f64, usize, f64)>>,
}

struct Outcome {
    served: Vec<(f64, usize, f64)>,
    /// For each client, the times at which it was turned away.
    shed: Vec<Vec<f64>>,
}

impl Outcome {
    fn served_per_s(&self, from_s: f64, to_s: f64) -> f64 {
        let within = self.served.iter().filter(|(at, ..)| (from_s..to_s).contains(at));
        within.map(|(_, units, _)| *units as f64).sum::<f64>() / (to_s - from_s)
    }

    fn longest_s(&self) -> f64 {
        self.served.iter().map(|(.., took)| *took).fold(0.0, f64::max)
    }
}

impl Node {
    fn seconds(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    fn room_ahead(&self) -> usize {
        let is_shedding = self.gate.state.lock().shedding.goes_on(Instant::now());
        self.ahead.borrow_mut().fill(DELAY_AHEAD, is_shedding, Instant::now()).room()
    }

    async fn serve(&self, [first, second]: [Plan<'_>; 2], Far { trip_ms, trips }: Far) {
        let (mut credit, trip) = ([0; 2], Duration::from_millis(trip_ms));
        let distance = trips * trip;
        loop {
            sleep(STEP).await;
            for (credit, per_s) in credit.iter_mut().zip([first, second]) {
                *credit = (*credit).min(64) + per_s(self.seconds()) / STEPS_PER_S;
            }
            let (mut arrived, mut served) = self.totals.get();
            while let Some((ticket, at)) = (self.first.borrow_mut())
                .pop_front_if(|(ticket, at)| ticket.units <= credit[0] && at.elapsed() >= distance)
            {
                (credit[0], arrived) = (credit[0] - ticket.units, arrived + ticket.units as u64);
                ticket.note_service(trip, 1);
                self.second.borrow_mut().push_back((ticket.units, at));
            }
            while let Some((units, at)) =
                self.second.borrow_mut().pop_front_if(|(units, _)| *units <= credit[1])
            {
                (credit[1], served) = (credit[1] - units, served + units as u64);
                self.served.borrow_mut().push((self.seconds(), units, at.elapsed().as_secs_f64()));
            }
            self.totals.set((arrived, served));
            self.ahead.borrow_mut().note(arrived, served, Instant::now());
        }
    }

    /// Returns whether all of it got in.
    async fn request(&self, caller: &Caller, units: usize) -> bool {
        let visit = self.gate.arrive(caller, units);
        let mut groups = Vec::from_iter((0..units).step_by(64).map(|at| 64.min(units - at)));
        while !groups.is_empty() {
            let tickets = visit.enter(&groups, || self.room_ahead()).await;
            if tickets.is_empty() {
                visit.note_shed();
                return false;
            }
            groups.drain(..tickets.len());
            self.first.borrow_mut().extend(tickets.into_iter().map(|it| (it, Instant::now())));
        }
        true
    }

    async fn offer(&self, seconds: usize, &(client, connections, per_s): &Sender<'_>) -> Vec<f64> {
        let caller = |_| Caller::of_token(client);
        let callers = Vec::from_iter((0..connections).map(caller));
        let beats = stream::iter(callers.iter().cycle()).take(seconds * STEPS_PER_S);
        let requests = beats.then(|caller| async move { (sleep(STEP).await, caller).1 });
        let shed = requests.map(async |caller: &Caller| {
            let units = per_s(self.seconds()) / STEPS_PER_S;
            (!self.request(caller, units).await).then(|| self.seconds())
        });
        shed.buffer_unordered(1_000).filter_map(std::future::ready).collect().await
    }
}

/// A client, how many connections it takes turns with, and its rate.
type Sender<'a> = (u8, usize, Plan<'a>);

async fn play(seconds: usize, stages: [Plan<'_>; 2], far: Far, all: &[Sender<'_>]) -> Outcome {
    let (first, second, totals, ahead, served) = Default::default();
    let (gate, start) = (Gate::new(SHAPE), Instant::now());
    let node = Node { gate, start, first, second, totals, ahead, served };
    let shed = tokio::select! {
        () = node.serve(stages, far) => unreachable!(),
        shed = join_all(all.iter().map(|sender| node.offer(seconds, sender))) => shed,
    };
    Outcome { served: node.served.take(), shed }
}

#[tokio::test(start_paused = true)]
async fn an_overload_of_either_stage_keeps_its_rate_and_a_short_delay_and_ends_at_once() {
    // The second stage pauses for each block.
    let pausing = |at: f64| if at % 2.0 < 0.4 { 0 } else { 12_500 };
    let stages: [[Plan; 2]; 2] = [[&|_| 50_000, &pausing], [&|_| 10_000, &|_| 50_000]];
    for stages in stages {
        for offered in [12_000, 30_000, 100_000] {
            let load = |at| if (5.0..35.0).contains(&at) { offered } else { 6_000 };
            let outcome = play(45, stages, NEAR, &[(0, 8, &load)]).await;
            let (per_s, longest_s) = (outcome.served_per_s(10.0, 34.0), outcome.longest_s());
            assert!(per_s > 9_500.0 && longest_s < 1.8, "{offered}: {per_s}/s, {longest_s} s");
            assert!((34.0..36.0).contains(outcome.shed[0].last().unwrap()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn modest_callers_are_never_shed_beside_a_flood_even_at_its_address_and_in_a_stall() {
    let stalling = |at| if (10.0..13.0).contains(&at) { 0 } else { 10_000 };
    for connections in [1, 30, 3_000] {
        let all: [Sender; 3] = [(0, connections, &|_| 100_000), (0, 1, &|_| 100), (1, 1, &|_| 500)];
        let shed = play(30, [&|_| 50_000, &stalling], NEAR, &all).await.shed;
        assert_eq!(shed.iter().map(Vec::is_empty).collect::<Vec<_>>(), [false, true, true]);
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_shed_for_a_sudden_load_an_election_a_distance_or_a_fault_at_a_light_load() {
    let stalls =
        |length_s: f64| move |at| if (5.0..5.0 + length_s).contains(&at) { 0 } else { 45_000 };
    let (election, takeover, outage) = (stalls(0.6), stalls(1.2), stalls(15.0));
    let [one_trip, two_trips] = taking(400);
    let cases: [([Plan; 2], _, _); 5] = [
        ([&election, &|_| 45_000], NEAR, 25_000),
        ([&|_| 45_000, &takeover], NEAR, 25_000),
        ([&|_| 45_000, &|_| 45_000], one_trip, 25_000),
        ([&|_| 45_000, &|_| 45_000], two_trips, 25_000),
        ([&|_| 45_000, &outage], NEAR, 3_000),
    ];
    for (case, (stages, far, per_s)) in cases.into_iter().enumerate() {
        let shed = play(30, stages, far, &[(0, 8, &|_| per_s)]).await.shed;
        assert_eq!(shed, [[0.0; 0]], "case {case}");
    }
}

#[tokio::test(start_paused = true)]
async fn near_the_highest_rate_nothing_is_shed_when_a_stage_stops_or_crawls_for_two_seconds() {
    for (length_s, meanwhile) in [(1.0, 0), (2.0, 0), (2.0, 1_250)] {
        let hit = |at| if (10.0..10.0 + length_s).contains(&at) { meanwhile } else { 12_500 };
        let cases: [[Plan; 2]; 2] = [[&hit, &|_| 12_500], [&|_| 12_500, &hit]];
        for (stage, stages) in cases.into_iter().enumerate() {
            let outcome = play(40, stages, NEAR, &[(0, 8, &|_| 10_000)]).await;
            assert_eq!(outcome.shed, [[0.0; 0]], "stage {stage}, for {length_s} s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_election_whose_backlog_is_more_than_the_capacity_sheds_nothing() {
    let hit = |at| if (10.0..11.5).contains(&at) { 0 } else { 100_000 };
    for far in taking(150) {
        let outcome = play(20, [&hit, &|_| 100_000], far, &[(0, 8, &|_| 50_000)]).await;
        assert_eq!(outcome.shed, [[0.0; 0]], "{far:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn shedding_ends_with_its_overload_though_the_log_is_far_away() {
    let load = |at| if (5.0..10.0).contains(&at) { 100_000 } else { 20_000 };
    for far in taking(300) {
        let outcome = play(40, [&|_| 40_000, &|_| 40_000], far, &[(0, 8, &load)]).await;
        let last = outcome.shed[0].last().unwrap();
        assert!((9.0..13.0).contains(last), "{far:?}: {last}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_distance_adds_two_trips_to_the_wait_in_an_overload() {
    let longest_s = async |far| {
        let mut outcome = play(30, [&|_| 10_000, &|_| 50_000], far, &[(0, 8, &|_| 30_000)]).await;
        outcome.served.retain(|(at, ..)| *at > 20.0);
        outcome.longest_s()
    };
    let added_s = longest_s(Far { trip_ms: 300, trips: 1 }).await - longest_s(NEAR).await;
    assert!((0.55..0.65).contains(&added_s), "{added_s} s");
}

#[tokio::test(start_paused = true)]
async fn an_overload_that_follows_a_stall_does_not_keep_its_backlog() {
    let hit = |at| if (10.0..12.0).contains(&at) { 0 } else { 12_500 };
    let load = |at| if at < 12.0 { 10_000 } else { 30_000 };
    let mut outcome = play(50, [&|_| 50_000, &hit], NEAR, &[(0, 8, &load)]).await;
    assert!(outcome.longest_s() < 3.5, "{} s", outcome.longest_s());
    outcome.served.retain(|(at, ..)| *at > 30.0);
    assert!(outcome.longest_s() < 1.2, "{} s", outcome.longest_s());
}

#[tokio::test(start_paused = true)]
async fn a_request_of_up_to_sixteen_groups_gets_in_whole_or_not_at_all() {
    let (gate, mut held) = (Gate::new(SHAPE), Vec::new());
    for _ in 0..100 {
        held.push(gate.arrive(&Caller::default(), 1_000).enter(&[100; 10], || usize::MAX).await);
    }
    let mut counts = Vec::from_iter(held.iter().map(Vec::len));
    counts.sort_unstable();
    counts.dedup();
    assert_eq!(counts, [0, 10]);
}

#[tokio::test(start_paused = true)]
async fn a_first_stage_that_has_stopped_holds_a_bounded_amount_even_at_a_light_load() {
    let outcome = play(30, [&|_| 0, &|_| 0], NEAR, &[(0, 8, &|_| 3_000)]).await;
    assert!((10.0..15.0).contains(&outcome.shed[0][0]));
}

#[tokio::test(start_paused = true)]
async fn a_flood_takes_no_more_than_the_capacity_and_leaves_some_for_a_modest_caller() {
    let (gate, mut held) = (Gate::new(SHAPE), Vec::new());
    let [flood, modest] = [0, 1].map(Caller::of_token);
    let enter =
        async |caller, units| gate.arrive(caller, units).enter(&[units], || usize::MAX).await;
    for _ in 0..100 {
        let burst = join_all((0..500).map(|_| enter(&flood, 64))).await;
        held.extend(burst.into_iter().flatten());
    }
    assert!(64 * held.len() <= SHAPE.capacity, "{} are inside", 64 * held.len());
    assert_eq!(enter(&modest, 1).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn only_a_request_like_one_that_was_just_shed_may_follow_it() {
    let (gate, flood) = (Gate::new(SHAPE), Caller::of_token(1));
    let may_follow = |caller: &Caller, units| gate.arrive(caller, units).may_follow_shed();
    (0..1_000).for_each(|_| _ = gate.arrive(&flood, 1));
    gate.arrive(&flood, 1_000).note_shed();
    assert!(may_follow(&flood, 100) && !may_follow(&flood, 10));
    assert!(
        !may_follow(&Caller::of_token(2), 100),
        "a flood makes others' sends wait for no nonce"
    );

    gate.arrive(&Caller::of_token(3), 1).note_shed();
    gate.arrive(&flood, 1_000).note_shed();
    assert!(may_follow(&Caller::of_token(4), 1));
    sleep(crate::SHEDDING_LASTS).await;
    assert!(!may_follow(&Caller::of_token(5), 1));
}

#[tokio::test(start_paused = true)]
async fn the_time_that_work_may_take_stays_bounded_however_long_the_gate_is_idle() {
    let (gate, trip) = (Gate::new(SHAPE), Duration::from_millis(100));
    gate.arrive(&Caller::default(), 1).enter(&[1], || usize::MAX).await[0].note_service(trip, 4);
    for _ in 0..3_600 {
        assert!(gate.time_inside() <= SHAPE.delay + 5 * trip);
        sleep(Duration::from_secs(1)).await;
    }
}
