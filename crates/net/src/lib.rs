//! Authenticated calls between nodes, and what every node serves.
