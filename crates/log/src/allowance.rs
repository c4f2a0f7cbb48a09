//! Bounds how fast one node can fill the log with control records.

use std::{collections::HashMap, sync::Arc};

use kestrel_net::CallError;
use kestrel_protocol::log::ControlRecord;

/// What one node may publish in a second. An honest prover needs two for each block.
const RECORDS_PER_SECOND: usize = 1024;
/// A list of forged records counts once more for each this many of them.
const POSITIONS_PER_RECORD: usize = 128;

/// What each node has published in the current second. Only the leader keeps count.
#[derive(Default)]
pub(crate) struct Allowances {
    second: u64,
    used: HashMap<Arc<str>, usize>,
}

impl Allowances {
    pub fn take(
        &mut self,
        now_ms: u64,
        node: &Arc<str>,
        records: &[ControlRecord],
    ) -> Result<(), CallError> {
        let wanted = records.iter().map(weight).sum::<usize>().max(1);
        let limit = || format!("a node may publish {RECORDS_PER_SECOND} control records a second");
        if wanted > RECORDS_PER_SECOND {
            return Err(CallError::Invalid(limit()));
        }
        if std::mem::replace(&mut self.second, now_ms / 1000) != self.second {
            self.used.clear();
        }
        let used = self.used.entry(node.clone()).or_default();
        if *used + wanted > RECORDS_PER_SECOND {
            return Err(CallError::Unavailable(limit()));
        }
        *used += wanted;
        Ok(())
    }
}

fn weight(record: &ControlRecord) -> usize {
    match record {
        ControlRecord::Forged(positions) => 1 + positions.len() / POSITIONS_PER_RECORD,
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::{Position, log::MAX_FORGED};

    use super::*;
    use crate::fixtures::order;

    #[test]
    fn a_flood_uses_up_only_its_own_nodes_allowance_and_only_for_that_second() {
        let (mut allowances, [flood, honest]) = (Allowances::default(), ["a", "b"].map(Arc::from));
        let taken = (0..5_000).filter(|_| allowances.take(1_500, &flood, &[order()]).is_ok());
        assert_eq!(taken.count(), RECORDS_PER_SECOND);
        assert_eq!(allowances.take(1_500, &honest, &[order()]), Ok(()));
        assert_eq!(allowances.take(2_000, &flood, &[order()]), Ok(()));

        let forged = vec![ControlRecord::Forged(vec![Position(0); MAX_FORGED]); 32];
        assert!(matches!(allowances.take(3_000, &flood, &forged), Err(CallError::Invalid(_))));
        assert_eq!(allowances.take(3_000, &flood, &forged[1..]), Ok(()));
    }
}
