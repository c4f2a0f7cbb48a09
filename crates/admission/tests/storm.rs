//! The gate of a node whose threads are busy shedding, in simulated time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kestrel_admission::{Caller, Gate, GateShape};
use kestrel_virtual_time as _;
use tokio::time::sleep;

const SHAPE: GateShape = GateShape {
    delay: Duration::from_millis(200),
    patience: Duration::from_millis(700),
    light_per_s: 4_000.0,
    capacity: 32_768,
};
const BATCH: usize = 200;
const BATCHES_PER_S: u32 = 100;

/// The share that gets in during the last 10 s of 30, if each send is inside for 500 ms whatever the gate does.
async fn share_taken(has_line: bool) -> f64 {
    let (gate, caller, taken) = (Arc::new(Gate::new(SHAPE)), Caller::default(), Arc::default());
    for number in 0..30 * BATCHES_PER_S {
        let (gate, caller, taken): (_, _, Arc<AtomicUsize>) =
            (gate.clone(), caller.clone(), Arc::clone(&taken));
        tokio::spawn(async move {
            let visit = gate.arrive(&caller, BATCH);
            let visit = if has_line { visit.in_line() } else { visit };
            let Some(ticket) = visit.enter(&[BATCH], || usize::MAX).await.pop() else {
                return visit.note_shed();
            };
            taken.fetch_add(usize::from(number >= 20 * BATCHES_PER_S), Relaxed);
            sleep(Duration::from_millis(500)).await;
            ticket.note_service(Duration::from_millis(5), 1);
        });
        sleep(Duration::from_secs(1) / BATCHES_PER_S).await;
    }
    taken.load(Relaxed) as f64 / f64::from(10 * BATCHES_PER_S)
}

#[tokio::test(start_paused = true)]
async fn a_line_gets_in_at_its_pace_though_each_send_is_slow_for_a_cause_that_shedding_does_not_end()
 {
    let (with_line, without) = (share_taken(true).await, share_taken(false).await);
    assert!(with_line > 0.95 && without < 0.5, "{with_line} and {without}");
}
