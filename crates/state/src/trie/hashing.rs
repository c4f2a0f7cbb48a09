//! Hashes and proofs: what Ethereum's trie has where a [`Node`] is.
//!
//! Work goes a level at a time, so that each level's messages fill the vector lanes together.

use alloy_primitives::{B256, Bytes};

use super::Kind;
use super::leaves::{KEY_NIBBLES, Leaves, under};
use super::node::{Hashes, Node};
use crate::encoding::{Path, Reference, encode_branch, encode_hashes, nibble, shared_nibbles};

/// Subtrees that are hashed together. Their messages must stay in the core's cache.
const AT_ONCE: usize = 64;

/// What lies under one slot.
#[derive(Clone, Copy)]
pub(crate) enum Subtree<'a> {
    Leaves(&'a [u8]),
    Node(&'a Node),
}

/// A subtree, and the nibble at which it starts.
pub(crate) type Placed<'a> = (Subtree<'a>, usize);

impl<'a> Subtree<'a> {
    /// The hashes that it keeps of its children, or else its leaves.
    #[inline]
    fn hashes(self) -> Result<(&'a Node, &'a Hashes), &'a [u8]> {
        match self {
            Self::Leaves(leaves) => Err(leaves),
            Self::Node(node @ Node::Fork(fork)) => Ok((node, &fork.hashes)),
            Self::Node(node @ Node::Page(page)) => {
                page.hashes.as_deref().map(|hashes| (node, hashes)).ok_or(page.leaves())
            }
            Self::Node(Node::Stub) => unreachable!("a stub's parent has its hash"),
        }
    }

    /// `None` if it is empty.
    #[inline]
    fn child_of(node: &'a Node, slot: usize) -> Option<Self> {
        match node {
            Node::Page(page) => Some(page.cell(slot)).filter(|it| !it.is_empty()).map(Self::Leaves),
            Node::Fork(fork) => match &fork.children[slot] {
                Node::Page(page) if page.leaves().is_empty() => None,
                child => Some(Self::Node(child)),
            },
            Node::Stub => unreachable!("a stub's parent has its hash"),
        }
    }
}

/// The reference to each subtree, which is blank if that is empty. The nodes keep the hashes that they lacked.
pub(crate) fn references(kind: Kind, level: &[Placed]) -> Vec<Reference> {
    if level.len() > AT_ONCE || level.is_empty() {
        return level.chunks(AT_ONCE).flat_map(|some| references(kind, some)).collect();
    }
    let mut found = vec![Reference::BLANK; level.len()];
    let (mut loose, mut branches, mut below, mut slots) =
        <(Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default();
    for (index, &(tree, depth)) in level.iter().enumerate() {
        match tree.hashes() {
            Err([]) => {}
            Err(leaves) => loose.push((index, leaves, depth)),
            Ok((node, hashes)) => {
                let (first, mut count) = (below.len(), 0);
                for slot in 0..16 {
                    if hashes.has(slot) {
                        count += 1;
                    } else if let Some(child) = Subtree::child_of(node, slot) {
                        below.push((child, depth + 1));
                        slots.push(slot);
                        count += 1;
                    }
                }
                if count >= 2 {
                    branches.push((index, hashes, first..below.len()));
                } else {
                    below.truncate(first);
                    slots.truncate(first);
                    found[index] = Opened::new(kind, (tree, depth)).reference();
                }
            }
        }
    }
    let of_leaves = of_leaves(kind, &loose);
    loose.iter().zip(of_leaves).for_each(|((index, ..), reference)| found[*index] = reference);
    let made = references(kind, &below);
    let own = Reference::to_each(&branches, |(_, hashes, new), out| {
        encode_kept(hashes, slots[new.clone()].iter().copied().zip(&made[new.clone()]), out);
    });
    branches.iter().zip(own).for_each(|((index, ..), reference)| found[*index] = reference);
    found
}

/// Writes a branch from the hashes that it keeps and the `new` references, which it keeps from now on.
#[inline]
fn encode_kept<'a>(
    hashes: &Hashes,
    new: impl Iterator<Item = (usize, &'a Reference)> + Clone,
    out: &mut Vec<u8>,
) {
    let mut are_kept = true;
    for (slot, reference) in new.clone() {
        reference.hash().iter().for_each(|hash| hashes.set(slot, hash));
        are_kept &= hashes.has(slot);
    }
    if are_kept {
        let count = (0..16).filter(|slot| hashes.has(*slot)).count();
        return encode_hashes(
            count,
            (0..16).filter_map(|slot| Some((slot, hashes.get(slot)?))),
            out,
        );
    }
    let mut all = std::array::from_fn(|slot| hashes.get(slot).map_or(Reference::BLANK, Into::into));
    new.for_each(|(slot, reference)| all[slot] = *reference);
    encode_slots(&all, out);
}

/// Writes a branch whose empty slots are blank.
pub(crate) fn encode_slots(all: &[Reference; 16], out: &mut Vec<u8>) {
    encode_branch(all.iter().enumerate().filter(|(_, it)| !it.is_blank()), &[], out);
}

/// A leaf, or the branch over several.
#[derive(Clone, Copy)]
struct Part<'a> {
    key: &'a B256,
    /// The index of its reference.
    made: u32,
    /// Where its run of leaves starts.
    start: u8,
    /// The nibble just below the branch at which it forks from the next part, or 0 if it is the last.
    joins_at: u8,
}

