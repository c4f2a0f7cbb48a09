//! A group of clocks in simulated time, under leaps, elections, restarts and reboots.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::{
    GroupClock, Outside, Reading, SHORT_DOWNTIME_MS, SLEW_DIVISOR, STEADY_MS, STEADY_TO_SET_MS,
};

const START_MS: u64 = 1_800_000_000_000;
const STEP_MS: u64 = 250;
const HOUR_MS: i64 = 3_600_000;
/// The longest way that a reading travels.
const DELAY_MS: u64 = 20;

struct Machine {
    /// The true time of its boot.
    booted_ms: u64,
    wall_error_ms: i64,
    saved_offset_ms: Option<i64>,
    /// `None` while its process is down.
    clock: Option<GroupClock>,
}

struct World {
    rng: StdRng,
    true_ms: u64,
    names: Vec<String>,
    machines: Vec<Machine>,
    leader: usize,
    /// The time of the last committed entry.
    entry_ms: u64,
    /// Nobody rejoins while a machine is down, as after a power cut that no operator has waived.
    needs_every_voter: bool,
    /// How far out each time source is that answers.
    source_errors_ms: Vec<i64>,
}

impl World {
    fn new(seed: u64, size: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let machines = (0..size).map(|_| Machine {
            booted_ms: START_MS - rng.random_range(1_000..1_000_000_000),
            wall_error_ms: 0,
            saved_offset_ms: None,
            clock: None,
        });
        let (machines, names) = (machines.collect(), (0..size).map(|i| i.to_string()).collect());
        let mut world = Self {
            rng,
            true_ms: START_MS,
            names,
            machines,
            leader: 0,
            entry_ms: 0,
            needs_every_voter: false,
            source_errors_ms: Vec::new(),
        };
        (0..size).for_each(|index| world.start(index));
        world.machines[0].clock.as_mut().unwrap().found_group();
        world.run(1_000);
        assert!(world.error_ms().unwrap().abs() <= 2 * DELAY_MS as i64);
        world
    }

    fn start(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let mut clock = GroupClock::new(machine.saved_offset_ms, self.true_ms - machine.booted_ms);
        clock.observe(self.entry_ms);
        machine.clock = Some(clock);
    }

    fn stop(&mut self, index: usize, reboots: bool) {
        let machine = &mut self.machines[index];
        machine.clock = None;
        if reboots {
            (machine.booted_ms, machine.saved_offset_ms) = (self.true_ms, None);
        }
    }

    fn with_sources(self, errors_ms: &[i64]) -> Self {
        Self { source_errors_ms: errors_ms.to_vec(), ..self }
    }

    fn set_walls(&mut self, errors_ms: &[i64]) {
        for (machine, error_ms) in self.machines.iter_mut().zip(errors_ms.iter().cycle()) {
            machine.wall_error_ms = *error_ms;
        }
    }

    fn hear_true_witness(&mut self) {
        let reading = Reading { wall_ms: 0, group_ms: self.true_ms, is_set: true, leads: false };
        for Machine { clock, booted_ms, .. } in &mut self.machines {
            clock.as_mut().unwrap().hear_witness(reading, [self.true_ms - *booted_ms; 2]);
        }
    }

    fn ask(&mut self, asker: usize, member: usize) {
        let Machine { booted_ms, wall_error_ms, clock: Some(clock), .. } = &self.machines[member]
        else {
            return;
        };
        let most_ms = if asker == member { 0 } else { DELAY_MS };
        let [there_ms, back_ms] = [(); 2].map(|()| self.rng.random_range(0..=most_ms));
        let read_ms = self.true_ms - back_ms;
        let wall_ms = read_ms.saturating_add_signed(*wall_error_ms);
        let reading =
            clock.reading(wall_ms, member == self.leader && member != asker, read_ms - booted_ms);
        let Machine { booted_ms, clock: Some(clock), .. } = &mut self.machines[asker] else {
            return;
        };
        let between = [read_ms - there_ms, self.true_ms].map(|at_ms| at_ms - *booted_ms);
        clock.hear(&self.names[member], reading, between);
    }

