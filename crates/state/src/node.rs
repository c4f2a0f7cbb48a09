//! Trie nodes, laid out for short reads and cheap copies.
//!
//! There are no extension nodes. A branch records the depth at which it forks, a lookup skips to
//! that nibble, and the leaf's whole key settles the matter. The extension that Ethereum would
//! have there exists only in the branch's hash and in proofs.

use alloy_primitives::{B256, Bytes};
use triomphe::{Arc, ThinArc};

use crate::encoding::{Path, Reference, encode_branch, nibble};

/// Nibbles in a key.
pub(crate) const KEY_NIBBLES: usize = 64;

/// What a trie stores.
pub(crate) trait Value: Clone + Send + Sync {
    /// Lends the bytes that the leaf commits to.
    fn with_bytes(&self, use_bytes: impl FnOnce(&[u8]));
}

pub(crate) struct Leaf<V> {
    reference: Reference,
    pub key: B256,
    pub value: V,
}

/// A pointer to a node, 16 bytes. A branch's shape lies here, in the parent, so a lookup knows
/// which slot it wants before the branch's memory arrives.
///
/// `start` is the first nibble below the parent. A node's reference holds for that place alone.
#[derive(Clone)]
pub(crate) enum Node<V> {
    Leaf { start: u8, leaf: Arc<Leaf<V>> },
    Branch { start: u8, depth: u8, mask: u16, branch: ThinArc<Reference, Node<V>> },
}

const _: () = assert!(size_of::<Option<Node<B256>>>() <= 16);

/// A branch's children, by nibble.
pub(crate) type Slots<'a, V> = [Option<&'a Node<V>>; 16];

/// A node whose children are made, and which lacks only its own hash.
#[expect(clippy::large_enum_variant, reason = "a box would cost an allocation for each branch")]
pub(crate) enum Unhashed<V> {
    Leaf {
        start: usize,
        key: B256,
        value: V,
    },
    /// At least two children, which differ at nibble `depth`.
    Branch {
        start: usize,
        depth: usize,
        children: [Option<Node<V>>; 16],
    },
    /// Nothing, or a node that needs no hashing.
    Made(Option<Node<V>>),
}

impl<V: Value> Unhashed<V> {
    /// The node at `start` that holds `children`, which differ at nibble `depth`.
    pub fn join(start: usize, depth: usize, children: [Option<Node<V>>; 16]) -> Self {
        let mut present = children.iter().flatten();
        match (present.next(), present.next()) {
            (only, None) => Self::Made(only.map(|only| only.placed_at(start))),
            _ => Self::Branch { start, depth, children },
        }
    }

    pub fn hash_all(nodes: Vec<Self>) -> Vec<Option<Node<V>>> {
        let references = Reference::to_each(&nodes, Self::encode);
        nodes.into_iter().zip(references).map(|(node, reference)| node.make(reference)).collect()
    }

    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Leaf { start, key, value } => encode_leaf(*start, key, value, out),
            Self::Branch { children, .. } => {
                encode_slots(&children.each_ref().map(Option::as_ref), out);
            }
            Self::Made(_) => {}
        }
    }

    fn make(self, mut reference: Reference) -> Option<Node<V>> {
        match self {
            Self::Leaf { start, key, value } => {
                let leaf = Arc::new(Leaf { reference, key, value });
                Some(Node::Leaf { start: start as u8, leaf })
            }
            Self::Branch { start, depth, children } => {
                if start < depth {
                    let key = &children.iter().flatten().next()?.any_key().0;
                    reference = reference.behind(&Path { key, nibbles: start..depth });
                }
                let mask = (0..16).fold(0, |mask, i| mask | u16::from(children[i].is_some()) << i);
                let mut present = children.into_iter().flatten();
                let packed =
                    (0..mask.count_ones()).map(|_| present.next().expect("the mask counts them"));
                let branch = ThinArc::from_header_and_iter(reference, packed);
                Some(Node::Branch { start: start as u8, depth: depth as u8, mask, branch })
            }
            Self::Made(node) => node,
        }
    }
}

