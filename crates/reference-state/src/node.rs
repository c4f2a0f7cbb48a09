//! Trie nodes, laid out for short reads and cheap copies.
//!
//! There are no extension nodes. A branch records the depth at which it forks, a lookup skips to
//! that nibble, and the leaf's whole key settles the matter. The extension that Ethereum would
//! have there exists only in the branch's hash and in proofs.
//!
//! Small values lie in [buckets](crate::bucket). Only a contract or its code has a leaf of its own.

use alloy_primitives::{B256, Bytes};
use kestrel_crypto::prefetch_line;
use triomphe::{Arc, ThinArc};

use crate::bucket::{self, Groups, Leaves};
use crate::encoding::{Path, Reference, encode_branch, nibble};

/// Nibbles in a key.
pub(crate) const KEY_NIBBLES: usize = 64;

/// The bytes before a branch's children or a bucket's leaves: its count of owners, its reference and its length. Only
/// prefetching relies on it.
const BRANCH_HEAD: usize = size_of::<(usize, Reference, usize)>();

const UNSHARED: &str = "a node is hashed before it is shared";

/// What a trie stores.
pub(crate) trait Value: Clone + Send + Sync {
    /// Lends the bytes that the leaf commits to.
    fn with_bytes<R>(&self, use_bytes: impl FnOnce(&[u8]) -> R) -> R;

    /// Lends its form in a bucket, which is under 256 bytes, if it has one.
    fn pack(&self, use_packed: impl FnOnce(&[u8])) -> Option<()>;

    fn unpack(packed: &[u8]) -> Self;

    /// [`Value::with_bytes`] for a packed value.
    fn with_packed_bytes(packed: &[u8], use_bytes: impl FnOnce(&[u8])) {
        Self::unpack(packed).with_bytes(use_bytes);
    }
}

/// The reference comes first, beside the count of owners: copying a parent needs those two alone.
#[repr(C)]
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
    Bucket { start: u8, depth: u8, bytes: u16, bucket: ThinArc<Reference, u8> },
    Branch { start: u8, depth: u8, mask: u16, branch: ThinArc<Reference, Node<V>> },
}

const _: () = assert!(size_of::<Option<Node<B256>>>() <= 16);

/// A set of a branch's slots, which yields them in order.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mask(pub u16);

impl Iterator for Mask {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let slot = (self.0 != 0).then(|| self.0.trailing_zeros() as usize);
        self.0 &= self.0.wrapping_sub(1);
        slot
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.0.count_ones() as usize, Some(self.0.count_ones() as usize))
    }
}

impl ExactSizeIterator for Mask {}

impl Mask {
    pub fn has(self, slot: usize) -> bool {
        self.0 & (1 << slot) != 0
    }
}

/// A branch's children.
pub(crate) struct Slots<'a, V> {
    pub mask: Mask,
    pub nodes: &'a [Node<V>],
}

impl<'a, V: Value> Slots<'a, V> {
    /// `node` seen as a branch at `depth`: its children if it forks there, else itself alone. A
    /// bucket must fork lower.
    pub fn of(node: Option<&'a Node<V>>, depth: usize) -> Self {
        let (mask, nodes) = match node {
            None => (0, &[][..]),
            Some(node @ Node::Branch { mask, branch, .. }) if node.depth() == depth => {
                (*mask, &branch.slice)
            }
            Some(node) => (1 << nibble(&node.any_key().0, depth), std::slice::from_ref(node)),
        };
        Self { mask: Mask(mask), nodes }
    }

    pub fn get(&self, slot: usize) -> Option<&'a Node<V>> {
        self.mask.has(slot).then(|| &self.nodes[Mask(self.mask.0 & ((1 << slot) - 1)).len()])
    }
}

/// Freeing a branch touches the count of each child, and this lets those cache misses overlap.
impl<V> Drop for Node<V> {
    fn drop(&mut self) {
        if let Self::Branch { branch, .. } = self
            && ThinArc::strong_count(branch) == 1
        {
            branch.slice.iter().for_each(|child| child.prefetch(1));
        }
    }
}

impl<V> Node<V> {
    /// Asks the processor for the node's first `bytes`, and does not wait for them.
    fn prefetch(&self, bytes: usize) {
        let address = match self {
            Self::Leaf { leaf, .. } => leaf.heap_ptr(),
            Self::Bucket { bucket, .. } => bucket.heap_ptr(),
            Self::Branch { branch, .. } => branch.heap_ptr(),
        };
        for offset in (0..bytes).step_by(64).chain([bytes - 1]) {
            prefetch_line(address.cast::<i8>().wrapping_add(offset));
        }
    }

    /// Fetches what is needed to give this node a new parent.
    pub fn prefetch_reference(&self) {
        self.prefetch(size_of::<usize>() + size_of::<Reference>());
    }