    fn run(&mut self, for_ms: u64) {
        for _ in 0..for_ms / STEP_MS {
            self.true_ms += STEP_MS;
            let size = self.machines.len();
            (0..size * size).for_each(|pair| self.ask(pair / size, pair % size));
            let commits =
                !self.needs_every_voter || self.machines.iter().all(|it| it.clock.is_some());
            for machine in &mut self.machines {
                let Some(clock) = &mut machine.clock else { continue };
                if commits {
                    clock.rejoined(self.true_ms - machine.booted_ms);
                }
                let uptime_ms = self.true_ms - machine.booted_ms;
                let read = |error_ms: &i64| {
                    Outside::new([self.true_ms.saturating_add_signed(*error_ms); 2], [uptime_ms; 2])
                };
                clock.hear_sources(self.source_errors_ms.iter().map(read).collect());
                clock.adjust(&self.names, uptime_ms);
                machine.saved_offset_ms = clock.offset_ms();
            }
            self.entry_ms = self.entry_ms.max(self.group_ms().unwrap_or(0));
            let clocks = self.machines.iter_mut().filter_map(|machine| machine.clock.as_mut());
            clocks.for_each(|clock| clock.observe(self.entry_ms));
        }
    }

    /// What the leader would stamp on a command, if it would take one.
    fn group_ms(&self) -> Option<u64> {
        let Machine { booted_ms, clock, .. } = &self.machines[self.leader];
        let clock = clock.as_ref().filter(|clock| clock.offset_ms().is_some())?;
        Some(clock.now_ms(self.true_ms - booted_ms))
    }

    fn error_ms(&self) -> Option<i64> {
        self.group_ms().map(|group_ms| group_ms as i64 - self.true_ms as i64)
    }

    /// Elects, stops or starts at random. Some machine always keeps the time through it.
    fn disturb(&mut self) {
        let size = self.machines.len();
        let index = self.rng.random_range(0..size);
        let keeps_time = |(other, machine): (usize, &Machine)| {
            other != index
                && machine.clock.as_ref().is_some_and(|clock| clock.offset_ms().is_some())
        };
        let may_reboot = self.machines.iter().enumerate().any(keeps_time);
        let is_kept = |machine: &Machine| machine.saved_offset_ms.is_some();
        let is_up = self.machines[index].clock.is_some();
        match self.rng.random_range(0..8) {
            0 | 1 if is_up => self.leader = index,
            2 if may_reboot => self.stop(index, true),
            3 if may_reboot => self.stop(index, false),
            4 if self.machines.iter().all(is_kept) => {
                (0..size).for_each(|index| self.stop(index, false));
                let down_ms = self.rng.random_range(0..10_000);
                self.run(down_ms);
                (0..size).for_each(|index| self.start(index));
            }
            _ if !is_up => self.start(index),
            _ => {}
        }
    }
}

#[test]
fn no_leap_moves_the_time_whatever_elections_and_restarts_fall_inside_it() {
    for seed in 0..200 {
        let mut world = World::new(seed, [1, 3, 5][seed as usize % 3]);
        let mut served = 0;
        for _ in 0..12 {
            let leaps = [0, 1_000, -5_000, 8 * HOUR_MS, -8 * HOUR_MS, 87_600 * HOUR_MS];
            let leap = |_| leaps[world.rng.random_range(0..leaps.len())];
            let each: Vec<_> = (0..5).map(leap).collect();
            // Half of the leaps take every clock to the same wrong time.
            let alike = if world.rng.random() { 1 } else { 5 };
            for (errors_ms, most_ms) in
                [(&each[..alike], STEADY_MS - 15_000), (&[0], 2 * STEADY_MS)]
            {
                world.set_walls(errors_ms);
                let until_ms = world.true_ms + world.rng.random_range(500..most_ms);
                while world.true_ms < until_ms {
                    if world.rng.random_bool(0.05) {
                        world.disturb();
                    }
                    world.run(STEP_MS);
                    let Some(error_ms) = world.error_ms() else { continue };
                    assert!(error_ms.abs() < 500, "seed {seed}: off by {error_ms} ms");
                    served += 1;
                }
            }
        }
        assert!(served > 500, "seed {seed}: the group seldom had a time");
    }
}

