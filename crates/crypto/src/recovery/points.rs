//! Points of secp256k1, eight at once, and sums of their multiples.
//!
//! A point `(x, y, z)` stands for `(x/z², y/z³)`. Adding equal or opposite points gives `z = 0`, and
//! every later result keeps it, so the caller sees that the lane has no answer.

use pulp::cast;

use super::field::{Ifma, LANES, Limbs, Numbers};

/// One lane's coordinates.
pub type Point = [Limbs; 3];

/// The same in two cache lines, which is quick to move in and out of a lane.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Packed([[u64; LANES]; 2]);

#[derive(Clone, Copy)]
pub struct Points {
    pub x: Numbers,
    pub y: Numbers,
    pub z: Numbers,
}

/// For each lane, a scalar times a point.
pub struct Term<'a> {
    pub scalars: [u128; LANES],
    /// One bit for each lane whose scalar is negative.
    pub negative: u8,
    /// Each lane's [multiples](Points::multiples). More of them mean fewer additions.
    pub multiples: [&'a [Point]; LANES],
}

impl Points {
    #[inline(always)]
    pub fn new(simd: Ifma, lanes: [&Point; LANES]) -> Self {
        let [x, y, z] = [0, 1, 2].map(|at| lanes.map(|point| &point[at]));
        Self { x: Numbers::new(simd, x), y: Numbers::new(simd, y), z: Numbers::new(simd, z) }
    }

    pub fn lane(&self, lane: usize) -> Point {
        [self.x.lane(lane), self.y.lane(lane), self.z.lane(lane)]
    }

    #[inline(always)]
    pub fn unpack(simd: Ifma, lanes: &[Packed; LANES]) -> Self {
        let mut halves = [[[0; LANES]; LANES]; 2];
        for (lane, Packed([first, second])) in lanes.iter().enumerate() {
            (halves[0][lane], halves[1][lane]) = (*first, *second);
        }
        let limbs = [simd.transpose(cast(halves[0])), simd.transpose(cast(halves[1]))];
        let numbers = limbs.as_flattened().as_chunks().0;
        let [x, y, z] = [numbers[0], numbers[1], numbers[2]].map(|limbs| Numbers { simd, limbs });
        Self { x, y, z }
    }

    #[inline(always)]
    pub fn pack(&self) -> [Packed; LANES] {
        let (simd, mut limbs) = (self.x.simd, [[self.x.limbs[0]; LANES]; 2]);
        limbs.as_flattened_mut()[..15]
            .copy_from_slice([self.x.limbs, self.y.limbs, self.z.limbs].as_flattened());
        let (first, second) = (simd.transpose(limbs[0]), simd.transpose(limbs[1]));
        let mut lanes = [Packed::default(); LANES];
        for (lane, packed) in lanes.iter_mut().enumerate() {
            *packed = Packed(cast([first[lane], second[lane]]));
        }
        lanes
    }

    /// [`Points::add`] for points whose `z` is 1.
    #[inline(always)]
    pub fn add_affine(&self, x: Numbers, y: Numbers) -> Self {
        let (zz, yz) = (self.z.square(), y * self.z);
        let (run, rise) = (x * zz - self.x, yz * zz - self.y);
        let (run2, rise2, z) = (run.square(), rise.square(), self.z * run);
        let (run3, base) = (run2 * run, run2 * self.x);
        let x = rise2 - run3 - base.shifted::<1>();
        Self { x, y: rise * (base - x) - self.y * run3, z }
    }

    /// 1, 2, … `count` times these points.
    pub fn multiples(&self, count: usize) -> Vec<Self> {
        let mut all = Vec::with_capacity(count);
        all.push(*self);
        for times in 2..=count {
            let is_even = times.is_multiple_of(2);
            all.push(if is_even { all[times / 2 - 1].double() } else { all[times - 2].add(self) });
        }
        all
    }

    #[inline(never)]
    fn double(&self) -> Self {
        let Self { x, y, z } = *self;
        x.simd.run(
            #[inline(always)]
            || {
                let (xx, yy, yz) = (x.square(), y.square(), y * z);
                let (slope, xyy, yyyy) = (xx.shifted::<1>() + xx, x * yy, yy.square());
                let x = slope.square() - xyy.shifted::<3>();
                let y = slope * (xyy.shifted::<2>() - x) - yyyy.shifted::<3>();
                Self { x, y, z: yz.shifted::<1>() }
            },
        )
    }

    #[inline(never)]
    pub fn add(&self, other: &Self) -> Self {
        self.x.simd.run(
            #[inline(always)]
            || {
                let (zz1, zz2) = (self.z.square(), other.z.square());
                let (x1, x2, zzz1, zzz2) =
                    (self.x * zz2, other.x * zz1, zz1 * self.z, zz2 * other.z);
                let (y1, y2) = (self.y * zzz2, other.y * zzz1);
                let (run, rise, zz) = (x2 - x1, y2 - y1, self.z * other.z);
                let (run2, rise2, z) = (run.square(), rise.square(), zz * run);
                let (run3, base) = (run2 * run, run2 * x1);
                let x = rise2 - run3 - base.shifted::<1>();
                Self { x, y: rise * (base - x) - y1 * run3, z }
            },
        )
    }

    #[inline(always)]
    fn or_in(self, lanes: u8, other: &Self) -> Self {
        let Self { x, y, z } = self;
        Self { x: x.or_in(lanes, other.x), y: y.or_in(lanes, other.y), z: z.or_in(lanes, other.z) }
    }
}

impl Term<'_> {
    /// The bits that one addition takes care of.
    fn width(&self) -> u32 {
        self.multiples[0].len().ilog2() + 1
    }

    /// The multiples for the digit that starts at `bit`, and the lanes in which that digit is not 0.
    #[inline(always)]
    fn pick(&self, simd: Ifma, bit: u32) -> (Points, u8) {
        let (mut used, mut negative, width) = (0, self.negative, self.width());
        let mut picked = [&self.multiples[0][0]; LANES];
        for (lane, picked) in picked.iter_mut().enumerate() {
            let digit = signed_digit(self.scalars[lane], bit, width);
            used |= u8::from(digit != 0) << lane;
            negative ^= u8::from(digit < 0) << lane;
            *picked = &self.multiples[lane][(digit.unsigned_abs() as usize).saturating_sub(1)];
        }
        let points = Points::new(simd, picked);
        let y = points.y.or_in(negative, Numbers::splat(simd, [0; 5]) - points.y);
        (Points { y, ..points }, used)
    }
}

/// Booth's recoding: a digit with its top bit set is negative, and adds 1 to the next.
#[inline(always)]
fn signed_digit(scalar: u128, bit: u32, width: u32) -> i32 {
    let digit = scalar.unbounded_shr(bit) as i32 & ((1 << width) - 1);
    let carry = bit.checked_sub(1).map_or(0, |below| (scalar >> below) as i32 & 1);
    digit + carry - ((digit >> (width - 1)) << width)
}

/// Adds up the terms, which share their doublings. A lane whose scalars are all 0 gets `z = 0`.
pub fn sum(simd: Ifma, terms: &[Term]) -> Points {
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
                    let (points, used) = term.pick(simd, bit);
                    sum = sum.or_in(used, &sum.add(&points).or_in(!started, &points));
                    started |= used;
                }
            }
            sum
        },
    )
}
