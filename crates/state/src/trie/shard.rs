//! One copy of a subtree, and its versions.
//!
//! The copy is the newest version. An older one is the copy under the [`Undo`] lists of every update
//! since, of which the earliest that has a key counts. Updating an older version is one more step that
//! also takes back those updates, so every version stays readable and a rewind needs no other code.
//!
//! # Locks
//!
//! Whoever reads or stores hashes holds the upgradable lock, which lets readers of leaves in. Leaves
//! and undo lists change under the write lock. A writer takes several shards in the order of their
//! keys, a reader takes several only if it need not wait, and nobody calls rayon or drops a version
//! while it holds one.

use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_crypto::prefetch;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::Kind;
use super::hashing::{Subtree, references};
use super::leaves::{Keys, Leaf, Leaves, first_of_each, order};
use super::node::{Cursor, Edit, Node};
use super::undo::Undo;
use crate::encoding::Reference;

/// Once this many lists in a row lead to no version that anybody holds, they are merged. So a version
/// that is held for long pins at most a few copies of the shard, and reads few lists.
const MOST_IDLE_LISTS: usize = 8;
/// More than the blocks that are usually in flight.
const PREFETCHED_LISTS: usize = 12;
/// Searches whose cache misses overlap.
pub(crate) const READS_AT_ONCE: usize = 64;

struct Shard {
    /// The nibbles that all its keys share.
    depth: usize,
    /// Only its owner writes it in place. One that a draft has made has none.
    owner: Option<u64>,
    contents: RwLock<Contents>,
}

struct Contents {
    top: Node,
    bytes: usize,
    /// The number of the version that `top` is.
    newest: u64,
    is_newest_held: bool,
    /// Oldest first. The first is held.
    past: Vec<Past>,
}

/// An older version, as what turns the next into it.
struct Past {
    number: u64,
    is_held: bool,
    undo: Undo,
}

/// The shard at one moment.
pub(crate) struct Version {
    shard: Arc<Shard>,
    number: u64,
    draft: Option<Box<Draft>>,
}

/// A version that is not in the shard. It is these leaves over the version with its number.
struct Draft {
    leaves: Undo,
    base: Arc<Version>,
    /// A sparse copy with every hash, and only the pages of those leaves. The next draft takes it.
    hashed: Mutex<Option<Node>>,
}

impl Contents {
    fn since(&self, number: u64) -> &[Past] {
        // Unless lists were merged, each has the next number.
        let first = self.past.len().saturating_sub((self.newest - number) as usize);
        &self.past[first + self.past[first..].iter().take_while(|it| it.number < number).count()..]
    }
}

/// A version, with its shard locked for reading.
pub(crate) struct Reader<'a>(&'a Version, RwLockReadGuard<'a, Contents>);

impl Reader<'_> {
    #[inline]
    pub fn cursor<'a>(&'a self, key: &'a B256) -> Cursor<'a> {
        Cursor { node: &self.1.top, depth: self.0.shard.depth, key }
    }

    fn is_newest(&self) -> bool {
        self.0.number == self.1.newest && self.0.draft.is_none()
    }

    /// The first of two steps that fetch what an older version's read needs of the undo lists.
    #[inline]
    pub fn prefetch_lists(&self) {
        if !self.is_newest() {
            prefetch(&self.1.past[self.1.past.len().saturating_sub(PREFETCHED_LISTS)..]);
        }
    }

    #[inline]
    pub fn prefetch_tags(&self, key: &B256) {
        if !self.is_newest() {
            let lists = self.0.lists(&self.1).take(PREFETCHED_LISTS);
            lists.for_each(|it| it.prefetch(self.0.shard.depth, key));
        }
    }

    /// The value of the cursor's key.
    #[inline]
    pub fn value<'a>(&'a self, cursor: &Cursor<'a>) -> &'a [u8] {
        let Self(version, contents) = self;
        if self.is_newest() {
            return cursor.value();
        }
        let replaced =
            version.lists(contents).find_map(|it| it.get(version.shard.depth, cursor.key));
        replaced.unwrap_or_else(|| cursor.value())
    }
}

