//! Points of secp256k1, eight at once, and sums of their multiples.
//!
//! A point `(x, y, z)` stands for `(x/z², y/z³)`. Adding equal or opposite points gives `z = 0`, and
//! every later result keeps it, so the caller sees that the lane has no answer.

use super::field::{LANES, Limbs, Numbers, Packed, Simd};

pub const ONE: Limbs = [1, 0, 0, 0, 0];

/// One lane's coordinates.
pub type Point = [Limbs; 3];

#[derive(Clone, Copy)]
pub struct Points<S: Simd> {
    pub x: Numbers<S>,
    pub y: Numbers<S>,
    pub z: Numbers<S>,
}

/// For each lane, a scalar times a point.
pub struct Term<'a, S: Simd> {
    pub scalars: [u128; LANES],
    /// One bit for each lane whose scalar is negative.
    pub negative: u8,
    /// 1, 2, … times each lane's point, with `z` taken to be 1. More of them mean fewer additions.
    pub multiples: [&'a [Packed]; LANES],
    /// What each multiple's `x` and `y` are to be multiplied by.
    pub scale: Option<&'a [Numbers<S>; 2]>,
}

impl<S: Simd> Points<S> {
    #[inline(always)]
    pub fn new(simd: S, lanes: [&Point; LANES]) -> Self {
        let [x, y, z] = [0, 1, 2].map(|at| lanes.map(|point| &point[at]));
        Self { x: Numbers::new(simd, x), y: Numbers::new(simd, y), z: Numbers::new(simd, z) }
    }

    pub fn lane(&self, lane: usize) -> Point {
        [self.x.lane(lane), self.y.lane(lane), self.z.lane(lane)]
    }

    /// The sum with points whose `z` is 1.
    #[inline(always)]
    pub fn add_affine(&self, x: Numbers<S>, y: Numbers<S>) -> Self {
        self.add_affine_with_run(x, y).0
    }

    /// Also gives the factor by which `z` grew.
    #[inline(always)]
    fn add_affine_with_run(&self, x: Numbers<S>, y: Numbers<S>) -> (Self, Numbers<S>) {
        let (zz, yz) = (self.z.square(), y * self.z);
        let run = (x.times(zz).fold() - self.x.loose()).carry();
        let rise = (yz.times(zz).fold() - self.y.loose()).carry();
        (self.along(run, rise), run)
    }

    /// The sum with a point that has the same `z`, and whose `x` and `y` are greater by this much.
    #[inline(always)]
    fn along(&self, run: Numbers<S>, rise: Numbers<S>) -> Self {
        let (run2, z) = (run.square(), self.z * run);
        let (run3, base) = (run2 * run, run2.times(self.x).fold());
        let x = (rise.times_itself().fold() - (run3.loose() + base.twice())).carry();
        let minus_y = rise.times((x.loose() - base).carry()).plus(self.y, run3);
        Self { x, y: (-minus_y.fold()).carry(), z }
    }

    /// 1, 2, … `count` times the points `(x, y)`, all with the same `z`. Taken as affine, they lie on
    /// another curve that has the same formulas. A sum there needs its own `z` multiplied by theirs.
    pub fn multiples(x: Numbers<S>, y: Numbers<S>, count: usize) -> Vec<Self> {
        x.simd.run(
            #[inline(always)]
            || {
                let first = Self { x, y, z: Numbers::splat(x.simd, ONE) };
                let (mut all, mut growth) = (Vec::with_capacity(count), Vec::with_capacity(count));
                all.extend([first, first.double()]);
                growth.push(all[1].z);
                while all.len() < count {
                    let (next, run) = all[all.len() - 1].add_affine_with_run(x, y);
                    all.push(next);
                    growth.push(run);
                }
                let (z, mut lacking) = (all[count - 1].z, first.z);
                for (points, growth) in all.iter_mut().zip(growth).rev() {
                    lacking = lacking * growth;
                    let squared = lacking.square();
                    *points = Self { x: points.x * squared, y: points.y * lacking * squared, z };
                }
                all
            },
        )
    }

