//! The operator's commands, in the steps that the real ones take. `None` means that one gave up.

use std::collections::BTreeSet;

use kestrel_net::checked;
use kestrel_protocol::Role;
use kestrel_raft::Identity;
use rand::{Rng, seq::IteratorRandom};

use super::{
    Shared,
    bucket::{Bucket, pause},
    words,
    world::{Data, Event, Place, World, look},
};
use crate::{
    Lineage,
    epochs::{
        Epoch, Intent, Jump, Past, Reach, Reaches, Refusal, Source, Timeline, check_for_objections,
        check_not_before, confirm, give_id, lease::Words, read, record::LOSS_MS, reserve,
    },
};

pub const FAILURE_RATE: f64 = 0.02;

pub async fn any(world: Shared) {
    let (operator, kind) = (Operator(world.clone()), world.borrow_mut().rng.random_range(0..12));
    match kind {
        0..4 => operator.restore_archive(operator.draw_flags()).await,
        4 | 5 => operator.restore_backup().await,
        6..9 => operator.force().await,
        9 => operator.declare().await,
        10 => operator.drill().await,
        _ => operator.restore_old_copy().await,
    };
}

/// A third of the chains begin as those of release 0.3.0 do, with no epoch. Their operator confirms them.
pub async fn genesis(world: Shared) {
    let identity = Identity { id: Default::default(), generation: 0 };
    let (operator, both) = (Operator(world), Timeline::both(Lineage { identity, forced_s: 0 }));
    if operator.chance(0.67) {
        let (past, reaches) = (Past::default(), Reaches::new());
        let epoch = operator.draft(&past, Source::Genesis, (both.into(), reaches), [].into());
        give_id(&operator.bucket()).await.unwrap();
        operator.claim(&epoch.unwrap()).await.unwrap();
        operator.with(|it| it.leases.chosen.extend(both));
    } else {
        words::say(&operator.0, &both, Words::default(), true).await.unwrap();
    }
    let mut world = operator.0.borrow_mut();
    let (first_ms, reach) = (world.now_ms, Reach { index: 1, time_ms: world.now_ms });
    for timeline in both {
        let data = Data { timeline, events: vec![], reach, first_ms, jumps: vec![], fork: None };
        world.archive.stored.insert(timeline, data.clone());
        world.start(data, true);
    }
    world.archive.bucket.0.lock().failure_rate = FAILURE_RATE;
}

/// Once the faults stop, one restore that names the rest stops them all, and leaves no doubt.
pub async fn put_everything_right(world: Shared) {
    let (operator, old) = (Operator(world.clone()), world.borrow().groups.len());
    let settle = async || {
        let groups = world.borrow().groups.len();
        for group in (0..groups).cycle().take(2 * groups) {
            world.borrow_mut().upload(group);
            look(world.clone(), group).await;
        }
        world.borrow_mut().deliver_late();
    };
    operator.bucket().0.lock().failure_rate = 0.0;
    world.borrow_mut().groups.iter_mut().for_each(|it| (it.is_up, it.has_archive) = (true, true));
    settle().await;
    let history = Some(world.borrow().groups[0].data.timeline);
    let flags = Flags { history, accepts_loss: true, naming: Naming::All, fences: false };
    operator.restore_archive(flags).await.expect("no way out: the restore is refused");
    settle().await;
    let alarms = Vec::from_iter(world.borrow().groups.iter().map(|it| it.has_alarm));
    assert!(alarms.iter().enumerate().all(|(at, it)| *it == (at < old)), "no way out: {alarms:?}");
    let next = operator.restore_archive(Flags::default()).await;
    next.expect("no way out: the next restore is refused");
}

/// What the operator gives `--replace`.
#[derive(Clone, Copy, Debug, Default)]
enum Naming {
    #[default]
    Nothing,
    All,
    Number(u64),
}

#[derive(Clone, Copy, Debug, Default)]
struct Flags {
    history: Option<Timeline>,
    accepts_loss: bool,
    naming: Naming,
    /// `restore` has been given `--replace` too.
    fences: bool,
}

