use super::*;

const TICK: Duration = Duration::from_millis(250);
const LAG: Duration = Duration::from_millis(1_750);
const WINDOW: Duration = Duration::from_secs(20);
const PROOF: Duration = Duration::from_secs(15);

fn standby(proof: Duration) -> Standby {
    let ms = proof.as_millis() as u64;
    Standby::new(Timing { proof_ms: (ms, ms), block_interval_ms: 2_000 }, LAG, 8)
}

/// What the standby hears in one tick.
struct Tick {
    twin: Option<Progress>,
    head: u64,
    list_len: u64,
    is_missed: bool,
    has_mandates: bool,
    copied: Option<Checkpointed>,
}

/// Changes what is heard, given the ticks since the fault began.
type Fault = fn(u64, &mut Tick);

/// A healthy chain, whose list grows by one each tick, and a twin that trails it by its usual lag.
fn healthy(tick: u64, bytes: u64) -> Tick {
    let checkpoint = Some(Checkpointed { number: tick / 40, bytes, busy: Duration::ZERO });
    let twin = Progress { is_ready: true, answered: 93 + tick, checkpoint, ..Progress::default() };
    Tick {
        twin: Some(twin),
        head: 1 + tick / 8,
        list_len: 100 + tick,
        is_missed: false,
        has_mandates: false,
        copied: checkpoint,
    }
}

/// Plays five minutes, with `fault` from tick `from` on. Gives the need, and how long after that it came.
fn play(bytes: u64, from: u64, fault: impl Fn(u64, &mut Tick)) -> Option<(Need, Duration)> {
    let mut standby = standby(PROOF);
    (0..1_200).find_map(|tick| {
        let (now, mut heard) = (TICK * tick as u32, healthy(tick, bytes));
        if tick >= from {
            fault(tick - from, &mut heard);
        }
        standby.on_ledger(now, heard.head, heard.list_len);
        heard.twin.into_iter().for_each(|twin| standby.on_progress(now, twin));
        standby.on_copied(now, heard.copied);
        standby.on_mandates(heard.has_mandates);
        if heard.is_missed {
            standby.on_missed(now);
        }
        assert!(standby.listed.len() <= 61);
        standby.decide(now, WINDOW, || 2 * now).map(|need| (need, now - TICK * from as u32))
    })
}

fn twin(tick: &mut Tick) -> &mut Progress {
    tick.twin.as_mut().unwrap()
}

#[test]
fn every_failure_of_the_twin_is_noticed_while_a_start_still_fits_in_the_proof() {
    let faults: [(Need, Fault); 4] = [
        (Need::TwinDown, |_, tick| tick.twin = None),
        (Need::TwinDown, |_, tick| twin(tick).is_ready = false),
        (Need::TwinBehind, |_, tick| twin(tick).answered = 133),
        (Need::TwinBehind, |after, tick| twin(tick).answered = 133 + after / 10),
    ];
    for bytes in [0, 40 << 20, 400 << 20, 1_200 << 20] {
        for (expected, fault) in faults {
            let (need, after) = play(bytes, 40, fault).unwrap();
            let start = START_OVERHEAD + Duration::from_secs_f64(bytes as f64 / 150e6);
            assert!(need == expected || expected == Need::TwinDown && need == Need::TwinBehind);
            assert!(LAG + after + start < PROOF, "{need:?} after {after:?} with {bytes} bytes");
        }
    }
}

#[test]
fn a_short_stall_an_outage_a_cut_list_and_a_stale_builder_wake_no_standby() {
    let harmless: [Fault; 5] = [
        |_, _| {},
        |after, tick| tick.twin = tick.twin.filter(|_| after > 12),
        |_, tick| (tick.head, tick.list_len, twin(tick).answered) = (6, 140, 140),
        |_, tick| (tick.list_len, twin(tick).answered) = (50, 50),
        |_, tick| tick.is_missed = true,
    ];
    assert_eq!(harmless.map(|fault| play(40 << 20, 40, fault)), [None; 5]);
}

#[test]
fn a_twin_that_keeps_up_but_seals_another_block_is_not_trusted_for_long() {
    let stalled = |_, tick: &mut Tick| (tick.head, tick.is_missed) = (6, true);
    assert_eq!(play(0, 40, stalled), Some((Need::Unconfirmed, Duration::from_secs(5))));
}