#[test]
fn a_minority_of_wrong_clocks_never_moves_the_time_even_if_one_leads_and_another_is_away() {
    for error_ms in [8 * HOUR_MS, -8 * HOUR_MS] {
        let mut world = World::new(1, 5);
        world.set_walls(&[error_ms, error_ms, 0, 0, 0]);
        world.run(10 * STEADY_MS);
        (3..5).for_each(|index| world.stop(index, false));
        world.run(10 * STEADY_MS);
        assert!(world.error_ms().unwrap().abs() < 50);
    }
}

#[test]
fn the_time_follows_a_lasting_change_at_the_bounded_rate_and_through_elections() {
    for change_ms in [3_000, -3_000] {
        let mut world = World::new(2, 3);
        world.stop(2, false);
        world.set_walls(&[change_ms]);
        world.run(STEADY_MS);
        assert!(world.error_ms().unwrap().abs() < 50);
        let expected_ms = change_ms.signum() * (100_000 / SLEW_DIVISOR) as i64;
        for hundreds_of_seconds in 1..=3 {
            world.leader = hundreds_of_seconds as usize % 2;
            world.run(100_000);
            assert!((world.error_ms().unwrap() - hundreds_of_seconds * expected_ms).abs() < 100);
        }
        // The third missed all that, and takes over soon after its return.
        world.start(2);
        world.run(STEP_MS);
        world.leader = 2;
        for _ in 0..2 {
            assert!((world.error_ms().unwrap() - change_ms).abs() < 100);
            world.run(2 * STEADY_MS);
        }
    }
}

/// Reboots every machine, and starts these with their wall clocks this far out.
fn after_downtime(down_ms: u64, errors_ms: &[i64]) -> World {
    let mut world = World::new(3, 5);
    (0..5).for_each(|index| world.stop(index, true));
    world.true_ms += down_ms;
    world.set_walls(errors_ms);
    (0..errors_ms.len()).for_each(|index| world.start(index));
    world
}

#[test]
fn after_every_machine_has_rebooted_the_time_steps_to_what_a_majority_shows() {
    let mut short = after_downtime(SHORT_DOWNTIME_MS / 2, &[0; 5]).with_sources(&[0]);
    short.run(STEP_MS);
    assert!(short.error_ms().unwrap().abs() < 50);

    let mut long =
        after_downtime(890_000, &[8 * HOUR_MS, -8 * HOUR_MS, 0, 0, 0]).with_sources(&[0]);
    long.run(STEADY_TO_SET_MS);
    assert_eq!(long.error_ms(), None);
    long.run(2 * STEP_MS);
    assert!(long.error_ms().unwrap().abs() < 50);
}

#[test]
fn a_long_step_waits_for_the_clocks_to_be_corrected_or_for_an_operator() {
    let mut leapt = after_downtime(60_000, &[8 * HOUR_MS; 5]).with_sources(&[0]);
    let mut long = after_downtime(8 * HOUR_MS as u64, &[0; 5]);
    for world in [&mut leapt, &mut long] {
        world.run(10 * STEADY_MS);
        assert_eq!(world.error_ms(), None);
    }
    leapt.set_walls(&[0]);
    let operator = Outside::new([long.true_ms; 2], [long.true_ms - long.machines[3].booted_ms; 2]);
    long.machines[3].clock.as_mut().unwrap().hear_operator(operator);
    for world in [&mut leapt, &mut long] {
        world.run(STEADY_TO_SET_MS + 2 * STEP_MS);
        assert!(world.error_ms().unwrap().abs() < 50);
    }
}