    pub fn prefetch_all(&self) {
        self.prefetch(match self {
            Self::Leaf { .. } => size_of::<(usize, Leaf<V>)>(),
            Self::Bucket { bytes, .. } => BRANCH_HEAD + usize::from(*bytes),
            Self::Branch { mask, .. } => BRANCH_HEAD + Mask(*mask).len() * size_of::<Self>(),
        });
    }
}

impl<V: Value> Node<V> {
    /// A leaf that is yet to go through [`Node::hash_new`].
    pub fn leaf(start: usize, key: B256, value: V) -> Self {
        let leaf = Arc::new(Leaf { reference: Reference::BLANK, key, value });
        Self::Leaf { start: start as u8, leaf }
    }

    /// The same for a bucket, whose leaves are the first `bytes` of `contents`.
    pub fn bucket(start: usize, depth: usize, bytes: usize, contents: &[u8]) -> Self {
        let bucket = ThinArc::from_header_and_slice(Reference::BLANK, contents);
        Self::Bucket { start: start as u8, depth: depth as u8, bytes: bytes as u16, bucket }
    }

    /// The node at `start` whose children, one for each slot of `mask`, differ at nibble `depth`.
    /// It is yet to go through [`Node::hash_new`].
    pub fn join(
        start: usize,
        depth: usize,
        mask: Mask,
        mut children: impl ExactSizeIterator<Item = Self>,
    ) -> Option<Self> {
        if children.len() < 2 {
            return children.next().map(|only| only.placed_at(start));
        }
        let branch = ThinArc::from_header_and_iter(Reference::BLANK, children);
        Some(Self::Branch { start: start as u8, depth: depth as u8, mask: mask.0, branch })
    }

    /// Hashes together those that were just made. Their children must have been hashed.
    pub fn hash_new(nodes: &mut [Option<Self>]) {
        let new = nodes.iter_mut().flatten().filter(|node| node.reference().is_blank());
        let (mut buckets, others): (Vec<_>, Vec<_>) = new.partition(|node| node.packed().is_some());
        let packed = buckets.iter().filter_map(|it| Some((it.start(), it.packed()?, it.groups())));
        let (references, groups) = bucket::references::<V>(&Vec::from_iter(packed));
        groups.into_iter().for_each(|(index, slot, it)| buckets[index].set_group(slot, it));
        buckets.into_iter().zip(references).for_each(|(node, it)| node.set_reference(it));
        let references = Reference::to_each(&others, |node, out| node.encode(out));
        for (node, own) in others.into_iter().zip(references) {
            node.set_reference(node.extension().map_or(own, |path| own.behind(&path)));
        }
    }

    fn set_group(&mut self, slot: usize, reference: Reference) {
        let Self::Bucket { bytes, bucket, .. } = self else { return };
        bucket.with_arc_mut(|bucket| {
            let contents = Arc::get_mut(bucket).expect(UNSHARED).slice_mut();
            Groups::set(&mut contents[usize::from(*bytes)..], slot, reference);
        });
    }

    fn set_reference(&mut self, reference: Reference) {
        fn set<T>(node: &mut ThinArc<Reference, T>, reference: Reference) {
            node.with_arc_mut(|node| *Arc::get_mut(node).expect(UNSHARED).header_mut() = reference);
        }
        match self {
            Self::Leaf { leaf, .. } => Arc::get_mut(leaf).expect(UNSHARED).reference = reference,
            Self::Bucket { bucket, .. } => set(bucket, reference),
            Self::Branch { branch, .. } => set(branch, reference),
        }
    }

    /// This node as the child of a branch that forks just above `start`.
    #[inline]
    pub fn placed_at(&self, start: usize) -> Self {
        if self.start() == start { self.clone() } else { self.moved_to(start) }
    }

    #[cold]
    fn moved_to(&self, start: usize) -> Self {
        let mut moved = [match self {
            Self::Leaf { leaf, .. } => Some(Self::leaf(start, leaf.key, leaf.value.clone())),
            Self::Bucket { bytes, bucket, .. } => {
                Some(Self::bucket(start, self.depth(), usize::from(*bytes), &bucket.slice))
            }
            Self::Branch { mask, branch, .. } => {
                Self::join(start, self.depth(), Mask(*mask), branch.slice.iter().cloned())
            }
        }];
        Self::hash_new(&mut moved);
        moved[0].take().expect("a node stays one when it moves")
    }

    pub fn start(&self) -> usize {
        let (Self::Leaf { start, .. } | Self::Bucket { start, .. } | Self::Branch { start, .. }) =
            self;
        usize::from(*start)
    }