#[test]
fn it_verifies_if_a_start_would_be_too_slow_or_it_has_nothing_to_start_from() {
    assert_eq!(play(2_000 << 20, 0, |_, _| {}), Some((Need::SlowStart, WINDOW)));
    let heavy = |_, tick: &mut Tick| twin(tick).busy = Duration::from_secs(10);
    assert_eq!(play(0, 40, heavy), Some((Need::SlowStart, WINDOW)));
    assert_eq!(play(0, 40, |_, tick| tick.copied = None), Some((Need::NoCopy, COPY_WAIT)));
    assert_eq!(
        [3, 5].map(|proof| standby(Duration::from_secs(proof)).is_possible()),
        [false, true]
    );
}

#[test]
fn a_standby_that_starts_waits_for_a_starting_twin_and_hardly_for_an_absent_one() {
    let starting = |_, tick: &mut Tick| twin(tick).is_ready = false;
    assert_eq!(play(0, 0, starting), Some((Need::TwinDown, READY_WAIT)));
    assert_eq!(play(0, 0, |_, tick| tick.twin = None), Some((Need::TwinDown, ANSWER_WAIT)));
}

#[test]
fn a_start_that_only_just_fits_neither_wakes_a_standby_nor_sends_one_to_rest() {
    let (mut standby, tick) = (standby(PROOF), healthy(0, 1_200 << 20));
    standby.on_progress(TICK, tick.twin.unwrap());
    assert_eq!((standby.need(TICK), standby.could_rest(TICK)), (None, false));
}

#[test]
fn a_machine_with_no_cores_to_spare_wakes_its_standby_only_for_a_twin_that_fails() {
    // The twin uses three cores and is four seconds behind, and this machine has two that are idle.
    let overloaded = |after, tick: &mut Tick| {
        twin(tick).cpu = 3 * TICK * after as u32;
        twin(tick).answered -= 9;
    };
    assert_eq!(play(2_000 << 20, 0, overloaded), None);
    let then_dead = |after, tick: &mut Tick| match after {
        ..400 => overloaded(after, tick),
        _ => tick.twin = None,
    };
    assert!(matches!(play(2_000 << 20, 0, then_dead), Some((Need::TwinDown, _))));
}

#[test]
fn a_slow_starter_with_a_machine_to_itself_verifies_even_if_its_twin_needs_most_of_one() {
    let (mut standby, tick) = (standby(PROOF), healthy(0, 9_000 << 20));
    let needs = [TICK, TICK + WINDOW].map(|now| {
        standby.on_progress(now, Progress { cpu: 7 * now, ..tick.twin.unwrap() });
        standby.decide(now, WINDOW, || now.mul_f64(7.5))
    });
    assert_eq!(needs, [None, Some(Need::SlowStart)]);
}

#[test]
fn a_standby_waits_for_a_chain_that_has_yet_to_be_bootstrapped() {
    assert_eq!(standby(PROOF).need(10 * READY_WAIT), None);
}

#[test]
fn a_new_standby_waits_no_longer_than_any_other_for_a_twin_that_gets_nowhere() {
    let (need, after) = play(0, 0, |_, tick| tick.twin = Some(Progress::default())).unwrap();
    assert!(need == Need::TwinDown && after <= Duration::from_millis(5_400) + TICK, "{after:?}");
}

#[test]
fn a_twin_that_catches_up_under_a_mandate_is_waited_for_unless_it_or_the_chain_stops() {
    let woken_after_s = |fault: Fault| {
        let woken = play(0, 0, |after, tick| {
            // It loads its state for 10 s, and is not ready before the end.
            (twin(tick).is_ready, twin(tick).answered) = (false, after.saturating_sub(40));
            tick.has_mandates = true;
            fault(after, tick);
        });
        woken.map(|(_, after)| after.as_secs())
    };
    assert_eq!(woken_after_s(|_, _| ()), None);
    assert!(woken_after_s(|_, tick| tick.has_mandates = false).is_some_and(|s| s < 10));
    assert!(woken_after_s(|_, tick| tick.head = 1).is_some_and(|s| s < 10));
    let dies: Fault = |after, tick| _ = tick.twin.take_if(|_| after > 120);
    assert!(woken_after_s(dies).is_some_and(|s| (30..40).contains(&s)));
    assert_eq!(woken_after_s(|_, tick| twin(tick).answered = 0), Some(60));
}
