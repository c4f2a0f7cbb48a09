//! Builders, provers and verifiers: from a cut to a commit.
