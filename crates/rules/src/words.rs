//! Sums of words, for the fast executor. The library's are not inlined there, and took a tenth of its time.

use alloy_primitives::U256;

#[inline(always)]
fn halves(word: U256) -> (u128, u128) {
    let [a, b, c, d] = word.into_limbs();
    (u128::from(a) | u128::from(b) << 64, u128::from(c) | u128::from(d) << 64)
}

#[inline(always)]
fn joined(low: u128, high: u128) -> U256 {
    U256::from_limbs([low as u64, (low >> 64) as u64, high as u64, (high >> 64) as u64])
}

#[inline(always)]
pub fn wrapping_add(a: U256, b: U256) -> U256 {
    let ((a, a_high), (b, b_high)) = (halves(a), halves(b));
    let (low, carry) = a.overflowing_add(b);
    joined(low, a_high.wrapping_add(b_high).wrapping_add(carry.into()))
}

#[inline(always)]
pub fn wrapping_sub(a: U256, b: U256) -> U256 {
    let ((a, a_high), (b, b_high)) = (halves(a), halves(b));
    let (low, borrow) = a.overflowing_sub(b);
    joined(low, a_high.wrapping_sub(b_high).wrapping_sub(borrow.into()))
}

#[inline(always)]
pub fn is_less(a: U256, b: U256) -> bool {
    let ((a, a_high), (b, b_high)) = (halves(a), halves(b));
    (a_high, a) < (b_high, b)
}

#[inline(always)]
pub fn word(amount: u128) -> U256 {
    joined(amount, 0)
}

#[inline(always)]
pub fn checked_add(a: U256, amount: u128) -> Option<U256> {
    Some(wrapping_add(a, word(amount))).filter(|sum| !is_less(*sum, a))
}

#[inline(always)]
pub fn checked_sub(a: U256, amount: u128) -> Option<U256> {
    (!is_less(a, word(amount))).then(|| wrapping_sub(a, word(amount)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_carry_and_overflow_as_the_librarys_do() {
        let near = |bit: usize| [0, 1, 2].map(|it| (U256::ONE << bit).wrapping_sub(U256::from(it)));
        let words =
            Vec::from_iter([1, 64, 127, 128, 129, 192, 255, 256].into_iter().flat_map(near));
        for (&a, &b) in words.iter().flat_map(|a| words.iter().map(move |b| (a, b))) {
            assert_eq!(
                (wrapping_add(a, b), wrapping_sub(a, b)),
                (a.wrapping_add(b), a.wrapping_sub(b))
            );
            assert_eq!(is_less(a, b), a < b);
            if let Ok(amount) = b.try_into() {
                assert_eq!(checked_add(a, amount), a.checked_add(b));
                assert_eq!(checked_sub(a, amount), a.checked_sub(b));
            }
        }
    }
}
