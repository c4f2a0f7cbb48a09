//! A host's `address`: an IP address or a DNS name.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::ensure;

/// The IP address that `address` is, or that it stands for on every machine.
pub fn ip(address: &str) -> Option<IpAddr> {
    match &*address.to_lowercase() {
        "localhost" | "localhost.localdomain" | "localhost4" => Some(Ipv4Addr::LOCALHOST.into()),
        "ip6-localhost" | "ip6-loopback" | "localhost6" => Some(Ipv6Addr::LOCALHOST.into()),
        name if name.ends_with(".localhost") => Some(Ipv4Addr::LOCALHOST.into()),
        other => other.parse().ok().map(|ip: IpAddr| ip.to_canonical()),
    }
}

/// A host with a name listens on every interface, so a mistyped IP address must not pass for one.
pub fn check(address: &str) -> anyhow::Result<()> {
    let unusable = format!("{address:?} is not an IP address or DNS name that others can dial");
    if let Some(ip) = ip(address) {
        ensure!(!ip.is_unspecified() && !ip.is_multicast() && ip != Ipv4Addr::BROADCAST, unusable);
        return Ok(());
    }
    let labels = Vec::from_iter(address.split('.'));
    ensure!(labels.iter().all(|label| is_label(label)), unusable);
    ensure!(
        !resembles_ip(&labels),
        "{address:?} looks like a mistyped IP address: write four numbers from 0 to 255, with \
         dots between them and no leading zeros"
    );
    Ok(())
}

fn is_label(label: &str) -> bool {
    (1..=63).contains(&label.len())
        && label.trim_matches('-') == label
        && label.chars().all(|c| c.is_ascii_alphanumeric() || c == '-')
}

/// Resolvers read `10.1`, `010.0.0.1` and `0xa000001` as addresses, and not always as they were
/// meant. No top-level domain starts with a digit.
fn resembles_ip(labels: &[&str]) -> bool {
    let is_number = |label: &&str| {
        label.to_lowercase().starts_with("0x") || !label.contains(char::is_alphabetic)
    };
    match labels {
        [] => false,
        [only] => is_number(only),
        [rest @ .., last] => {
            last.starts_with(char::is_numeric) || (rest.len() == 3 && rest.iter().all(is_number))
        }
    }
}