/// One reading of an archive, and what it really held then.
struct Reading {
    past: Past,
    stored: Vec<Data>,
}

impl Reading {
    async fn of(place: Place) -> Option<Self> {
        let extents = place.extents();
        let past = Past::new(read(&place.bucket).await.ok()?, extents);
        Some(Self { past, stored: place.stored.into_values().collect() })
    }

    /// Those that their own groups have uploaded.
    fn events(&self) -> impl Iterator<Item = Event> {
        let own = self
            .stored
            .iter()
            .map(|it| it.events.iter().filter(|event| event.timeline == it.timeline));
        own.flatten().copied()
    }
}

struct Operator(Shared);

impl Operator {
    fn with<T>(&self, act: impl FnOnce(&mut World) -> T) -> T {
        act(&mut self.0.borrow_mut())
    }

    fn chance(&self, probability: f64) -> bool {
        self.with(|it| it.rng.random_bool(probability))
    }

    fn bucket(&self) -> Bucket {
        self.with(|it| it.archive.bucket.clone())
    }

    fn draw_flags(&self) -> Flags {
        self.with(|World { rng, archive, .. }| {
            let ledgers = archive.stored.keys().filter(|it| it.role == Role::Ledger);
            let naming = match rng.random_range(0..8) {
                0..3 => Naming::All,
                3 => Naming::Number(rng.random_range(0..4)),
                _ => Naming::Nothing,
            };
            let history = ledgers.choose(rng).copied().filter(|_| rng.random_bool(0.2));
            let (accepts_loss, fences) = (rng.random_bool(0.1), rng.random_bool(0.1));
            Flags { history, accepts_loss, naming, fences }
        })
    }

    async fn read(&self) -> Option<Reading> {
        let stored = self.with(|it| it.archive.stored.clone());
        Reading::of(Place { bucket: self.bucket(), stored }).await
    }

    /// The inner `None` means that the command goes on without the archive.
    async fn read_or_go_on(&self) -> Option<Option<Reading>> {
        if self.with(|it| it.files.is_some()) && self.chance(0.25) {
            self.with(|it| it.note("went on without the archive", ()));
            return Some(None);
        }
        self.read().await.map(Some)
    }

    /// The numbers for `--replace`. The operator has seen which timelines each of them stands for.
    fn name(&self, reading: &Reading, own: &BTreeSet<Timeline>, naming: Naming) -> BTreeSet<u64> {
        let Reading { past, .. } = reading;
        let numbers = match naming {
            Naming::Nothing => return BTreeSet::new(),
            Naming::All => past.numbers_to_replace(own),
            Naming::Number(number) => [number].into(),
        };
        let mut named = &past.timelines() - own;
        named.retain(|it| numbers.contains(&past.epochs.number_of(*it)));
        named.retain(|it| own.is_empty() || own.iter().any(|own| own.role == it.role));
        self.with(|it| it.named.extend(named));
        numbers
    }

    fn draft(
        &self,
        past: &Past,
        source: Source,
        (begins, parents): (BTreeSet<Timeline>, Reaches),
        replace: BTreeSet<u64>,
    ) -> Option<Epoch> {
        self.with(|world| {
            let (last_known, nonce) = (world.files.unwrap_or_default().epoch, world.rng.random());
            let draft = past.draft(Intent { source, begins, parents, replace, last_known, nonce });
            match &draft {
                Err(Refusal::UndoesRestore { .. }) => world.note("refused to undo a restore", ()),
                Err(refusal) => world.note("refused", refusal),
                Ok(epoch) => world.note(
                    "drafted",
                    String::from_iter(checked::encode(epoch).split([' ', '\n', '"'])),
                ),
            }
            draft.ok()
        })
    }