impl<V: Value> Node<V> {
    /// This node as the child of a branch that forks just above `start`.
    pub fn placed_at(&self, start: usize) -> Self {
        let moved = match self {
            _ if self.start() == start => return self.clone(),
            Self::Leaf { leaf, .. } => {
                Unhashed::Leaf { start, key: leaf.key, value: leaf.value.clone() }
            }
            Self::Branch { .. } => {
                let children = self.slots_at(self.depth()).map(Option::<&Self>::cloned);
                Unhashed::Branch { start, depth: self.depth(), children }
            }
        };
        let reference = Reference::to(|out| moved.encode(out));
        moved.make(reference).expect("a node stays one when it moves")
    }

    pub fn start(&self) -> usize {
        let (Self::Leaf { start, .. } | Self::Branch { start, .. }) = self;
        usize::from(*start)
    }

    /// How many nibbles every key below this node shares.
    pub fn depth(&self) -> usize {
        match self {
            Self::Leaf { .. } => KEY_NIBBLES,
            Self::Branch { depth, .. } => usize::from(*depth),
        }
    }

    pub fn reference(&self) -> &Reference {
        match self {
            Self::Leaf { leaf, .. } => &leaf.reference,
            Self::Branch { branch, .. } => &branch.header.header,
        }
    }

    pub fn as_leaf(&self) -> Option<&Leaf<V>> {
        match self {
            Self::Leaf { leaf, .. } => Some(leaf),
            Self::Branch { .. } => None,
        }
    }

    /// Whether both point at the same memory, which this does not touch.
    pub fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Leaf { leaf: a, .. }, Self::Leaf { leaf: b, .. }) => Arc::ptr_eq(a, b),
            (Self::Branch { branch: a, .. }, Self::Branch { branch: b, .. }) => a.ptr() == b.ptr(),
            _ => false,
        }
    }

    /// A key below this node, which therefore spells the path to it.
    pub fn any_key(&self) -> &B256 {
        match self {
            Self::Leaf { leaf, .. } => &leaf.key,
            Self::Branch { branch, .. } => branch.slice[0].any_key(),
        }
    }

    /// The child under which `key` would lie. The nibbles that a branch skips are not compared.
    pub fn child(&self, key: &B256) -> Option<&Self> {
        let Self::Branch { depth, mask, branch, .. } = self else { return None };
        let bit = 1 << nibble(&key.0, usize::from(*depth));
        (mask & bit != 0).then(|| &branch.slice[(mask & (bit - 1)).count_ones() as usize])
    }

    /// This node seen as a branch at `depth`: its children if it forks there, else itself alone.
    pub fn slots_at(&self, depth: usize) -> Slots<'_, V> {
        let mut slots = [None; 16];
        match self {
            Self::Branch { mask, branch, .. } if self.depth() == depth => {
                let present = (0..16).filter(|i| mask & (1 << i) != 0);
                present.zip(&branch.slice).for_each(|(i, child)| slots[i] = Some(child));
            }
            _ => slots[nibble(&self.any_key().0, depth)] = Some(self),
        }
        slots
    }

    /// The RLP of what Ethereum has here: the extension, if there is one, and the node itself.
    pub fn rlp(&self) -> (Option<Bytes>, Bytes) {
        let mut own = Vec::new();
        match self.as_leaf() {
            Some(leaf) => encode_leaf(self.start(), &leaf.key, &leaf.value, &mut own),
            None => encode_slots(&self.slots_at(self.depth()), &mut own),
        }
        let extension = (self.as_leaf().is_none() && self.start() < self.depth()).then(|| {
            let mut rlp = Vec::new();
            Path { key: &self.any_key().0, nibbles: self.start()..self.depth() }
                .encode_extension(&Reference::to(|out| out.extend_from_slice(&own)), &mut rlp);
            rlp.into()
        });
        (extension, own.into())
    }
}

fn encode_leaf(start: usize, key: &B256, value: &impl Value, out: &mut Vec<u8>) {
    let path = Path { key: &key.0, nibbles: start..KEY_NIBBLES };
    value.with_bytes(|bytes| path.encode_leaf(bytes, out));
}

fn encode_slots<V: Value>(slots: &Slots<'_, V>, out: &mut Vec<u8>) {
    encode_branch(&slots.map(|slot| slot.map(Node::reference)), &[], out);
}
