//! Ethereum world state on a copy-on-write Merkle-Patricia trie.