    /// Drafts an epoch that begins `own`. Naming gives up the rest of those groups' histories.
    fn draft_naming(
        &self,
        reading: &Reading,
        source: Source,
        (own, from): (BTreeSet<Timeline>, &[Data]),
        naming: Naming,
    ) -> Option<Epoch> {
        let (replace, past) = (self.name(reading, &own, naming), &reading.past);
        let parents = from.iter().map(|it| (it.timeline, it.reach)).collect();
        let epoch = self.draft(past, source, (own.clone(), parents), replace.clone())?;
        let is_other = |it: &Timeline| !own.contains(it) && epoch.timeline(it.role).is_some();
        if !replace.is_empty() {
            self.with(|world| {
                let named = &world.named & &past.timelines();
                world.abandoned.extend(named.into_iter().filter(is_other));
            });
        }
        Some(epoch)
    }

    async fn reserve(&self, epoch: &Epoch) -> Option<()> {
        reserve(&self.bucket(), epoch).await.ok()?;
        self.with(|it| it.files.iter_mut().for_each(|it| it.epoch = it.epoch.max(epoch.number)));
        // Nothing may rest on a leader's looking during the wait.
        while self.chance(0.8) {
            pause().await;
        }
        let heard = check_for_objections(&self.bucket(), epoch).await;
        if heard == Err(crate::epochs::ClaimError::Lost) {
            self.with(|it| it.note("a leader objected", epoch.number));
        }
        heard.ok()
    }

    async fn claim(&self, epoch: &Epoch) -> Option<()> {
        self.reserve(epoch).await?;
        confirm(&self.bucket(), epoch).await.ok()
    }

    /// The next recovery's number, by a clock that may be wrong. It is recorded before it is claimed.
    fn next_recovery(&self, past: Option<&Past>, from: &[Data]) -> u64 {
        self.with(|world| {
            let clock_s = world.now_ms / 1000 + 3600 * u64::from(world.rng.random_bool(0.1));
            let known = from.iter().map(|it| it.timeline.lineage.forced_s);
            let known = known.chain(past.map(Past::last_recovery_s));
            let next =
                clock_s.max(known.fold(world.files.unwrap_or_default().recovery_s, u64::max) + 1);
            world.files.iter_mut().for_each(|it| it.recovery_s = next);
            next
        })
    }

    /// The ledger and the log that `kestrel restore --from-archive` brings back.
    fn choose(&self, Reading { past, stored }: &Reading, named: &[Timeline]) -> Option<[Data; 2]> {
        let mut past = past.clone();
        for lineage in past.contested_restores() {
            if stored.iter().flat_map(|it| &it.events).all(|it| it.timeline.lineage != lineage) {
                past.leave_out(lineage, named);
            }
        }
        let chain = past.chain(named).ok()?;
        let first = |role, lineages: &[Lineage]| {
            let find =
                |&lineage| stored.iter().find(|it| it.timeline == Timeline { role, lineage });
            lineages.iter().find_map(find).cloned()
        };
        let (ledger, log) = (first(Role::Ledger, &chain.ledgers)?, first(Role::Log, &chain.logs)?);
        let kept = chain.kept(ledger.timeline.lineage, Some(log.timeline.lineage));
        if named.is_empty() && past.check_nothing_dropped(&kept, &ledger.jumps).is_err() {
            self.with(|it| it.note("asked for --history", ()));
            return None;
        }
        Some([ledger, log])
    }

