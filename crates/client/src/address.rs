//! Addresses that people type.

use alloy_primitives::Address;
use anyhow::ensure;

/// An address in mixed case carries a checksum. What is given to a mistyped one is lost.
pub fn parse(text: &str) -> anyhow::Result<Address> {
    let address: Address = text.parse()?;
    let digits = &text[text.len() - 2 * Address::len_bytes()..];
    let is_one_case = digits == digits.to_lowercase() || digits == digits.to_uppercase();
    ensure!(
        is_one_case || address.to_checksum(None).ends_with(digits),
        "{text} has a wrong checksum, so it is probably mistyped"
    );
    Ok(address)
}
