//! Which participants a chain waits for, and which are being stood in for, from the nodes' statuses.

use kestrel_protocol::Role;
use kestrel_protocol::mandates::{Mandates, Tally};
use serde::Deserialize;

use crate::survey::NodeReport;

/// As Harrowgate's leader shows them.
pub fn mandates(nodes: &[NodeReport]) -> Mandates {
    let mut leaders = nodes.iter().filter(|node| node.role == Role::Ledger && node.leads());
    let shown = leaders.find_map(|node| Mandates::deserialize(node.details.get("mandates")?).ok());
    shown.unwrap_or_default()
}

/// The participants without which no block can commit, and why each is lacking.
pub(crate) fn awaited(nodes: &[NodeReport], confirmers: &[String]) -> Vec<String> {
    let own = |name| nodes.iter().filter(move |node| node.participant.as_ref() == Some(name));
    let mandates = mandates(nodes);
    let present =
        Vec::from_iter(confirmers.iter().filter(|name| own(*name).any(NodeReport::works)));
    let tally = Tally::new(confirmers.iter(), &mandates.covers, |name| present.contains(&name));
    let mut awaited = Vec::from_iter(tally.uncovered.iter().map(|&name| {
        let why = own(name).find_map(|node| node.detail("wrongKey")).unwrap_or("none is ready");
        let mandate = match mandates.covers.contains_key(name) {
            true => ", and too few of its deputies are ready",
            false if mandates.suspended.contains(name) => ", and its mandate is suspended",
            false => "",
        };
        format!("a verifier of {name} ({why}{mandate})")
    }));
    if let more @ 1.. = tally.shortfall.saturating_sub(tally.uncovered.len()) {
        let covered = tally.absent.iter().filter(|name| !tally.uncovered.contains(name));
        awaited.push(format!(
            "any {more} of {} (over two thirds of the participants must confirm for themselves)",
            Vec::from_iter(covered.map(|name| name.as_str())).join(", ")
        ));
    }
    let head = |node: &NodeReport| node.details.get("head").and_then(|head| head.as_u64());
    let newest = nodes.iter().map(head).max().flatten();
    let dissenter =
        nodes.iter().filter(|it| head(it) == newest).find_map(|it| it.detail("dissenter"));
    awaited.extend(dissenter.map(|name| format!("{name}, which has derived another block")));
    awaited
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::mandates::Cover;

    use super::*;
    use crate::Health;

    /// Seven participants, a to g. All but `a` have a mandate for any two of `b`, `c` and `d`.
    fn awaited_without(absent: &str) -> Vec<String> {
        let names = Vec::from_iter("abcdefg".chars().map(String::from));
        let cover = Cover { any: 2, deputies: names[1..4].iter().cloned().collect() };
        let covers = names[1..].iter().map(|name| (name.clone(), cover.clone())).collect();
        let report = |role, participant: Option<&str>| {
            let health = Health::new("node", role);
            health.set_ready(participant.is_none_or(|name| !absent.contains(name)));
            health.set("leader", true);
            health
                .set("mandates", Mandates { covers: Clone::clone(&covers), ..Mandates::default() });
            NodeReport::new("node", role, participant, Some(health.status()))
        };
        let verifiers = names.iter().map(|name| report(Role::Verifier, Some(name)));
        awaited(&Vec::from_iter(verifiers.chain([report(Role::Ledger, None)])), &names)
    }

    #[test]
    fn only_those_whom_no_mandate_covers_are_awaited() {
        assert!(awaited_without("bg").is_empty());
        assert_eq!(awaited_without("ag"), ["a verifier of a (none is ready)"]);
        assert!(awaited_without("bc")[0].ends_with("too few of its deputies are ready)"));
        assert!(awaited_without("efg")[0].starts_with("any 1 of e, f, g (over two thirds"));
        assert!(awaited_without("aefg")[1].starts_with("any 1 of e, f, g ("));
    }
}