    async fn restore_archive(&self, flags: Flags) -> Option<()> {
        let (mut reading, named) = (self.read().await?, flags.history.as_slice());
        let mut pair = self.choose(&reading, named)?;
        if flags.fences {
            let replace = self.name(&reading, &BTreeSet::new(), Naming::All);
            self.claim(&self.draft(&reading.past, Source::Nothing, Default::default(), replace)?)
                .await?;
            self.with(|it| it.note("fenced", ()));
            reading = self.read().await?;
            pair = self.choose(&reading, named)?;
        }
        // `kestrel bootstrap` comes some time later.
        while self.chance(0.8) {
            pause().await;
        }
        let (later, accepts_loss) = (self.read().await?, flags.accepts_loss);
        let seen = Some(reading.past.reaches()).filter(|_| !accepts_loss);
        let source = Source::Archive { seen, may_be_old: accepts_loss };
        let (lineage, epoch) = self.plan_bootstrap(Some(&later), source, &pair, flags.naming)?;
        self.with(|world| {
            let is_kept = |event: &Event| pair.iter().any(|it| it.events.contains(event));
            world.given_up.extend(reading.events().filter(|it| !named.is_empty() && !is_kept(it)));
            world.given_up.extend(later.events().filter(|it| accepts_loss && !is_kept(it)));
            let lost = later.events().find(|it| !is_kept(it) && !world.may_lose(it, &pair));
            assert_eq!(lost, None, "a restore drops an event that nobody gave up");
            world.forks.extend(pair.clone());
        });
        let epoch = epoch?;
        self.reserve(&epoch).await?;
        // A fence has named these on this restore's behalf. From here on the claim may take effect,
        // even if its reply is lost.
        self.with(|world| world.abandoned.extend(&epoch.replaces & &world.named));
        confirm(&self.bucket(), &epoch).await.ok()?;
        let is_plain = named.is_empty() && !accepts_loss;
        let outcome = if is_plain { "restored the archive with no flag" } else { "restored" };
        self.start(outcome, pair.into(), lineage).await
    }

    /// The operator knows that the chain ran until its last event, and says so.
    async fn restore_old_copy(&self) -> Option<()> {
        let reading = Reading::of(self.with(|it| it.old_copy.take())?).await?;
        let pair = self.choose(&reading, &[])?;
        self.with(|world| {
            let events = Vec::from_iter(world.groups.iter().flat_map(|it| it.data.events.clone()));
            let not_before_ms = events.iter().max()?.time_ms - LOSS_MS;
            let reached = Reaches::from_iter(pair.iter().map(|it| (it.timeline, it.reach)));
            if check_not_before(&reached, not_before_ms).is_err() {
                world.note("refused an old copy", ());
                return None;
            }
            let is_lost = |event: &&Event| {
                let lacks = |it: &Data| it.timeline == event.timeline && !it.events.contains(event);
                event.time_ms < not_before_ms && pair.iter().any(lacks)
            };
            assert_eq!(events.iter().find(is_lost), None, "an old copy loses over 10 s");
            Some(())
        })
    }

    /// A drill reads the archive as a restore does. It then claims nothing and uploads nothing.
    async fn drill(&self) -> Option<()> {
        self.choose(&self.read().await?, &[])?;
        self.with(|it| it.note("drilled", ()));
        Some(())
    }

    /// Any state that a group has had.
    fn draw_disk(&self, fits: impl Fn(Timeline) -> bool) -> Option<Data> {
        self.with(|World { rng, groups, disks, .. }| {
            let all = groups.iter().map(|it| &it.data).chain(&*disks);
            all.filter(|it| fits(it.timeline)).choose(rng).cloned()
        })
    }

    fn draw_pair(&self) -> Option<[Data; 2]> {
        let ledger = self.draw_disk(|it| it.role == Role::Ledger)?;
        let identity = ledger.timeline.lineage.identity;
        Some([
            ledger,
            self.draw_disk(|it| (it.role, it.lineage.identity) == (Role::Log, identity))?,
        ])
    }

    async fn restore_backup(&self) -> Option<()> {
        let (pair, naming) = (self.draw_pair()?, self.draw_flags().naming);
        // A backup copies the log after the ledger.
        (pair[0].reach.time_ms <= pair[1].reach.time_ms).then_some(())?;
        let reading = self.read_or_go_on().await?;
        let (lineage, epoch) =
            self.plan_bootstrap(reading.as_ref(), Source::Backup, &pair, naming)?;
        self.with(|it| it.forks.extend(pair.clone()));
        if let Some(epoch) = epoch {
            self.claim(&epoch).await?;
        }
        self.start("restored a backup", pair.into(), lineage).await
    }

