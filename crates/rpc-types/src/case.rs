//! One send on its way, and the answer that it has earned so far.

use alloy_primitives::{B512, Bytes, U64, U256};
use kestrel_chain::{Admitted, Tx, admit_all, identify_all};
use kestrel_protocol::{
    NodeTag, Params, Position, Reason, TxHash, encoding::packed, log::SignedTx,
};
use serde::{Deserialize, Serialize};

use crate::{
    error::{Error, Result, Shed},
    rejection::{Basis, Rejection},
    status::{Cause, DeniedLeg, Status},
};

/// A transaction whose sender has been recovered.
#[derive(Clone, Serialize, Deserialize)]
pub struct Candidate {
    /// As execution will see it, but for its place in the log.
    pub record: Tx,
    key: B512,
    pub max_cost: U256,
    pub gas_limit: u64,
    /// Its sender's nonce at the tip, when it was first judged. If the pending block had spent this
    /// transaction's nonce by then, it is the nonce in that block.
    pub sealed_nonce: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Case {
    #[serde(with = "packed")]
    pub tx: Candidate,
    pub verdict: Verdict,
    /// The judge has looked for a copy before this position.
    pub unread_from: Position,
    /// Whether a rejection has been checked against the settled log, or an open copy's status against
    /// Harrowgate's head.
    pub is_confirmed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It may have ended in a block that is not in memory.
    Old,
    /// It fails against this node's state, which may be out of date.
    Suspect,
    /// It passes at the tip, but its sender's later transactions may have taken its nonce or funds.
    Doubtful,
    /// It is to be appended.
    Passes,
    /// This send put the first copy in the log.
    Accepted,
    /// The log has a copy from another send.
    Known(Fate),
    Rejected(Rejection),
    /// It is not appended, for this reason. That says nothing about other copies.
    Shed(Shed),
    InDoubt,
    /// Its caller may not see its sender. That too says nothing about other copies.
    Forbidden,
}

/// What has become of another copy, as far as a resend's answer depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Open,
    Refusing(#[serde(with = "WholeCause")] Cause),
    Finalized,
    Refused(#[serde(with = "WholeCause")] Cause),
    Expired,
}

/// A client's form leaves a field out, which only JSON allows.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Cause")]
struct WholeCause {
    reason: Reason,
    next_nonce: U64,
    leg: Option<DeniedLeg>,
}

impl From<Status> for Verdict {
    fn from(of_copy: Status) -> Self {
        Self::Known(match of_copy {
            Status::Refusing(cause) => Fate::Refusing(cause),
            Status::Finalized(_) => Fate::Finalized,
            Status::Refused(_, cause) => Fate::Refused(cause),
            Status::Expired => Fate::Expired,
            _ => Fate::Open,
        })
    }
}

impl Verdict {
    pub fn is_unjudged(&self) -> bool {
        matches!(self, Self::Old | Self::Suspect)
    }

    pub fn has_open_copy(&self) -> bool {
        matches!(self, Self::Known(Fate::Open | Fate::Refusing(_)))
    }

    pub fn is_rejection(&self) -> bool {
        matches!(self, Self::Rejected(_))
    }
}

impl Candidate {
    /// What to append to the log.
    pub fn to_signed(&self) -> SignedTx {
        let Tx { hash, sender, raw, .. } = self.record.clone();
        SignedTx { hash, sender, key: self.key, raw, origin: NodeTag::default() }
    }
}

impl Case {
    /// Checks the rules that need no state, and recovers the senders. Bytes that no node can ever
    /// have accepted get their rejection at once.
    pub fn open_all(params: &Params, raws: Vec<Bytes>) -> Vec<Result<Self, Rejection>> {
        let admitted = admit_all(params, raws.clone()).into_iter();
        let admitted = Vec::from_iter(admitted.map(|it| it.map_err(Rejection::from)));
        let may_have_passed = |it: &Rejection| it.reason.basis() != Basis::Bytes;
        let needs_sender = |it: &Result<_, _>| it.as_ref().is_err_and(may_have_passed);
        let flawed = raws.into_iter().zip(&admitted).filter(|(_, it)| needs_sender(it));
        let mut identified = identify_all(flawed.map(|(raw, _)| raw).collect()).into_iter();
        let open = |admitted: Result<Admitted, Rejection>| {
            admitted.map(|tx| Self::new(tx, Verdict::InDoubt)).or_else(|rejection| {
                match may_have_passed(&rejection).then(|| identified.next()?).flatten() {
                    Some(tx) => Ok(Self::new(tx, Verdict::Rejected(rejection))),
                    None => Err(rejection),
                }
            })
        };
        admitted.into_iter().map(open).collect()
    }

    fn new(Admitted { tx, nonce, gas_limit, max_cost }: Admitted, verdict: Verdict) -> Self {
        let SignedTx { hash, sender, key, raw, .. } = tx;
        let (position, timestamp_ms, is_too_late) = Default::default();
        let record = Tx { hash, sender, nonce, position, timestamp_ms, raw, is_too_late };
        let tx = Candidate { record, key, max_cost, gas_limit, sealed_nonce: 0 };
        Self { tx, verdict, unread_from: Position(0), is_confirmed: false }
    }

    /// Whether it has failed a check that is not the last word.
    pub fn may_be_rejected(&self) -> bool {
        self.verdict.is_unjudged() || (self.verdict.is_rejection() && !self.is_confirmed)
    }

    /// A repeat gets an error. Two equal payments with one nonce are the same bytes, and a second hash
    /// would tell their wallet that both were made.
    pub fn answer(self) -> Result<TxHash> {
        let hash = self.tx.record.hash;
        Err(match (self.verdict, self.is_confirmed) {
            (Verdict::Accepted, _) => return Ok(hash),
            (Verdict::Known(Fate::Refused(cause)), _) => Error::AlreadyRefused(cause),
            (Verdict::Known(Fate::Expired), _) => Rejection::past_deadline().into(),
            (Verdict::Known(Fate::Refusing(cause)), true) => Error::AlreadyRefusing { hash, cause },
            (Verdict::Known(Fate::Finalized), _) | (Verdict::Known(_), true) => Error::Repeat(hash),
            (Verdict::Rejected(rejection), true) => rejection.into(),
            (Verdict::Shed(why), _) => Error::Overloaded(hash, why),
            (Verdict::Forbidden, _) => Error::Forbidden("this token does not see the sender"),
            _ => Error::InDoubt(hash),
        })
    }
}

/// The cases that a step concerns.
pub fn among<'a>(
    cases: &'a mut [&mut Case],
    is_wanted: impl Fn(&Verdict) -> bool,
) -> Vec<&'a mut Case> {
    cases.iter_mut().map(|case| &mut **case).filter(|case| is_wanted(&case.verdict)).collect()
}

/// One question for a judge. None relies on which node answered the one before.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Step {
    /// Passes the screened cases that need no wait. If `is_crowded`, it sheds those behind a missing nonce.
    Admit { is_crowded: bool },
    /// The slow path. It decides the cases that the first step left, against everything that any node
    /// has accepted, and makes sure of each rejection and of what has become of each open copy.
    AdmitAfresh,
    /// The same. A node of release 0.5.0 makes sure only in this step, so a front asks it about whatever
    /// is left unconfirmed. Release 0.7.0 can drop it.
    Confirm,
}

impl Step {
    pub fn concerns(self, Case { verdict, is_confirmed, .. }: &Case) -> bool {
        let is_unconfirmed = !is_confirmed && (verdict.is_rejection() || verdict.has_open_copy());
        match self {
            Self::Admit { .. } => true,
            Self::AdmitAfresh => verdict.is_unjudged() || is_unconfirmed,
            Self::Confirm => is_unconfirmed,
        }
    }
}

/// The most sends in a group.
pub const GROUP: usize = 64;
