//! What a node has last heard of the chain's [`Terms`].
//!
//! Only a replica of Harrowgate can name a new ledger key, over a connection that shows its certificate.
//! A relay cannot, even under the old key's signature, since that key may have been stolen.

use kestrel_protocol::{
    Role,
    ledger::{GetHead, Heartbeat},
    terms::Terms,
};

use crate::Net;

impl Net {
    /// `None` until Harrowgate has been heard.
    pub fn terms(&self) -> Option<Terms> {
        *self.link.terms.lock()
    }

    /// Takes a heartbeat that came straight from a replica.
    pub fn note_terms(&self, heartbeat: &Heartbeat) {
        if self.link.generation.get().is_none_or(|own| *own == heartbeat.generation) {
            *self.link.terms.lock() = heartbeat.terms;
        }
    }

    /// As [`Net::note_terms`], unless a replica has named another key meanwhile.
    pub(crate) fn note_relayed_terms(&self, new: Terms) {
        let mut terms = self.link.terms.lock();
        if terms.is_none_or(|old| old.ledger_key == new.ledger_key) {
            *terms = Some(new);
        }
    }

    pub(crate) fn ask_for_terms(&self) {
        let net = self.clone();
        self.spawn(async move {
            let head = net.group(Role::Ledger).call_patiently(&GetHead).await;
            head.map(|head| net.note_terms(&head))
        });
    }
}
