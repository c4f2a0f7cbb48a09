//! Notices a cluster that runs on copies of this group's folders.
//!
//! It has the same history, and so the same lease and the same names in the archive. But one group has
//! only one leader. So each leader keeps a random token in one object, and stores it again whenever it
//! finds another. A deposed leader's last write may land late, but only a live one writes twice.

use kestrel_archive::{Archive, Error};

use crate::epochs::Timeline;

/// A twin counts as stopped once it has left the token alone for so many looks.
const QUIET_LOOKS: u32 = 5;

/// One leader's, for one term.
pub(crate) struct Lookout {
    name: String,
    token: u64,
    /// The other token that it last replaced, if that was not left by an earlier leader.
    replaced: Option<u64>,
    has_stored: bool,
    looks_until_quiet: u32,
}

impl Lookout {
    pub fn new(Timeline { role, lineage }: Timeline) -> Self {
        let (name, token) = (format!("probe/leader-of-{role}-{lineage}"), rand::random());
        Self { name, token, replaced: None, has_stored: false, looks_until_quiet: 0 }
    }

    pub fn sees_a_twin(&self) -> bool {
        self.looks_until_quiet > 0
    }

    /// `chain` is the chain's folder in the first store.
    pub async fn look(&mut self, chain: &Archive) -> Result<(), Error> {
        let parse = |bytes: bytes::Bytes| str::from_utf8(&bytes).ok()?.parse::<u64>().ok();
        let found = match chain.fetch(&self.name, None, parse).await {
            Err(error) if error.is_loss() => None,
            found => Some(found?),
        };
        if found == Some(self.token) {
            self.looks_until_quiet = self.looks_until_quiet.saturating_sub(1);
            return Ok(());
        }
        if found.is_some() && found == self.replaced {
            self.looks_until_quiet = QUIET_LOOKS;
        }
        // After a failure it is not known whether the other token was replaced.
        self.replaced = None;
        chain.store(&self.name, self.token.to_string().into()).await?;
        (self.replaced, self.has_stored) = (found.filter(|_| self.has_stored), true);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_archive::testing::Memory;
    use kestrel_raft::Identity;

    use super::*;
    use crate::Lineage;

    #[tokio::test]
    async fn two_leaders_see_each_other_while_both_run_but_one_late_write_is_no_twin() {
        let chain = Memory::default().archive("chain");
        let [own, _] = Timeline::both(Lineage { identity: Identity::random(), forced_s: 0 });
        let [mut leader, mut deposed, mut twin] = [own; 3].map(Lookout::new);
        // The deposed leader's token is there from its term, and its last write brings it back.
        for _ in 0..2 {
            deposed.look(&chain).await.unwrap();
            leader.look(&chain).await.unwrap();
            assert!(!leader.sees_a_twin());
        }
        for _ in 0..3 {
            twin.look(&chain).await.unwrap();
            leader.look(&chain).await.unwrap();
        }
        assert!(leader.sees_a_twin() && twin.sees_a_twin());
        for _ in 0..QUIET_LOOKS {
            leader.look(&chain).await.unwrap();
        }
        assert!(!leader.sees_a_twin());
    }
}