    /// How many nibbles every key below this node shares.
    pub fn depth(&self) -> usize {
        match self {
            Self::Leaf { .. } => KEY_NIBBLES,
            Self::Bucket { depth, .. } | Self::Branch { depth, .. } => usize::from(*depth),
        }
    }

    pub fn reference(&self) -> &Reference {
        match self {
            Self::Leaf { leaf, .. } => &leaf.reference,
            Self::Bucket { bucket, .. } => &bucket.header.header,
            Self::Branch { branch, .. } => &branch.header.header,
        }
    }

    pub fn is_branch(&self) -> bool {
        matches!(self, Self::Branch { .. })
    }

    /// Such a node has no children to give until it is [opened](crate::leaves::opened).
    pub fn is_bucket_of_several(&self) -> bool {
        !self.is_branch() && self.depth() < KEY_NIBBLES
    }

    pub fn packed(&self) -> Option<Leaves<'_>> {
        let Self::Bucket { bytes, bucket, .. } = self else { return None };
        Some(Leaves(&bucket.slice[..usize::from(*bytes)]))
    }

    /// Only a bucket has any.
    pub fn groups(&self) -> Groups<'_> {
        let Self::Bucket { bytes, bucket, .. } = self else { return Groups::default() };
        Groups { depth: self.depth(), bytes: &bucket.slice[usize::from(*bytes)..] }
    }

    /// What a bucket's leaves take. This does not touch them.
    pub fn packed_bytes(&self) -> Option<usize> {
        if let Self::Bucket { bytes, .. } = self { Some(usize::from(*bytes)) } else { None }
    }

    /// Whether both point at the same memory, which this does not touch.
    pub fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Leaf { leaf: a, .. }, Self::Leaf { leaf: b, .. }) => Arc::ptr_eq(a, b),
            (Self::Bucket { bucket: a, .. }, Self::Bucket { bucket: b, .. }) => a.ptr() == b.ptr(),
            (Self::Branch { branch: a, .. }, Self::Branch { branch: b, .. }) => a.ptr() == b.ptr(),
            _ => false,
        }
    }

    /// The lowest key below this node, which also spells the path to it.
    pub fn any_key(&self) -> &B256 {
        match self {
            Self::Leaf { leaf, .. } => &leaf.key,
            Self::Bucket { bucket, .. } => (&bucket.slice.as_chunks::<32>().0[0]).into(),
            Self::Branch { branch, .. } => branch.slice[0].any_key(),
        }
    }

    /// The child under which `key` would lie. The nibbles that a branch skips are not compared.
    pub fn child(&self, key: &B256) -> Option<&Self> {
        let (branch, index) = self.place_of(key)?;
        Some(&branch.slice[index])
    }

    /// Fetches what [`Node::child`] will read, or the whole of any other node.
    pub fn prefetch_toward(&self, key: &B256) {
        match self.place_of(key) {
            Some((branch, index)) => {
                let head = branch.heap_ptr().cast::<i8>().wrapping_add(BRANCH_HEAD);
                prefetch_line(head.wrapping_sub(1));
                prefetch_line(head.wrapping_add(index * size_of::<Self>()));
            }
            None => self.prefetch_all(),
        }
    }

    fn place_of(&self, key: &B256) -> Option<(&ThinArc<Reference, Self>, usize)> {
        let Self::Branch { depth, mask, branch, .. } = self else { return None };
        let bit = 1 << nibble(&key.0, usize::from(*depth));
        (mask & bit != 0).then(|| (branch, Mask(mask & (bit - 1)).len()))
    }

    /// The nibbles that a branch skips, if there are any.
    fn extension(&self) -> Option<Path<'_>> {
        (self.is_branch() && self.start() < self.depth())
            .then(|| Path { key: &self.any_key().0, nibbles: self.start()..self.depth() })
    }

    /// Leaves out the extension. A bucket must have only one leaf.
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Leaf { .. } | Self::Bucket { .. } => {
                for (key, stored) in crate::leaves::of(Some(self)) {
                    let path = Path { key: &key.0, nibbles: self.start()..KEY_NIBBLES };
                    stored.value().with_bytes(|bytes| path.encode_leaf(bytes, out));
                }
            }
            Self::Branch { mask, branch, .. } => {
                encode_branch(Mask(*mask).zip(branch.slice.iter().map(Self::reference)), &[], out);
            }
        }
    }

    /// The RLP of what Ethereum has here: the extension, if there is one, and the node itself.
    pub fn rlp(&self) -> (Option<Bytes>, Bytes) {
        let mut own = Vec::new();
        self.encode(&mut own);
        let extension = self.extension().map(|path| {
            let mut rlp = Vec::new();
            path.encode_extension(&Reference::to(|out| out.extend_from_slice(&own)), &mut rlp);
            rlp.into()
        });
        (extension, own.into())
    }
}