#[test]
fn the_other_groups_time_tells_a_leap_from_an_outage() {
    for (down_ms, error_ms) in [(60_000, 8 * HOUR_MS), (60_000, 60_000), (8 * HOUR_MS as u64, 0)] {
        let mut world = after_downtime(down_ms, &[error_ms; 5]);
        world.hear_true_witness();
        world.run(STEADY_TO_SET_MS + 2 * STEP_MS);
        assert!(world.error_ms().unwrap().abs() < 50);
    }
}

#[test]
fn wall_clocks_that_are_a_little_slow_give_the_other_groups_time() {
    let mut world = after_downtime(60_000, &[-6_000; 5]);
    world.hear_true_witness();
    world.run(STEADY_TO_SET_MS + 2 * STEP_MS);
    assert!(world.error_ms().unwrap().abs() < 50);
}

#[test]
fn wall_clocks_that_are_corrected_just_after_the_boot_do_not_set_the_time() {
    for error_ms in [8 * HOUR_MS, -8 * HOUR_MS] {
        let mut world = after_downtime(60_000, &[error_ms; 5]).with_sources(&[0]);
        world.run(STEADY_TO_SET_MS - 1_000);
        world.set_walls(&[0]);
        world.run(STEADY_TO_SET_MS + 2 * STEP_MS);
        assert!(world.error_ms().unwrap().abs() < 50);
    }
}

#[test]
fn wall_clocks_that_disagree_delay_the_start_and_then_give_the_earliest_time() {
    let mut world = after_downtime(60_000, &[8 * HOUR_MS, 8 * HOUR_MS, 0]).with_sources(&[0]);
    world.run(STEADY_MS);
    assert_eq!(world.error_ms(), None);
    world.run(2 * STEP_MS);
    assert!(world.error_ms().unwrap().abs() < 50);
}

#[test]
fn one_wrong_clock_does_not_set_the_time_while_the_group_waits_for_late_machines() {
    for error_ms in [-8 * HOUR_MS, -5_000, 8 * HOUR_MS] {
        let mut world = after_downtime(60_000, &[error_ms, 0, 0]).with_sources(&[0]);
        world.needs_every_voter = true;
        world.run(2 * STEADY_MS);
        world.set_walls(&[error_ms, 0, 0, 0, 0]);
        (3..5).for_each(|index| world.start(index));
        world.run(STEADY_TO_SET_MS + 2 * STEP_MS);
        assert!(world.error_ms().unwrap().abs() < 50, "{error_ms}");
    }
}

#[test]
fn a_slow_answer_does_not_leave_the_time_behind() {
    let names = ["own".to_owned(), "slow".to_owned(), "silent".to_owned()];
    // The answer was made at uptime 0, and took a second to arrive.
    for is_set in [true, false] {
        let group_ms = if is_set { START_MS } else { 0 };
        let slow = Reading { wall_ms: START_MS, group_ms, is_set, leads: false };
        let mut clock = GroupClock::new(None, 0);
        clock.found_group();
        clock.hear("own", clock.reading(START_MS + 1_000, false, 1_000), [1_000; 2]);
        clock.hear("slow", slow, [0, 1_000]);
        clock.adjust(&names, 1_000);
        assert_eq!(clock.now_ms(1_000), START_MS + 1_000);
    }
}

