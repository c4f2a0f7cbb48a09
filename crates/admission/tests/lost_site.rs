//! One rpc node's gate when the leaders' site is lost, with wallets that resend, in simulated time.
//!
//! The log stops, and comes back further away. The node also gets its share of the lost nodes' load,
//! beginning with all that they had left unanswered.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    mem::take,
    rc::Rc,
    time::Duration,
};

use alloy_primitives::B256;
use futures::{StreamExt, channel::mpsc};
use kestrel_admission::{Caller, Full, Gate, GateShape, Resends, SHEDDING_LASTS, TOGETHER, Window};
use kestrel_virtual_time as _;
use tokio::{
    task::{LocalSet, spawn_local},
    time::{Instant, sleep, sleep_until},
};

const SHAPE: GateShape = GateShape {
    delay: Duration::from_millis(200),
    patience: Duration::from_millis(700),
    light_per_s: 4_000.0,
    capacity: 32_768,
};
const STEP_S: f64 = 0.01;
const LOST_AT_S: f64 = 10.0;
const END_S: f64 = 70.0;
/// Six nodes share the load, and then four. The balancer takes this long to notice.
const NODES: [f64; 2] = [6.0, 4.0];
const GROWTH: f64 = NODES[0] / NODES[1];
const MOVED_AFTER_S: f64 = 0.9;
const RESEND_AFTER_S: f64 = 1.0;
const SLOW_ANSWER_S: f64 = 1.5;
const CHECK_QUEUE_TIME: Duration = Duration::from_secs(1);
const GROUP: usize = 64;
const GROUPS_IN_APPEND: usize = 64;
const USUAL_BATCH: usize = 1_000;

#[derive(Clone, Copy, Debug)]
struct Loss {
    /// What the node is offered before the loss.
    per_s: f64,
    /// What it can check, over what it is offered after the loss.
    headroom: f64,
    pause_s: f64,
    /// The quickest append before the loss, and after it.
    append_s: [f64; 2],
    /// The wallets' sends leave at each step, or only once there are this many.
    least_batch: usize,
    /// Whether the log also stands still for 0.5 s in each 0.7 s, for the first 10 s.
    has_slow_disk: bool,
    /// Among how many nodes a send moves when it is sent again.
    nodes_in_turn: usize,
}

/// A send's hash, and when its wallet first sent it.
type Send = (B256, f64);

struct Node {
    loss: Loss,
    start: Instant,
    caller: Caller,
    gate: Gate,
    resends: Resends,
    checker_free_at_s: Cell<f64>,
    /// The records that have been appended, and executed.
    totals: Cell<(u64, u64)>,
    execution: RefCell<Window>,
    /// By the step in which they are due.
    to_resend: RefCell<BTreeMap<usize, Vec<Send>>>,
    outcome: RefCell<Outcome>,
}

#[derive(Debug, Default)]
struct Outcome {
    shed: usize,
    last_shed_s: f64,
    /// From the first try until the log has it.
    longest_wait_s: f64,
}

