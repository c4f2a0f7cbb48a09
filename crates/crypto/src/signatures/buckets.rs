//! Adds up the points in each of many buckets.
//!
//! A sum of two affine points needs a division, but many can share one (Montgomery's trick). An
//! addition then takes 6 multiplications, against 11 with a `z`. So each round adds one point to every
//! bucket that has one left. Buckets of like size share a set of lanes, and stay there to the end.

use std::cmp::Reverse;

use ark_ff::Zero;

use super::invert_all;
use crate::prefetch;
use crate::recovery::batch::{coordinate, integer};
use crate::recovery::field::{LANES, Limbs, Numbers, Packed, Simd, limbs};
use crate::recovery::points::{ONE, pack, unpack};

/// The sets of lanes that share a division. More would not stay in a core's cache.
const SETS_AT_ONCE: usize = 96;

/// Which point goes in a bucket, and whether its opposite does instead.
#[derive(Clone, Copy, Default)]
pub(super) struct Member(u32);

impl Member {
    pub fn new(point: usize, is_opposite: bool) -> Self {
        Self((point as u32) << 1 | u32::from(is_opposite))
    }

    fn point(self) -> usize {
        (self.0 >> 1) as usize
    }

    fn is_opposite(self) -> bool {
        self.0 & 1 == 1
    }
}

#[derive(Clone, Copy)]
struct Bucket {
    number: u32,
    first_member: u32,
    size: u32,
}

#[derive(Default)]
pub(super) struct Buckets {
    /// Those that have members.
    filled: Vec<Bucket>,
    count: u32,
    /// Each bucket's lie together.
    members: Vec<Member>,
}

/// One set's addition, before the division.
struct Pending<S: Simd> {
    x: Numbers<S>,
    run: Numbers<S>,
    /// The rise, times the runs of all earlier sets.
    rise: Numbers<S>,
    /// The lanes whose bucket had a point left.
    used: u8,
}

impl Buckets {
    /// Adds `count` buckets. Each member names one of those, from 0.
    pub fn append(&mut self, count: usize, members: &[(u32, Member)]) {
        let mut next = vec![0; count];
        members.iter().for_each(|(bucket, _)| next[*bucket as usize] += 1);
        let mut first_member = self.members.len() as u32;
        for (number, next) in (self.count..).zip(&mut next) {
            let size = std::mem::replace(next, first_member);
            self.filled.extend((size > 0).then_some(Bucket { number, first_member, size }));
            first_member += size;
        }
        self.count += count as u32;
        self.members.resize(first_member as usize, Member::default());
        for &(bucket, member) in members {
            self.members[next[bucket as usize] as usize] = member;
            next[bucket as usize] += 1;
        }
    }

    /// Puts the fullest first, as [`Buckets::sums`] needs.
    pub fn sorted(mut self) -> Self {
        self.filled.sort_unstable_by_key(|bucket| Reverse(bucket.size));
        self
    }

    /// The numbers of those that have members.
    pub fn filled(&self) -> impl Iterator<Item = usize> {
        self.filled.iter().map(|bucket| bucket.number as usize)
    }

    /// For each of [`Buckets::filled`], `start` plus its points. `None` if some sum met its own `x`.
    pub fn sums<S: Simd>(
        &self,
        simd: S,
        points: &[Packed],
        start: [Limbs; 2],
    ) -> Option<Vec<Packed>> {
        let mut all = Vec::with_capacity(self.filled.len() + LANES);
        let (start, mut pending) = (start.map(|it| Numbers::splat(simd, it)), Vec::new());
        for buckets in self.filled.chunks(SETS_AT_ONCE * LANES) {
            let mut sums = vec![start; buckets.len().div_ceil(LANES)];
            for round in 0..buckets[0].size {
                let unfinished = &buckets[..buckets.partition_point(|it| it.size > round)];
                let runs = self.begin_round((unfinished, round), points, &sums, &mut pending);
                finish_round(&mut sums, &pending, inverses(runs)?);
            }
            simd.run(
                #[inline(always)]
                || {
                    for [x, y] in sums {
                        all.extend_from_slice(&pack(x, y));
                    }
                },
            );
        }
        all.truncate(self.filled.len());
        Some(all)
    }

    /// Replaces `pending` with each set's next addition, and returns the product of their runs.
    fn begin_round<S: Simd>(
        &self,
        (buckets, round): (&[Bucket], u32),
        points: &[Packed],
        sums: &[[Numbers<S>; 2]],
        pending: &mut Vec<Pending<S>>,
    ) -> Numbers<S> {
        let members = buckets.iter().map(|it| self.members[(it.first_member + round) as usize]);
        let (members, simd) = (Vec::from_iter(members), sums[0][0].simd);
        pending.clear();
        simd.run(
            #[inline(always)]
            || {
                let (one, mut later) = (Numbers::splat(simd, ONE), members.iter().skip(2 * LANES));
                let mut runs = one;
                for (members, [sum_x, sum_y]) in members.chunks(LANES).zip(sums) {
                    later.by_ref().take(LANES).for_each(|it| prefetch(&points[it.point()]));
                    let (mut picked, mut opposite) = ([&points[0]; LANES], 0);
                    for (lane, picked) in picked.iter_mut().enumerate() {
                        let member = members[lane.min(members.len() - 1)];
                        *picked = &points[member.point()];
                        opposite |= u8::from(member.is_opposite()) << lane;
                    }
                    let (x, y) = unpack(simd, picked);
                    let used = u8::MAX >> (LANES - members.len());
                    let run = one.or_in(used, (x.loose() - sum_x.loose()).carry());
                    let rise = (y.or_in(opposite, -y).loose() - sum_y.loose()).carry() * runs;
                    runs = runs * run;
                    pending.push(Pending { x, run, rise, used });
                }
                runs
            },
        )
    }
}

/// `inverse` is that of the product of all the runs.
fn finish_round<S: Simd>(
    sums: &mut [[Numbers<S>; 2]],
    pending: &[Pending<S>],
    mut inverse: Numbers<S>,
) {
    inverse.simd.run(
        #[inline(always)]
        || {
            for ([sum_x, sum_y], added) in sums.iter_mut().zip(pending).rev() {
                let slope = added.rise * inverse;
                inverse = inverse * added.run;
                let x = (slope.times_itself().fold() - (sum_x.loose() + added.x.loose())).carry();
                let fall = slope.times((sum_x.loose() - x.loose()).carry()).fold();
                let y = (fall - sum_y.loose()).carry();
                (*sum_x, *sum_y) = (sum_x.or_in(added.used, x), sum_y.or_in(added.used, y));
            }
        },
    );
}

/// The lanes share one division too.
fn inverses<S: Simd>(numbers: Numbers<S>) -> Option<Numbers<S>> {
    let mut lanes: [_; LANES] = std::array::from_fn(|lane| coordinate(numbers.lane(lane)));
    lanes.iter().all(|it| !it.is_zero()).then_some(())?;
    invert_all(&mut lanes);
    Some(Numbers::new(numbers.simd, lanes.map(|it| limbs(integer(it))).each_ref()))
}