    #[inline(always)]
    fn double(&self) -> Self {
        let Self { x, y, z } = *self;
        let xx = x.times_itself().fold();
        let (slope, yy2) = ((xx.twice() + xx).carry(), y.times_itself().fold().twice().carry());
        let (base, z) = (x.times(yy2).fold().twice(), y.times(z).fold().twice().carry());
        let x = (slope.times_itself().fold() - base.twice()).carry();
        let minus_y = yy2.times_itself().twice().plus(slope, (x.loose() - base).carry());
        Self { x, y: (-minus_y.fold()).carry(), z }
    }

    #[inline(always)]
    fn or_in(self, lanes: u8, other: &Self) -> Self {
        let Self { x, y, z } = self;
        Self { x: x.or_in(lanes, other.x), y: y.or_in(lanes, other.y), z: z.or_in(lanes, other.z) }
    }
}

#[inline(always)]
pub fn pack<S: Simd>(x: Numbers<S>, y: Numbers<S>) -> [Packed; LANES] {
    x.simd.pack([x.limbs, y.limbs])
}

#[inline(always)]
pub fn unpack<S: Simd>(simd: S, lanes: [&Packed; LANES]) -> (Numbers<S>, Numbers<S>) {
    let [x, y] = simd.unpack(lanes);
    (Numbers { simd, limbs: x }, Numbers { simd, limbs: y })
}

impl<S: Simd> Term<'_, S> {
    /// The bits that one addition takes care of.
    fn width(&self) -> u32 {
        self.multiples[0].len().ilog2() + 1
    }

    /// The multiples for the digit that starts at `bit`, and the lanes in which that digit is not 0.
    #[inline(always)]
    fn pick(&self, simd: S, bit: u32) -> (Numbers<S>, Numbers<S>, u8) {
        let (mut used, mut negative, width) = (0, self.negative, self.width());
        let mut picked = [&self.multiples[0][0]; LANES];
        for (lane, picked) in picked.iter_mut().enumerate() {
            let digit = signed_digit(self.scalars[lane], bit, width);
            used |= u8::from(digit != 0) << lane;
            negative ^= u8::from(digit < 0) << lane;
            *picked = &self.multiples[lane][(digit.unsigned_abs() as usize).saturating_sub(1)];
        }
        let (mut x, mut y) = unpack(simd, picked);
        if let Some([of_x, of_y]) = self.scale {
            (x, y) = (x * *of_x, y * *of_y);
        }
        (x, y.or_in(negative, -y), used)
    }
}

/// Booth's recoding: a digit with its top bit set is negative, and adds 1 to the next.
#[inline(always)]
pub fn signed_digit(scalar: u128, bit: u32, width: u32) -> i32 {
    let digit = scalar.unbounded_shr(bit) as i32 & ((1 << width) - 1);
    let carry = bit.checked_sub(1).map_or(0, |below| (scalar >> below) as i32 & 1);
    digit + carry - ((digit >> (width - 1)) << width)
}

/// Adds up the terms, which share their doublings. A lane whose scalars are all 0 gets `z = 0`.
pub fn sum<S: Simd>(simd: S, terms: &[Term<S>]) -> Points<S> {
    simd.run(
        #[inline(always)]
        || {
            let (mut sum, mut started) = (Points::new(simd, [&[[0; 5]; 3]; LANES]), 0);
            // The last digit may be only a carry.
            for bit in (0..=u128::BITS).rev() {
                if started != 0 {
                    sum = sum.double();
                }
                for term in terms.iter().filter(|term| bit % term.width() == 0) {
                    let (x, y, used) = term.pick(simd, bit);
                    let mut next = sum.add_affine(x, y);
                    if started != u8::MAX {
                        next = next.or_in(!started, &Points { x, y, z: Numbers::splat(simd, ONE) });
                    }
                    sum = sum.or_in(used, &next);
                    started |= used;
                }
            }
            sum
        },
    )
}