impl Node {
    fn now_s(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    async fn until(&self, at_s: f64) {
        sleep_until(self.start + Duration::from_secs_f64(at_s)).await;
    }

    fn room_ahead(&self) -> usize {
        let since_shed_s = self.now_s() - self.outcome.borrow().last_shed_s;
        let is_shedding = since_shed_s < SHEDDING_LASTS.as_secs_f64() && self.now_s() > LOST_AT_S;
        let delay = Duration::from_millis(if is_shedding { 700 } else { 800 });
        self.execution.borrow_mut().fill(delay, is_shedding, Instant::now()).room()
    }

    /// Execution pauses for each block, and for as long as the log while the builders change over.
    fn execute(&self) {
        let (Loss { per_s, headroom, pause_s, .. }, now_s) = (self.loss, self.now_s());
        let is_paused =
            now_s % 2.0 < 0.2 || (LOST_AT_S..LOST_AT_S + pause_s + 0.3).contains(&now_s);
        let pace = if is_paused { 0.0 } else { per_s * NODES[0] * headroom * STEP_S / 0.9 };
        let (appended, executed) = self.totals.get();
        let executed = appended.min(executed + pace as u64);
        self.totals.set((appended, executed));
        self.execution.borrow_mut().note(appended, executed, Instant::now());
        self.room_ahead();
    }

    async fn append(&self) {
        let (Loss { pause_s, append_s: [near_s, far_s], .. }, now_s) = (self.loss, self.now_s());
        let jitter = 1.0 + 0.4 * (now_s * 7.0).fract();
        let done_s = match now_s + near_s < LOST_AT_S {
            true => now_s + near_s * jitter,
            false => now_s.max(LOST_AT_S + pause_s) + far_s * jitter,
        };
        let since_s = done_s - LOST_AT_S;
        let is_stuck =
            self.loss.has_slow_disk && (0.0..10.0).contains(&since_s) && since_s % 0.7 < 0.5;
        self.until(if is_stuck { done_s + 0.5 - since_s % 0.7 } else { done_s }).await;
        if now_s < LOST_AT_S + pause_s && done_s > LOST_AT_S + pause_s {
            self.gate.forget_distance();
        }
    }

    /// Returns how many the gate let in. A batch's first wave is appended ahead of the rest.
    async fn send(&self, sends: &[Send]) -> usize {
        let visit = self.gate.arrive(&self.caller, sends.len());
        let visit = if self.resends.has_line(self.caller.client) { visit.in_line() } else { visit };
        let groups = Vec::from_iter(sends.chunks(GROUP).map(<[_]>::len));
        let (checked, to_append) = mpsc::unbounded();
        let entering = async {
            let (checked, mut entered) = (checked, 0);
            while let tickets = visit.enter(&groups[entered..], || self.room_ahead()).await
                && !tickets.is_empty()
            {
                let checks_per_s = self.loss.per_s * GROWTH * self.loss.headroom;
                let latest_s = self.now_s() + (CHECK_QUEUE_TIME + visit.stall()).as_secs_f64();
                for ticket in tickets {
                    let began_s = self.checker_free_at_s.get().max(self.now_s());
                    if began_s > latest_s {
                        return entered;
                    }
                    self.checker_free_at_s.set(began_s + groups[entered] as f64 / checks_per_s);
                    checked
                        .unbounded_send((ticket, entered, self.checker_free_at_s.get()))
                        .unwrap();
                    entered += 1;
                }
            }
            entered
        };
        let checking = async {
            let entered = entering.await;
            if entered < groups.len() {
                visit.note_shed();
            }
            sends.len().min(entered * GROUP)
        };
        let appending = async {
            let (mut waves, mut appends) = (to_append.ready_chunks(GROUPS_IN_APPEND), 0);
            while let Some(mut gathered) = waves.next().await {
                let rest =
                    gathered.split_off(if appends == 0 { TOGETHER.min(gathered.len()) } else { 0 });
                for wave in [gathered, rest].into_iter().filter(|it| !it.is_empty()) {
                    self.until(wave[wave.len() - 1].2).await;
                    let started = Instant::now();
                    self.append().await;
                    appends += 1;
                    for (ticket, group, _) in wave {
                        ticket.note_service(started.elapsed(), appends);
                        self.note_appended(&sends[group * GROUP..][..groups[group]]);
                    }
                }
            }
        };
        tokio::join!(checking, appending).0
    }

    fn note_appended(&self, sends: &[Send]) {
        // The other nodes do the same.
        let records = sends.len() as f64 * NODES[usize::from(self.now_s() > LOST_AT_S)];
        self.totals.update(|(appended, executed)| (appended + records as u64, executed));
        let (outcome, now_s) = (&mut *self.outcome.borrow_mut(), self.now_s());
        let waits = sends.iter().map(|(_, first_s)| now_s - first_s);
        outcome.longest_wait_s = waits.fold(outcome.longest_wait_s, f64::max);
    }

    /// Requests go to the nodes in turn. This one stands for them all, so each knows a send by another hash.
    async fn request(self: Rc<Self>, sends: Vec<Send>, turn: usize) {
        let node = B256::right_padding_from(&[0, 0, 0, 0, (turn % self.loss.nodes_in_turn) as u8]);
        let (client, hashes) =
            (self.caller.client, Vec::from_iter(sends.iter().map(|it| it.0 ^ node)));
        let has_line = self.resends.has_line(client);
        let has_room = self.gate.has_spare_room(self.room_ahead());
        let call = || self.resends.call(client, &hashes, has_room).count;
        let called = if has_line { call() } else { sends.len() };
        let taken = self.send(&sends[..called]).await;
        if taken == sends.len() {
            return;
        }
        self.resends.note_shed(
            client,
            &hashes[taken..],
            (has_line && taken < called).then_some(Full::Gate),
        );
        let outcome = &mut *self.outcome.borrow_mut();
        (outcome.shed, outcome.last_shed_s) = (outcome.shed + sends.len() - taken, self.now_s());
        let slow_s = match has_line {
            true if sends.len() - called > GROUP => SLOW_ANSWER_S,
            true => 0.0,
            false => self.gate.time_inside().as_secs_f64(),
        };
        let due = ((self.now_s() + slow_s + RESEND_AFTER_S) / STEP_S) as usize;
        self.to_resend.borrow_mut().entry(due).or_default().extend(&sends[taken..]);
    }
}

async fn play(loss: Loss) -> Outcome {
    let node = Rc::new(Node {
        loss,
        start: Instant::now(),
        caller: Caller::default(),
        gate: Gate::new(SHAPE),
        resends: Resends::default(),
        checker_free_at_s: Cell::default(),
        totals: Cell::default(),
        execution: RefCell::default(),
        to_resend: RefCell::default(),
        outcome: RefCell::default(),
    });
    let mut hashes = (0_u64..).map(|number| B256::right_padding_from(&number.to_le_bytes()));
    let (mut moving, mut gathering) = (Vec::new(), [Vec::new(), Vec::new()]);
    let load = async {
        let mut turn = 0;
        for step in 0..(END_S / STEP_S) as usize {
            sleep(Duration::from_secs_f64(STEP_S)).await;
            node.execute();
            let now_s = node.now_s();
            let mut new = |per_s: f64| {
                Vec::from_iter(
                    hashes.by_ref().take((per_s * STEP_S) as usize).map(|it| (it, now_s)),
                )
            };
            if now_s > LOST_AT_S {
                moving.extend(new(loss.per_s * (GROWTH - 1.0)));
            }
            gathering[0].extend(new(loss.per_s));
            if now_s > LOST_AT_S + MOVED_AFTER_S {
                gathering[0].append(&mut moving);
            }
            // Resends go in requests of their own, before or after the new sends.
            gathering[1].extend(node.to_resend.borrow_mut().remove(&step).unwrap_or_default());
            for list in [step % 2, 1 - step % 2] {
                if list == 1 || gathering[list].len() >= loss.least_batch {
                    for batch in
                        take(&mut gathering[list]).chunks(loss.least_batch.max(USUAL_BATCH))
                    {
                        turn += 1;
                        spawn_local(node.clone().request(batch.to_vec(), turn));
                    }
                }
            }
        }
    };
    LocalSet::new().run_until(load).await;
    node.outcome.take()
}

/// 36,000 to 150,000 sends a second in all, at a node beside the new leader and at one that is far from it.
fn losses(pause_s: f64, headroom: f64, least_batch: usize) -> impl Iterator<Item = Loss> {
    [6_000.0, 16_700.0, 25_000.0].into_iter().flat_map(move |per_s| {
        [[0.045, 0.1], [0.045, 0.19]].map(|append_s| Loss {
            per_s,
            headroom,
            pause_s,
            append_s,
            least_batch,
            has_slow_disk: false,
            nodes_in_turn: 1,
        })
    })
}

#[tokio::test(start_paused = true)]
async fn nothing_is_shed_in_a_pause_of_up_to_three_seconds_and_the_wait_grows_by_little_more() {
    for (pause_s, headroom) in [(1.2, 1.15), (1.2, 2.0), (1.8, 1.15), (3.0, 1.15), (3.0, 2.0)] {
        for loss in losses(pause_s, headroom, 1) {
            let outcome = play(loss).await;
            let is_good = outcome.shed == 0 && outcome.longest_wait_s < pause_s + 0.4;
            assert!(is_good, "{outcome:?} after {loss:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_shed_in_an_election_though_each_batch_takes_several_appends() {
    for loss in [1.2, 1.8].into_iter().flat_map(|pause_s| losses(pause_s, 1.3, 10_000)) {
        let outcome = play(loss).await;
        assert_eq!(outcome.shed, 0, "{outcome:?} after {loss:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_longer_pause_shedding_ends_about_when_the_spare_room_has_taken_the_backlog() {
    for (headroom, least_batch) in [(1.3, 1), (2.0, 1), (1.3, 3_000)] {
        for loss in losses(5.0, headroom, least_batch) {
            let (outcome, drained_s) = (play(loss).await, 5.0 + 5.0 / (headroom - 1.0));
            let has_ended = outcome.last_shed_s < LOST_AT_S + drained_s + 2.0;
            let is_good = outcome.shed > 0 && has_ended && outcome.longest_wait_s < 15.0;
            assert!(is_good, "{outcome:?} after {loss:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn batches_that_are_larger_than_the_window_do_not_keep_the_gate_shedding() {
    for loss in losses(5.0, 2.0, 10_000) {
        let outcome = play(loss).await;
        assert!(outcome.last_shed_s < LOST_AT_S + 30.0, "{outcome:?} after {loss:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_shed_while_the_logs_disk_stalls_again_and_again() {
    for loss in [0.0, 2.0].into_iter().flat_map(|pause_s| losses(pause_s, 1.2, 1)) {
        let loss = Loss { has_slow_disk: true, append_s: [0.01; 2], ..loss };
        let outcome = play(loss).await;
        assert_eq!(outcome.shed, 0, "{outcome:?} after {loss:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_gate_is_not_left_idle_though_each_node_takes_most_resends_for_new() {
    for loss in losses(5.0, 1.15, 1) {
        let loss = Loss { nodes_in_turn: 4, ..loss };
        let (outcome, drained_s) = (play(loss).await, 5.0 + 5.0 / 0.15);
        assert!(outcome.last_shed_s < LOST_AT_S + drained_s + 2.0, "{outcome:?} after {loss:?}");
    }
}