impl Version {
    /// A new shard with these leaves, which share `depth` nibbles.
    pub fn new(
        kind: Kind,
        owner: Option<u64>,
        depth: usize,
        leaves: &[u8],
    ) -> (Arc<Self>, Reference) {
        let top = Node::new(depth, leaves, None);
        let reference = references(kind, &[(Subtree::Node(&top), depth)])[0];
        let (bytes, past) = (leaves.len(), Vec::new());
        let contents = Contents { top, bytes, newest: 0, is_newest_held: true, past }.into();
        let shard = Arc::new(Shard { depth, owner, contents });
        (Arc::new(Self { shard, number: 0, draft: None }), reference)
    }

    pub fn owner(&self) -> Option<u64> {
        self.shard.owner
    }

    /// Those of the newest version.
    pub fn bytes(&self) -> usize {
        self.shard.contents.read().bytes
    }

    #[inline]
    pub fn prefetch_shard(&self) {
        prefetch(&*self.shard);
    }

    #[inline]
    pub fn read(&self) -> Reader<'_> {
        Reader(self, self.shard.contents.read())
    }

    #[inline]
    pub fn try_read(&self) -> Option<Reader<'_>> {
        Some(Reader(self, self.shard.contents.try_read()?))
    }

    /// What lies between this version and the copy. The first list that has a key counts.
    fn lists<'a>(&'a self, contents: &'a Contents) -> impl Iterator<Item = &'a Undo> {
        let draft = self.draft.iter().map(|it| &it.leaves);
        draft.chain(contents.since(self.number).iter().map(|it| &it.undo))
    }

    /// Makes each version's writes in its shard. The shards must be in the order of their keys.
    pub fn update_all(kind: Kind, all: &[(&Self, &[Leaf])]) -> Vec<(Arc<Self>, Reference)> {
        let mut locks = Vec::from_iter(all.iter().map(|it| it.0.shard.contents.upgradable_read()));
        let cursors = all.iter().zip(&locks).flat_map(|((version, writes), contents)| {
            let (node, depth) = (&contents.top, version.shard.depth);
            writes.iter().map(move |write| Cursor { node, depth, key: write.key })
        });
        Cursor::prefetch_all(&mut Vec::from_iter(cursors), true);

        let mut edit = Edit::default();
        for (&(version, writes), contents) in all.iter().zip(&mut locks) {
            let (depth, lists) =
                (version.shard.depth, Vec::from_iter(version.lists(contents).cloned()));
            let rewound = (!lists.is_empty()).then(|| {
                first_of_each(writes.iter().copied().chain(lists.iter().flat_map(Undo::leaves)))
            });
            contents.with_upgraded(|contents| {
                contents.top.edit(depth, rewound.as_deref().unwrap_or(writes), &mut edit);
                contents.bytes =
                    contents.bytes.strict_add_signed(std::mem::take(&mut edit.added_bytes));
                let (number, undo) = (contents.newest, Undo::new(depth, &edit.replaced));
                let is_held = std::mem::replace(&mut contents.is_newest_held, true);
                contents.past.push(Past { number, is_held, undo });
                contents.newest += 1;
            });
            edit.replaced.clear();
        }
        let each = || all.iter().map(|it| &it.0.shard).zip(&locks);
        let tops = Vec::from_iter(each().map(|(shard, it)| (Subtree::Node(&it.top), shard.depth)));
        let made =
            each().map(|(shard, it)| Self { shard: shard.clone(), number: it.newest, draft: None });
        let references = references(kind, &tops);
        made.map(Arc::new).zip(references).collect()
    }

    /// The version after `writes`, made without changing the shard.
    pub fn draft(self: &Arc<Self>, writes: &[Leaf]) -> Arc<Self> {
        let (depth, earlier) = (self.shard.depth, self.draft.as_ref());
        let leaves =
            writes.iter().copied().chain(earlier.into_iter().flat_map(|it| it.leaves.leaves()));
        let base = earlier.map_or(self, |it| &it.base).clone();
        let leaves = Undo::of(depth, &first_of_each(leaves));
        let draft = Some(Box::new(Draft { leaves, base, hashed: None.into() }));
        Arc::new(Self { shard: self.shard.clone(), number: self.number, draft })
    }

    /// The same with its reference, for at least one write. The first of a line of drafts hashes all that
    /// the shard has changed since this version. Each later one hashes only the pages that it writes.
    pub fn hashed_draft(self: &Arc<Self>, kind: Kind, writes: &[Leaf]) -> (Arc<Self>, Reference) {
        let (depth, keys) = (self.shard.depth, Vec::from_iter(writes.iter().map(|it| *it.key)));
        let earlier = self.draft.as_ref().and_then(|it| it.hashed.lock().take());
        let mut copy = earlier.unwrap_or(Node::Stub);
        let whole = (depth, Keys::around(depth, &keys[0]));
        copy.fill_in(whole, &keys, &|part, keys| self.sparse_of(Some(part), keys));
        copy.edit(depth, writes, &mut Edit::default());
        let reference = references(kind, &[(Subtree::Node(&copy), depth)])[0];
        let next = self.draft(writes);
        if let Some(draft) = &next.draft {
            let written = Vec::from_iter(draft.leaves.leaves().map(|it| *it.key));
            *draft.hashed.lock() = Some(copy.sparse(depth, &written));
        }
        (next, reference)
    }

    /// A copy of this version, in which any of the sorted `keys` can be proved.
    pub fn sparse(&self, keys: &[B256]) -> Node {
        self.sparse_of(None, keys)
    }

    /// The same for all of it, or for the subtree with this depth and these keys.
    fn sparse_of(&self, part: Option<(usize, Keys)>, keys: &[B256]) -> Node {
        let (depth, contents) = (self.shard.depth, self.shard.contents.upgradable_read());
        let lists = Vec::from_iter(self.lists(&contents).cloned());
        let older = first_of_each(
            lists.iter().flat_map(|it| part.map_or(it.leaves(), |part| it.among(depth, part.1))),
        );
        let part = part.unwrap_or((depth, Keys::ALL));
        #[cfg(test)]
        super::tests::COPIED_BACK.with(|count| count.update(|it| it + older.len()));
        let mut keys = Vec::from_iter(older.iter().map(|it| *it.key).chain(keys.iter().copied()));
        keys.sort_by_key(order);
        let mut copy = contents.top.sparse_below(depth, part, &keys);
        drop(contents);
        copy.edit(part.0, &older, &mut Edit::default());
        copy
    }

    /// Those that have these keys, both ends of which must lie in the shard.
    pub fn leaves(&self, keys: Keys) -> Vec<u8> {
        let (depth, contents, mut newest) =
            (self.shard.depth, self.shard.contents.read(), Vec::new());
        let lists = Vec::from_iter(self.lists(&contents).cloned());
        contents.top.each_page(depth, keys, &mut |_, page| newest.extend_from_slice(page.leaves()));
        drop(contents);
        let older = first_of_each(lists.iter().flat_map(|it| it.among(depth, keys)));
        let (newest, mut own) = (keys.of(Leaves(&newest)), Vec::with_capacity(newest.len()));
        Leaves(newest).merge(&older, &mut own, |_, _| {});
        own
    }

    /// Cuts its keys, which are `keys`, into short ranges. It gives each one's first key, and at least as
    /// many bytes as the leaves take from there on, give or take a page.
    pub fn sizes(&self, keys: Keys) -> Vec<(B256, usize)> {
        let (depth, contents, mut sizes) =
            (self.shard.depth, self.shard.contents.read(), Vec::new());
        let lists = Vec::from_iter(self.lists(&contents).cloned());
        contents
            .top
            .each_page(depth, keys, &mut |key, page| sizes.push((*key, page.leaves().len())));
        drop(contents);
        let older = first_of_each(lists.iter().flat_map(Undo::leaves));
        sizes.extend(older.iter().map(|leaf| (*leaf.key, leaf.bytes())));
        sizes.sort_by_key(|(key, _)| order(key));
        sizes
    }

    /// For two versions of one shard, the leaves of each that may differ. Both lists have the same keys.
    pub fn differences(&self, other: &Self) -> Option<[Vec<u8>; 2]> {
        if !Arc::ptr_eq(&self.shard, &other.shard) || self.draft.is_some() || other.draft.is_some()
        {
            return None;
        } else if self.number > other.number {
            return other.differences(self).map(|[theirs, own]| [own, theirs]);
        }
        let contents = self.shard.contents.read();
        let between = contents.since(self.number).iter().take_while(|it| it.number < other.number);
        let lists = Vec::from_iter(between.map(|it| it.undo.clone()));
        drop(contents);
        let (mut own, mut theirs) = (Vec::new(), Vec::new());
        for leaves in first_of_each(lists.iter().flat_map(Undo::leaves)).chunks(READS_AT_ONCE) {
            let reader = other.read();
            let mut cursors = Vec::from_iter(leaves.iter().map(|leaf| reader.cursor(leaf.key)));
            Cursor::prefetch_all(&mut cursors, false);
            for (leaf, cursor) in leaves.iter().zip(&cursors) {
                leaf.push(&mut own);
                Leaf { key: leaf.key, value: reader.value(cursor) }.push(&mut theirs);
            }
        }
        Some([own, theirs])
    }

    /// How many undo lists its shard keeps, and their bytes.
    #[cfg(test)]
    pub fn pinned(&self) -> (usize, usize) {
        let past = &self.shard.contents.read().past;
        (past.len(), past.iter().map(|it| it.undo.bytes()).sum())
    }
}

