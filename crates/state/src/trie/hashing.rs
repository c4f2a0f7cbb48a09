//! Hashes and proofs: what Ethereum's trie has where a [`Node`] is.

use alloy_primitives::{B256, Bytes};

use super::Kind;
use super::batch::{Batch, Made};
use super::leaves::{KEY_NIBBLES, Leaves, under};
use super::node::{Hashes, Node};
use crate::encoding::{Path, Reference, encode_branch, nibble, shared_nibbles};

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
pub(crate) fn references(kind: Kind, trees: &[Placed]) -> Vec<Reference> {
    let (parts, children, learnt) = Default::default();
    let mut walk = Walk { kind, batch: Batch::take(), parts, children, learnt };
    let made = Vec::from_iter(trees.iter().map(|placed| walk.subtree(*placed)));
    let Walk { mut batch, learnt, .. } = walk;
    batch.hash_all();
    for (hashes, slot, made) in learnt {
        batch.reference(made).hash().iter().for_each(|hash| hashes.set(slot.into(), hash));
    }
    let reference = |made: Option<Made>| made.map_or(Reference::BLANK, |it| batch.reference(it));
    let references = made.into_iter().map(reference).collect();
    batch.give_back();
    references
}

/// Adds to a batch every node whose hash is not kept, each after its children.
struct Walk<'a> {
    kind: Kind,
    batch: Batch,
    /// The children of the branches that are open within one cell.
    parts: Vec<Part<'a>>,
    /// The new children of the nodes that are open, with their slots.
    children: Vec<(u8, Made)>,
    /// The hashes that nodes are to keep.
    learnt: Vec<(&'a Hashes, u8, Made)>,
}

/// A leaf, or the branch over several.
#[derive(Clone, Copy)]
struct Part<'a> {
    key: &'a B256,
    made: Made,
    /// The nibble just below the branch at which it forks from the part before it.
    joins_at: usize,
}

impl<'a> Walk<'a> {
    /// `None` if it is empty.
    #[inline]
    fn subtree(&mut self, (tree, depth): Placed<'a>) -> Option<Made> {
        match tree.hashes() {
            Err(leaves) => self.leaves(Leaves(leaves), depth),
            Ok((node, hashes)) => Some(self.node(node, hashes, depth)),
        }
    }

    fn node(&mut self, node: &'a Node, hashes: &'a Hashes, depth: usize) -> Made {
        let kept = hashes.mask();
        let mut lacking = node.occupied(!kept);
        if (kept | lacking).count_ones() < 2 {
            return self
                .batch
                .known(&Opened::new(self.kind, (Subtree::Node(node), depth)).reference());
        }
        let first = self.children.len();
        while lacking != 0 {
            let slot = lacking.trailing_zeros() as u8;
            lacking &= lacking - 1;
            let child = Subtree::child_of(node, slot.into());
            let made = child.and_then(|it| self.subtree((it, depth + 1))).expect("it is occupied");
            self.children.push((slot, made));
            self.learnt.push((hashes, slot, made));
        }
        let made = if self.children[first..].iter().all(|(_, it)| it.is_hashed()) {
            self.batch.kept_branch((hashes, kept), &self.children[first..])
        } else {
            for slot in (0..16).filter(|slot| kept >> slot & 1 == 1) {
                let hash = B256::from(hashes.bytes(slot.into()));
                self.children.push((slot, self.batch.known(&hash.into())));
            }
            self.children[first..].sort_by_key(|(slot, _)| *slot);
            self.batch.branch(self.children[first..].iter().map(|&(slot, it)| (slot.into(), it)))
        };
        self.children.truncate(first);
        made
    }

    /// A leaf starts below the deeper of the branches at which it forks from its two neighbours. A branch
    /// is complete once a leaf forks from the next above it.
    fn leaves(&mut self, mut rest: Leaves<'a>, start: usize) -> Option<Made> {
        let mut joins_at = start;
        loop {
            let (leaf, next) = (rest.next()?, rest.0.first_chunk::<32>());
            let next_at = next.map_or(start, |next| 1 + shared_nibbles(&leaf.key.0, next));
            let (key, made) = (leaf.key, self.batch.leaf(self.kind, leaf, joins_at.max(next_at)));
            let mut part = Part { key, made, joins_at };
            while part.joins_at > next_at {
                part = self.join(part, next_at);
            }
            if next.is_none() {
                return Some(part.made);
            }
            self.parts.push(part);
            joins_at = next_at;
        }
    }

    /// The branch whose `last` child this is, and which forks from the next leaf at `next_at`.
    #[inline(always)]
    fn join(&mut self, last: Part<'a>, next_at: usize) -> Part<'a> {
        let first = self.parts.iter().rposition(|part| part.joins_at < last.joins_at);
        let (first, depth) = (first.expect("a branch has two children"), last.joins_at - 1);
        self.parts.push(last);
        let children = self.parts[first..].iter().map(|it| (nibble(&it.key.0, depth), it.made));
        let (branch, joins_at) = (self.batch.branch(children), self.parts[first].joins_at);
        self.parts.truncate(first);
        let made = self.batch.behind(branch, last.key, joins_at.max(next_at)..depth);
        Part { key: last.key, made, joins_at }
    }
}

/// Writes a branch whose empty slots are blank.
pub(crate) fn encode_slots(all: &[Reference; 16], out: &mut Vec<u8>) {
    encode_branch(all.iter().enumerate().filter(|(_, it)| !it.is_blank()), &[], out);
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
            let kept = |slot| hashes.and_then(|it| it.get(slot)).map(Reference::from);
            let mut all = std::array::from_fn(|slot| kept(slot).unwrap_or(Reference::BLANK));
            let lacking = used.iter().filter(|(slot, _)| all[*slot].is_blank());
            let (slots, below): (Vec<_>, Vec<_>) =
                lacking.map(|&(slot, child)| (slot, (child, depth + 1))).unzip();
            slots.into_iter().zip(references(kind, &below)).for_each(|(slot, it)| all[slot] = it);
            encode_slots(&all, &mut rlp);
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
    pub(super) fn encode_leaf(self, key: &B256, start: usize, packed: &[u8], out: &mut Vec<u8>) {
        let path = Path { key: &key.0, nibbles: start..KEY_NIBBLES };
        match self {
            Self::Plain => path.encode_leaf(packed, out),
            Self::Accounts => crate::account::encode_leaf(&path, packed, out),
        }
    }
}