#[test]
fn a_slow_answer_does_not_leave_a_replica_with_a_wrong_wall_clock_behind() {
    let names = ["own".to_owned(), "slow".to_owned(), "silent".to_owned()];
    // The true time is `START_MS` at uptime 0. An answer may be made anywhere in its round trip.
    let hear = |clock: &mut GroupClock, made_ms: u64, between: [u64; 2]| {
        let (group_ms, now_ms) = (START_MS + made_ms, between[1]);
        let wall_ms = START_MS + now_ms - HOUR_MS as u64;
        clock.hear("own", clock.reading(wall_ms, false, now_ms), [now_ms; 2]);
        let answer = Reading { wall_ms: group_ms, group_ms, is_set: true, leads: false };
        clock.hear("slow", answer, between);
        clock.adjust(&names, now_ms);
        clock.offset_ms().map(|offset_ms| offset_ms - START_MS as i64)
    };
    for made_ms in [0, 500, 1_000] {
        let mut clock = GroupClock::new(None, 0);
        assert_eq!(hear(&mut clock, made_ms, [0, 1_000]), None, "it must serve nobody yet");
        assert_eq!(hear(&mut clock, 1_020, [1_010, 1_030]), Some(0));
    }
    // Where no answer is quick, the quickest counts.
    let mut clock = GroupClock::new(None, 0);
    assert_eq!(hear(&mut clock, 0, [0, 1_000]), None);
    assert_eq!(hear(&mut clock, 2_100, [2_000, 2_200]), None);
    assert_eq!(hear(&mut clock, 5_000, [5_000, 1_000 + STEADY_TO_SET_MS]), Some(-100));
}

/// The premise of the proof in `journal/group-clock.md`.
#[test]
fn a_leap_after_every_machine_has_rebooted_gives_the_same_inputs_as_a_longer_outage() {
    let mut worlds = [(660_000, 0), (60_000, 600_000)].map(|(down_ms, error_ms)| {
        // The machines are off meanwhile, so their uptime does not show for how long.
        let mut world = after_downtime(down_ms, &[]);
        (0..5).for_each(|index| world.stop(index, true));
        world.set_walls(&[error_ms; 5]);
        (0..5).for_each(|index| world.start(index));
        world
    });
    for _ in 0..2 * STEADY_TO_SET_MS / STEP_MS {
        let [outage, leap] = worlds.each_mut().map(|world| {
            world.run(STEP_MS);
            let inputs = |it: &Machine| {
                let wall_ms = world.true_ms.saturating_add_signed(it.wall_error_ms);
                (world.true_ms - it.booted_ms, wall_ms, it.saved_offset_ms, world.entry_ms)
            };
            Vec::from_iter(world.machines.iter().map(inputs))
        });
        assert_eq!(outage, leap);
    }
    assert_eq!(worlds.each_ref().map(World::error_ms), [None; 2], "so neither may go on");
}

#[test]
fn a_leap_does_not_move_the_time_even_if_every_machine_has_rebooted() {
    let mut world = after_downtime(60_000, &[600_000; 5]);
    world.run(2 * STEADY_TO_SET_MS);
    assert!(world.error_ms().is_none_or(|ms| ms < 500), "the group's time took the leap");
}

#[test]
fn after_a_reboot_the_time_is_at_most_five_seconds_ahead_unless_most_sources_share_the_error() {
    let leaps_ms = [1_000, 4_000, 9_000, 11_000, 59_000, 600_000, 8 * HOUR_MS];
    for error_ms in leaps_ms.into_iter().flat_map(|it| [it, -it]) {
        for down_ms in [0, 4_000, 30_000, 8 * HOUR_MS as u64] {
            for sources in [&[][..], &[0], &[error_ms, 0], &[error_ms, 0, 0]] {
                let mut world = after_downtime(down_ms, &[error_ms; 5]).with_sources(sources);
                world.run(4 * STEADY_TO_SET_MS);
                let case = format!("{error_ms} ms out, down for {down_ms} ms, with {sources:?}");
                if let Some(ahead_ms) = world.error_ms() {
                    assert!(ahead_ms <= 5_000, "{case}");
                    continue;
                }
                let mut world = world.with_sources(&[error_ms, 0, 0]);
                world.set_walls(&[0]);
                world.run(STEADY_TO_SET_MS + 2 * STEP_MS);
                assert!(world.error_ms().expect(&case).abs() < 50, "{case}");
            }
        }
    }
}