/// Lets go of the undo lists that only this version needed.
impl Drop for Version {
    fn drop(&mut self) {
        if self.draft.is_some() || Arc::strong_count(&self.shard) == 1 {
            return;
        }
        let mut contents = self.shard.contents.upgradable_read();
        let own = contents.past.len() - contents.since(self.number).len();
        let idle = |it: &&Past| !it.is_held;
        let Some(later) = contents.past.get(own + 1..) else {
            return contents.with_upgraded(|it| it.is_newest_held = false);
        };
        let end = own + 1 + later.iter().take_while(idle).count();
        if own == 0 {
            let _garbage = contents.with_upgraded(|it| match end == it.past.len() {
                // Most contracts are seldom written, and should keep no room for lists.
                true => std::mem::take(&mut it.past),
                false => Vec::from_iter(it.past.drain(..end)),
            });
            return drop(contents);
        }
        let held = own - 1 - contents.past[..own].iter().rev().take_while(idle).count();
        let merged = (end - held > MOST_IDLE_LISTS)
            .then(|| merge(self.shard.depth, &contents.past[held..end]));
        contents.with_upgraded(|it| {
            it.past[own].is_held = false;
            if let Some((first, undo)) = merged {
                it.past[held + first].undo = undo;
                it.past.drain(held + first + 1..end);
            }
        });
    }
}

/// Merges the last two or more lists, and says where those start. It takes in an earlier one only if that
/// is not much longer than they are, so a leaf is merged a logarithmic number of times.
fn merge(depth: usize, lists: &[Past]) -> (usize, Undo) {
    let (mut first, bytes) = (lists.len() - 2, |it: &Past| it.undo.bytes());
    while first > 0
        && bytes(&lists[first - 1]) <= 2 * lists[first..].iter().map(bytes).sum::<usize>()
    {
        first -= 1;
    }
    (first, Undo::of(depth, &first_of_each(lists[first..].iter().flat_map(|it| it.undo.leaves()))))
}
