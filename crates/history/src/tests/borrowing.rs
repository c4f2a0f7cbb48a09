//! A new node checks another's index against the digest that the chain commits to.

use kestrel_protocol::hashes::BlockDigest;

use super::*;
use crate::storage::Page;

/// What block `end - 1` commits to.
fn digest_below(end: u64) -> B256 {
    let of = |number| BlockDigest::of((0..size(number)).map(|index| outcome(number, index).hash));
    (0..end).fold(B256::ZERO, |parent, number| of(number).after(parent))
}

/// The two parts that a node archives for 72 blocks, whose outcomes it has passed through `change`.
fn archived(site: &Site, node: &str, change: impl Fn(u64, &mut Vec<Outcome>)) -> Vec<Part> {
    // A part that left the disk early would put off its merge until all of them had.
    let (history, _upkeep) = start(Setup { window: Duration::from_secs(99), ..site.setup(node) });
    for number in 0..72 {
        let mut outcomes = Vec::from_iter((0..size(number)).map(|index| outcome(number, index)));
        change(number, &mut outcomes);
        let summary = Summary { is_digested: true, ..summary(number, outcomes.len() as u32) };
        history.put(&summary, outcomes.into_iter()).unwrap();
    }
    until("its parts", || history.lent_parts().iter().map(Part::len).eq([64, 8]));
    history.lent_parts()
}

#[test]
fn a_true_index_leads_to_the_digest_and_rules_out_just_the_unknown_hashes() {
    let site = Site::new();
    let (parts, new) = (archived(&site, "a", |_, _| {}), History::open(site.setup("new")).unwrap());
    for part in &parts {
        let [before, after] = [part.blocks.start, part.blocks.end].map(digest_below);
        assert_eq!(new.digest_after(part, before).unwrap(), Some(after));
    }
    for (number, index) in (0..72).flat_map(|number| (0..12).map(move |index| (number, index))) {
        let may_have = new.may_have(&parts, outcome(number, index).hash, Reach::Archive);
        assert_eq!(may_have.unwrap(), index < size(number));
    }
}

#[test]
fn an_index_that_lacks_or_replaces_a_transaction_leads_to_another_digest() {
    let site = Site::new();
    let new = History::open(site.setup("new")).unwrap();
    for (node, other) in [("a", None), ("b", Some(outcome(99, 0)))] {
        let change = |number, outcomes: &mut Vec<_>| {
            if number == 13 {
                outcomes.splice(7..8, other.clone());
            }
        };
        let digest = new.digest_after(&archived(&site, node, change)[0], B256::ZERO);
        assert_ne!(digest.unwrap(), Some(digest_below(64)));
    }
}

#[test]
fn an_index_with_every_key_but_a_misleading_or_malformed_top_page_is_refused() {
    let site = Site::new();
    let (part, new) =
        (archived(&site, "a", |_, _| {}).remove(0), History::open(site.setup("new")).unwrap());
    let path = |pack| site.archive().join("chain").join(part.object(&new.storage, pack).name);
    let top = part.keys.page;
    let top = &fs::read(path(top.pack)).unwrap()[top.offset as usize..][..top.len as usize];
    // A search passes over the first child if that is said to end at once.
    for forged in [[&[0; 16], &top[16..]].concat(), top[1..].to_vec(), Vec::new()] {
        fs::write(path(999), &forged).unwrap();
        let mut part = part.clone();
        part.keys.page = Page::whole(999, &forged);
        assert!(!matches!(new.digest_after(&part, B256::ZERO), Ok(Some(_))));
    }
}