    fn plan_bootstrap(
        &self,
        reading: Option<&Reading>,
        source: Source,
        pair: &[Data; 2],
        naming: Naming,
    ) -> Option<(Lineage, Option<Epoch>)> {
        let (past, of) = (reading.map(|it| &it.past), pair[0].timeline.lineage.identity);
        let generation = self.with(|world| {
            // The command asks for `--last-generation` if an epoch cannot be read.
            let is_asked = past.is_some_and(|it| it.epochs.unreadable().is_some());
            let started =
                world.groups.iter().map(|it| it.data.timeline.lineage.identity.generation);
            let known = started.filter(|_| is_asked).chain(past.and_then(Past::last_generation));
            let next =
                known.chain(world.files.map(|it| it.generation)).fold(of.generation, u64::max) + 1;
            world.files.iter_mut().for_each(|it| it.generation = next);
            next
        });
        let forced_s = self.next_recovery(past, pair);
        let lineage = Lineage { identity: Identity { generation, ..of }, forced_s };
        let own = (Timeline::both(lineage).into(), &pair[..]);
        match reading {
            Some(it) => Some((lineage, Some(self.draft_naming(it, source, own, naming)?))),
            None => Some((lineage, None)),
        }
    }

    async fn force(&self) -> Option<()> {
        let (survivor, naming) = ([self.draw_disk(|_| true)?], self.draw_flags().naming);
        let (reading, parent) = (self.read_or_go_on().await?, survivor[0].timeline);
        let forced_s = self.next_recovery(reading.as_ref().map(|it| &it.past), &survivor);
        let lineage = Lineage { forced_s, ..parent.lineage };
        if let Some(reading) = &reading {
            let own = ([Timeline { lineage, ..parent }].into(), &survivor[..]);
            self.reserve(&self.draft_naming(reading, Source::Survivor, own, naming)?).await?;
            let abandoned = self.with(|it| it.abandoned.clone());
            let mut archived = reading.stored.iter().map(|it| it.timeline);
            let undone = archived.find(|it| {
                it.role == parent.role
                    && it.lineage.identity > lineage.identity
                    && !abandoned.contains(it)
            });
            assert_eq!(undone, None, "a recovery undoes a restore that it does not name");
        }
        self.with(|it| it.forks.extend(survivor.clone()));
        self.start("forced", survivor.into(), lineage).await
    }

    async fn declare(&self) -> Option<()> {
        let own = BTreeSet::from(self.draw_pair()?.map(|it| it.timeline));
        let reading = self.read().await?;
        self.claim(&self.draft_naming(&reading, Source::Running, (own, &[]), Naming::All)?).await?;
        self.with(|it| it.note("declared", ()));
        Some(())
    }

    async fn start(
        &self,
        outcome: &'static str,
        sources: Vec<Data>,
        lineage: Lineage,
    ) -> Option<()> {
        let begins = Vec::from_iter(sources.iter().map(|it| Timeline { lineage, ..it.timeline }));
        words::choose(&self.0, &begins, false).await?;
        let is_restore = sources.len() > 1;
        self.with(|world| {
            let from = Vec::from_iter(sources.iter().map(|it| (it.timeline.to_string(), it.reach)));
            world.note(outcome, (lineage.to_string(), from));
            for Data { timeline, events, reach, mut jumps, .. } in sources {
                let rank =
                    (lineage.identity.generation, if is_restore { 0 } else { lineage.forced_s });
                jumps.push(Jump { rank, from_ms: reach.time_ms });
                let fork = (!is_restore).then_some((timeline, reach.time_ms));
                let (timeline, first_ms) = (Timeline { lineage, ..timeline }, world.now_ms);
                let reach = Reach { index: reach.index + 1, time_ms: first_ms };
                world.start(Data { timeline, events, reach, first_ms, jumps, fork }, is_restore);
            }
        });
        Some(())
    }
}