impl Part<'_> {
    /// Where it starts, if the part before it joins at `before`.
    #[inline]
    fn place(&self, before: u8) -> usize {
        before.max(self.joins_at).max(self.start).into()
    }
}

/// The reference to each run of leaves, from the nibble at which it starts.
fn of_leaves(kind: Kind, runs: &[(usize, &[u8], usize)]) -> Vec<Reference> {
    let mut parts = Vec::<Part>::with_capacity(runs.iter().map(|it| it.1.len() / 34).sum());
    let mut values = Vec::with_capacity(parts.capacity());
    for &(_, leaves, start) in runs {
        let mut rest = Leaves(leaves);
        while let Some(leaf) = rest.next() {
            let next = rest.0.first_chunk::<32>();
            let joins_at = next.map_or(0, |next| 1 + shared_nibbles(&leaf.key.0, next) as u8);
            parts.push(Part {
                key: leaf.key,
                made: parts.len() as u32,
                start: start as u8,
                joins_at,
            });
            values.push(leaf.value);
        }
    }
    let mut before = 0;
    let mut made = Reference::to_each(parts.iter().zip(values), |(part, value), out| {
        kind.encode_leaf(part.key, part.place(before), value, out);
        before = part.joins_at;
    });
    while parts.len() > runs.len() {
        join_deepest(&mut parts, &mut made);
    }
    parts.iter().map(|part| made[part.made as usize]).collect()
}

/// Replaces with one part each run that makes a branch with no unmade branch below it.
fn join_deepest(parts: &mut Vec<Part>, made: &mut Vec<Reference>) {
    let (mut branches, mut joined) =
        (Vec::with_capacity(parts.len() / 2), Vec::with_capacity(parts.len()));
    let (mut rest, mut before) = (&parts[..], 0);
    while let Some(&Part { joins_at, .. }) = rest.first() {
        let last = rest.iter().take_while(|it| it.joins_at == joins_at && joins_at > 0).count();
        if joins_at > before && rest[last].joins_at < joins_at {
            let (run, part) = (&rest[..=last], rest[last]);
            joined.push(Part { made: (made.len() + branches.len()) as u32, ..part });
            branches.push((run, part.place(before)..usize::from(joins_at) - 1));
            (rest, before) = (&rest[last + 1..], part.joins_at);
        } else {
            joined.push(rest[0]);
            (rest, before) = (&rest[1..], joins_at);
        }
    }
    let own = Reference::to_each(&branches, |(run, nibbles), out| {
        let children =
            run.iter().map(|it| (nibble(&it.key.0, nibbles.end), &made[it.made as usize]));
        match children.clone().all(|(_, it)| it.hash().is_some()) {
            true => encode_hashes(
                run.len(),
                children.filter_map(|(slot, it)| Some((slot, *it.hash()?))),
                out,
            ),
            false => encode_branch(children, &[], out),
        }
    });
    let placed = own.into_iter().zip(branches);
    made.extend(
        placed.map(|(own, (run, nibbles))| own.behind(&Path { key: &run[0].key.0, nibbles })),
    );
    *parts = joined;
}

