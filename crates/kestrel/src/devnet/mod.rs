//! The parts of `kestrel devnet`.

pub mod activation;
pub mod children;
pub mod demo;
pub mod deputies;
pub mod faults;
pub mod layout;
pub mod settings;

/// Whether `kestrel devnet` made this chain. Before release 0.4.0, genesis did not say so.
pub fn is_devnet(cluster: &kestrel_node::cluster::Cluster) -> bool {
    cluster.folder().join(settings::FILE).exists()
}
