//! Ethereum JSON-RPC for wallets.
