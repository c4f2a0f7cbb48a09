//! The sum of many points, each times its own number, by Pippenger's method.
//!
//! It differs from the library's in one way. Points that go in the same bucket are added in affine
//! form, in rounds that share one inversion, which takes 6 multiplications a point and not 10. All
//! field arithmetic is the library's.

use ark_ec::VariableBaseMSM;
use ark_ff::{AdditiveGroup, BigInt, Field};
use ark_secp256k1::{Affine, Fq, Projective};

/// With fewer terms the inversions cost more than they save.
const FEWEST_TERMS: usize = 768;

/// No point may be the group's zero.
pub(super) fn weighted_sum(terms: &[(Affine, BigInt<4>)]) -> Projective {
    if terms.len() < FEWEST_TERMS {
        let (points, numbers): (Vec<_>, Vec<_>) = terms.iter().copied().unzip();
        return Projective::msm_bigint(&points, &numbers);
    }
    let width = (terms.len().ilog2() as usize * 3 / 4).min(13);
    let points: Vec<_> = terms.iter().map(|(point, _)| [*point, -*point]).collect();
    let mut carries = vec![false; terms.len()];
    let mut buckets = Buckets::default();
    // The last window has room for the carry out of bit 255.
    let windows = (0..=256 / width).map(|window| {
        let digits = terms.iter().zip(&mut carries);
        let digits = digits.map(|((_, number), carry)| digit(number, window * width, width, carry));
        buckets.fill(&points, &Vec::from_iter(digits), 1 << (width - 1));
        while buckets.add_pairs() {}
        buckets.total()
    });
    let shifted = |sum: Projective| (0..width).fold(sum, |sum, _| sum.double());
    Vec::from_iter(windows).into_iter().rfold(Projective::ZERO, |sum, next| shifted(sum) + next)
}

/// The next `width` bits and the carry, as a number above `-half` and up to `half`.
fn digit(number: &BigInt<4>, from: usize, width: usize, carry: &mut bool) -> i32 {
    let limb = |at: usize| u128::from(number.0.get(at).copied().unwrap_or(0));
    let bits = (limb(from / 64 + 1) << 64 | limb(from / 64)) >> (from % 64);
    let digit = (bits % (1 << width)) as i32 + i32::from(*carry);
    *carry = digit > 1 << (width - 1);
    digit - (i32::from(*carry) << width)
}

/// The slope of the line through both points, as a fraction. `None` if their sum is zero.
fn slope(p: &Affine, q: &Affine) -> Option<(Fq, Fq)> {
    if p.x != q.x {
        return Some((q.y - p.y, q.x - p.x));
    }
    // The tangent. The group's order is odd, so no point has a `y` of zero.
    (p.y == q.y).then(|| (p.x.square() * Fq::from(3u8), p.y.double()))
}

fn add(p: &Affine, q: &Affine, slope: &Fq) -> Affine {
    let x = slope.square() - p.x - q.x;
    Affine::new_unchecked(x, (p.x - x) * slope - p.y)
}

/// Bucket `i` holds the points whose digit is `i + 1`, and the opposites of those whose digit is
/// its negative. The buckets lie end to end.
#[derive(Default)]
struct Buckets {
    points: Vec<Affine>,
    sizes: Vec<usize>,
    /// One for each pair of points in a bucket.
    slopes: Vec<Option<(Fq, Fq)>>,
}

impl Buckets {
    fn fill(&mut self, points: &[[Affine; 2]], digits: &[i32], count: usize) {
        let used = || digits.iter().zip(points).filter(|(digit, _)| **digit != 0);
        let bucket = |digit: i32| digit.unsigned_abs() as usize - 1;
        self.sizes = vec![0; count];
        used().for_each(|(&digit, _)| self.sizes[bucket(digit)] += 1);
        let starts =
            self.sizes.iter().scan(0, |end, size| Some(std::mem::replace(end, *end + size)));
        let mut next = Vec::from_iter(starts);
        self.points.resize(self.sizes.iter().sum(), Affine::default());
        for (&digit, signed) in used() {
            self.points[next[bucket(digit)]] = signed[usize::from(digit < 0)];
            next[bucket(digit)] += 1;
        }
    }

    /// Halves each bucket. False if none had two points.
    fn add_pairs(&mut self) -> bool {
        if self.sizes.iter().all(|size| *size < 2) {
            return false;
        }
        self.find_slopes();
        let (mut slopes, mut from, mut to) = (self.slopes.iter(), 0, 0);
        for size in &mut self.sizes {
            let first = to;
            for slope in slopes.by_ref().take(*size / 2) {
                if let Some((slope, _)) = slope {
                    self.points[to] = add(&self.points[from], &self.points[from + 1], slope);
                    to += 1;
                }
                from += 2;
            }
            if *size % 2 == 1 {
                self.points[to] = self.points[from];
                (from, to) = (from + 1, to + 1);
            }
            *size = to - first;
        }
        true
    }

    /// Divides each pair's rise by its run, with one inversion for all (Montgomery's trick).
    fn find_slopes(&mut self) {
        self.slopes.clear();
        let (mut rest, mut runs) = (self.points.as_slice(), Fq::ONE);
        for &size in &self.sizes {
            let pairs = rest.split_off(..size).expect("the sizes count the points").as_chunks().0;
            self.slopes.extend(pairs.iter().map(|[p, q]| {
                let (rise, run) = slope(p, q)?;
                let rise = rise * runs;
                runs *= run;
                Some((rise, run))
            }));
        }
        let mut inverse = runs.inverse().expect("no run is zero");
        for (rise, run) in self.slopes.iter_mut().rev().flatten() {
            *rise *= inverse;
            inverse *= *run;
        }
    }

    /// The sum of each bucket's one point, if it has one, times its digit.
    fn total(&self) -> Projective {
        let mut points = self.points[..self.sizes.iter().sum()].iter().rev();
        let [mut above, mut total] = [Projective::ZERO_BUCKET; 2];
        for &size in self.sizes.iter().rev() {
            points.by_ref().take(size).for_each(|point| above += point);
            total += &above;
        }
        total.into()
    }
}