#[test]
fn with_no_source_even_a_quick_reboot_waits_for_the_operator_and_then_has_the_right_time() {
    reboot_thrice(&[], [(9_500, None), (18_500, None), (29_000, None)]);
    let mut world = after_downtime(SHORT_DOWNTIME_MS / 2, &[0; 5]);
    world.run(STEP_MS);
    assert_eq!(world.error_ms(), None);
    let operator =
        Outside::new([world.true_ms; 2], [world.true_ms - world.machines[0].booted_ms; 2]);
    world.machines[0].clock.as_mut().unwrap().hear_operator(operator);
    world.run(STEP_MS);
    assert!(world.error_ms().unwrap().abs() < 50);
}

/// Clocks that are a little ahead after a reboot look just like a short outage.
#[test]
fn with_no_source_no_reboot_puts_the_time_ahead() {
    let mut world = after_downtime(0, &[9_000; 5]);
    world.run(2 * STEADY_TO_SET_MS);
    assert!(world.error_ms().is_none_or(|ms| ms < 500), "a reboot has put the time ahead");
}

#[test]
fn with_a_source_quick_reboots_do_not_add_up() {
    reboot_thrice(&[0], [(2_500, Some(2)), (4_500, Some(4)), (6_500, None)]);
}

#[test]
fn replicas_with_no_entries_do_not_take_their_group_for_new() {
    let mut world = after_downtime(60_000, &[]).with_sources(&[0]);
    (world.entry_ms, world.needs_every_voter) = (0, true);
    world.set_walls(&[8 * HOUR_MS]);
    (0..3).for_each(|index| world.start(index));
    world.run(2 * STEADY_MS);
    assert_eq!(world.error_ms(), None);
}

#[test]
fn clocks_that_are_far_behind_the_other_groups_time_do_not_set_the_time() {
    // The second is a clock that goes on from where it stopped.
    for error_ms in [-24 * HOUR_MS, -44_000] {
        let mut world = after_downtime(45_000, &[error_ms; 5]);
        world.hear_true_witness();
        world.run(2 * STEADY_TO_SET_MS);
        assert_eq!(world.error_ms(), None);
        world.set_walls(&[0]);
        world.run(STEADY_TO_SET_MS + 2 * STEP_MS);
        assert!(world.error_ms().unwrap().abs() < 50);
    }
}

/// Each step has the wall clocks' error, and the lead that the time must then have, if it is set.
fn reboot_thrice(source_errors_ms: &[i64], steps: [(i64, Option<i64>); 3]) {
    let mut world = World::new(3, 5).with_sources(source_errors_ms);
    for (wall_ms, lead_s) in steps {
        (0..5).for_each(|index| world.stop(index, true));
        world.set_walls(&[wall_ms]);
        (0..5).for_each(|index| world.start(index));
        world.run(2 * STEADY_TO_SET_MS);
        assert_eq!(world.error_ms().map(|ms| ms / 1000), lead_s);
    }
}

#[test]
fn slow_clocks_or_a_wrong_source_delay_the_start_and_never_set_the_time() {
    for (wall_ms, source_ms) in [(-30_000, 0), (-HOUR_MS, 0), (0, -30_000), (0, 30_000)] {
        let mut world = after_downtime(60_000, &[wall_ms; 5]).with_sources(&[source_ms]);
        world.run(2 * STEADY_MS);
        assert_eq!(world.error_ms(), None, "{wall_ms} {source_ms}");
    }
}

#[test]
fn an_operator_confirms_one_time_and_not_whatever_most_clocks_show() {
    let mut world = after_downtime(60_000, &[0, 0, 600_000, 600_000, 600_000]);
    let operator =
        Outside::new([world.true_ms; 2], [world.true_ms - world.machines[0].booted_ms; 2]);
    world.machines[0].clock.as_mut().unwrap().hear_operator(operator);
    world.run(2 * STEADY_MS);
    assert_eq!(world.error_ms(), None);
    world.set_walls(&[0]);
    world.run(STEADY_TO_SET_MS + 2 * STEP_MS);
    assert!(world.error_ms().unwrap().abs() < 50);
}
