//! The ID that makes a place one of the chain's stores. A place without one gives no lease, and no
//! replica writes epochs or leases there.
//!
//! An address can come to lead to an empty place between any two calls, as when a volume is unmounted.
//! So any one write may land there, and no one object can show that a place is the chain's. An ID is
//! therefore two objects with the same random name, the first of which is written only once.
//!
//! | Object | Means |
//! | --- | --- |
//! | `store-ID` | Nothing yet, but it tells this place from every other. |
//! | `store-ID.taken` | The place that also has `store-ID` is the chain's. |
//! | `second-ID`, in the first store | That place is, or is about to be, the second store. |
//!
//! Only an operator's command gives an empty first store an ID. A replica gives one to the store
//! that an earlier release has filled, once, and to the one second store that the first ever names by itself.

use std::collections::BTreeSet;

use bytes::Bytes;
use kestrel_archive::Error;

use super::{
    lease::{self, Side},
    store::{self, Store},
    voters,
};

const OFFERED: &str = "store-";
const TAKEN: &str = ".taken";
const SECOND: &str = "second-";
/// A second store needs three writes, and a listing that shows the last.
const PAIRING_ROUNDS: usize = 4;

type Names = BTreeSet<String>;

fn with_prefix<'a>(names: &'a Names, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    names.iter().filter_map(move |it| it.strip_prefix(prefix)).filter(|it| !it.ends_with(TAKEN))
}

fn offered(id: &str) -> String {
    format!("{OFFERED}{id}")
}

fn taken(id: &str) -> String {
    format!("{OFFERED}{id}{TAKEN}")
}

fn draw(store: &impl Store) -> String {
    format!("{:016x}", store.nonce())
}

fn id(names: &Names) -> Option<&str> {
    with_prefix(names, OFFERED).find(|id| names.contains(&taken(id)))
}

pub(super) fn has_id(names: &Names) -> bool {
    id(names).is_some()
}

/// Lists the first store, and fails if it may be the wrong place.
pub async fn list_if_own(store: &impl Store) -> Result<BTreeSet<String>, Error> {
    let names = Some(store.names().await?).filter(has_id);
    names.ok_or_else(|| Error::Unavailable("it has no record of this chain's epochs".into()))
}

/// Makes this place one of the chain's stores, at an operator's word.
pub async fn give_id(store: &impl Store) -> Result<(), Error> {
    if !has_id(&store.names().await?) {
        let id = draw(store);
        store.put(offered(&id), Bytes::new()).await?;
        store.put(taken(&id), Bytes::new()).await?;
    }
    Ok(())
}

/// Whether [`adopt`] would give this place an ID.
pub(super) async fn awaits_adoption(side: Side, store: &impl Store) -> Result<bool, Error> {
    let names = store.names().await?;
    Ok(!has_id(&names) && is_from_before_ids(side, store, &names).await?)
}

/// Gives a place an ID if it was in use before stores had any. The caller must know of no store with
/// one at that address. Drop this once such a store has to be upgraded through 0.6.0.
pub(super) async fn adopt(side: Side, store: &impl Store) -> Result<(), Error> {
    let mut names = store.names().await?;
    // One round offers an ID, and the next takes it if that has landed beside those objects.
    for _ in 0..2 {
        if has_id(&names) || !is_from_before_ids(side, store, &names).await? {
            break;
        }
        let offer = with_prefix(&names, OFFERED).next();
        let name = offer.map_or_else(|| offered(&draw(store)), taken);
        store.put(name, Bytes::new()).await?;
        names = store.names().await?;
    }
    Ok(())
}

async fn is_from_before_ids(side: Side, store: &impl Store, names: &Names) -> Result<bool, Error> {
    match side {
        Side::First => store::has_epoch_from_before_ids(store, names).await,
        Side::Second => {
            Ok(lease::has_claim(names) && voters::has_any_from_before_ids(store, names).await?)
        }
    }
}

/// Has the first store name the second, and gives that an ID if no other place can have had one.
/// It starts from a listing of each, and brings those up to date.
pub(super) async fn pair<S: Store>(
    (first, first_names): (&S, &mut Names),
    (second, second_names): (&S, &mut Names),
) -> Result<(), (Side, Error)> {
    for _ in 0..PAIRING_ROUNDS {
        let Some((side, name)) = next_to_pair(first_names, second_names, || draw(second)) else {
            break;
        };
        let store = if side == Side::First { first } else { second };
        store.put(name, Bytes::new()).await.map_err(|error| (side, error))?;
        *first_names = first.names().await.map_err(|error| (Side::First, error))?;
        *second_names = second.names().await.map_err(|error| (Side::Second, error))?;
    }
    Ok(())
}

/// Two replicas may find different places. Each names its own before it looks, so at most one goes on.
fn next_to_pair(
    first: &Names,
    second: &Names,
    draw: impl Fn() -> String,
) -> Option<(Side, String)> {
    let named = Vec::from_iter(with_prefix(first, SECOND));
    let name = |id| (Side::First, format!("{SECOND}{id}"));
    if !has_id(first) {
        return None;
    } else if let Some(id) = id(second) {
        return (!named.contains(&id)).then(|| name(id));
    } else if lease::has_paired(first) && !lease::has_claim(second) {
        // An earlier release has used another place.
        return None;
    }
    match (named.first(), with_prefix(second, OFFERED).next()) {
        (Some(id), _) => {
            named.iter().all(|it| second.contains(&offered(it))).then(|| (Side::Second, taken(id)))
        }
        (None, Some(id)) => Some(name(id)),
        (None, None) => Some((Side::Second, offered(&draw()))),
    }
}