/// The top of a subtree as Ethereum has it, made one node at a time. That serves proofs, and a node with
/// a single child, which only chosen keys give.
struct Opened<'a> {
    /// The extension's nibbles are these of `key`. A leaf has none.
    key: B256,
    nibbles: std::ops::Range<usize>,
    /// The RLP of the leaf or the branch.
    rlp: Vec<u8>,
    children: [Option<Subtree<'a>>; 16],
}

impl<'a> Opened<'a> {
    /// The subtree must not be empty.
    fn new(kind: Kind, (mut tree, start): Placed<'a>) -> Self {
        let (mut key, mut rlp) = (B256::ZERO, Vec::new());
        for depth in start..=KEY_NIBBLES {
            let (children, hashes) = match tree.hashes() {
                Ok((node, hashes)) => {
                    (std::array::from_fn(|slot| Subtree::child_of(node, slot)), Some(hashes))
                }
                Err(leaves) => {
                    if let [Some(only), None] = [0, 1].map(|index| Leaves(leaves).nth(index)) {
                        kind.encode_leaf(only.key, start, only.value, &mut rlp);
                        return Self { key, nibbles: 0..0, rlp, children: [None; 16] };
                    }
                    let cells = Leaves(leaves).by_slot(depth);
                    (cells.map(|it| (!it.is_empty()).then_some(Subtree::Leaves(it))), None)
                }
            };
            let used = Vec::from_iter((0..16).filter_map(|slot| Some((slot, children[slot]?))));
            if let [(slot, only)] = used[..] {
                (key, tree) = (under(key, depth, slot, 0), only);
                continue;
            }
            let hashes = hashes.cloned().unwrap_or_default();
            let lacking = used.iter().filter(|(slot, _)| !hashes.has(*slot));
            let (slots, below): (Vec<_>, Vec<_>) =
                lacking.map(|&(slot, child)| (slot, (child, depth + 1))).unzip();
            encode_kept(&hashes, slots.into_iter().zip(&references(kind, &below)), &mut rlp);
            return Self { key, nibbles: start..depth, rlp, children };
        }
        unreachable!("keys differ")
    }

    fn path(&self) -> Path<'_> {
        Path { key: &self.key.0, nibbles: self.nibbles.clone() }
    }

    fn own(&self) -> Reference {
        Reference::to(|out| out.extend_from_slice(&self.rlp))
    }

    fn reference(&self) -> Reference {
        self.own().behind(&self.path())
    }
}

/// The nodes from `top`, which is not empty, toward `key`, as `eth_getProof` lists them.
pub(crate) fn proof(kind: Kind, top: &Node, key: &B256) -> Vec<Bytes> {
    let (mut proof, mut next) = (Vec::<Bytes>::new(), Some((Subtree::Node(top), 0)));
    while let Some(placed) = next {
        let opened = Opened::new(kind, placed);
        if !opened.nibbles.is_empty() {
            let mut rlp = Vec::new();
            opened.path().encode_extension(&opened.own(), &mut rlp);
            proof.push(rlp.into());
            if opened.nibbles.clone().any(|at| nibble(&key.0, at) != nibble(&opened.key.0, at)) {
                break;
            }
        }
        let depth = opened.nibbles.end;
        next = opened.children[nibble(&key.0, depth)].map(|child| (child, depth + 1));
        proof.push(opened.rlp.into());
    }
    // A node shorter than a hash is written out inside its parent.
    let hashed = proof.iter().skip(1).take_while(|rlp| rlp.len() >= 32).count();
    proof.truncate(1 + hashed);
    proof
}

impl Kind {
    /// Writes the leaf that starts at nibble `start` of its key.
    #[inline]
    fn encode_leaf(self, key: &B256, start: usize, packed: &[u8], out: &mut Vec<u8>) {
        let path = Path { key: &key.0, nibbles: start..KEY_NIBBLES };
        match self {
            Self::Plain => path.encode_leaf(packed, out),
            Self::Accounts => crate::account::encode_leaf(&path, packed, out),
        }
    }
}
