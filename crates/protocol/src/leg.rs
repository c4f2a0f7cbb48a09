//! Legs: the part of a Kestrel transaction that settles on Harrowgate.

use alloy_primitives::{Address, B256, Keccak256, U256, keccak256};
use serde::{Deserialize, Serialize, Serializer, ser::SerializeStruct};

use crate::{Position, TxHash};

/// Cash, in the coin's base unit (18 decimals). All the cash there is fits in one `Amount`.
pub type Amount = u128;

/// Which way cash moves. The numbers are the gateway's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LegKind {
    /// Cash leaves Kestrel, and an allocation pays its recipient.
    Withdrawal = 1,
    /// A bank's deposit moves into the backing account, and the gateway pays the wallet.
    Deposit = 2,
}

/// A leg's whole terms. A deposit has a zero `allocation` and an empty `recipient`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leg {
    pub kind: LegKind,
    /// The withdrawal ID or the deposit ID.
    pub id: B256,
    /// The address that called the gateway; after `claimFor`, the wallet that it named.
    pub sender: Address,
    pub allocation: B256,
    pub recipient: String,
    #[serde(with = "alloy_serde::quantity")]
    pub amount: Amount,
    #[serde(default)]
    pub details: Option<Box<PaymentDetails>>,
}

/// JSON leaves out absent details, which postcard cannot do.
impl Serialize for Leg {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Quantity(#[serde(with = "alloy_serde::quantity")] Amount);

        let shows_details = self.details.is_some() || !serializer.is_human_readable();
        let mut fields = serializer.serialize_struct("Leg", 6 + usize::from(shows_details))?;
        fields.serialize_field("kind", &self.kind)?;
        fields.serialize_field("id", &self.id)?;
        fields.serialize_field("sender", &self.sender)?;
        fields.serialize_field("allocation", &self.allocation)?;
        fields.serialize_field("recipient", &self.recipient)?;
        fields.serialize_field("amount", &Quantity(self.amount))?;
        if shows_details {
            fields.serialize_field("details", &self.details)?;
        }
        fields.end()
    }
}

/// What the payer wants both banks' statements to say about a withdrawal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PaymentDetails {
    pub reference: String,
    /// The recipient bank's customer.
    pub beneficiary: String,
}

impl Leg {
    /// The gateway's running hash after this leg:
    /// `keccak256(abi.encode(running, kind, id, sender, allocation, payee, amount))`.
    pub fn fold(&self, running: B256) -> B256 {
        let mut hasher = Keccak256::new();
        hasher.update(running);
        hasher.update(B256::with_last_byte(self.kind as u8));
        hasher.update(self.id);
        hasher.update(self.sender.into_word());
        hasher.update(self.allocation);
        hasher.update(self.payee_hash());
        hasher.update(B256::from(U256::from(self.amount)));
        hasher.finalize()
    }

    /// The hash of the recipient's name, or with details, of the three texts' hashes. A name is
    /// shorter than three hashes, so neither can stand for the other.
    fn payee_hash(&self) -> B256 {
        let Some(details) = &self.details else { return keccak256(&self.recipient) };
        let texts = [&self.recipient, &details.reference, &details.beneficiary];
        keccak256(texts.map(|text| keccak256(text).0).as_flattened())
    }

    /// The ID of the allocation or deposit that pays it.
    pub fn source(&self) -> B256 {
        match self.kind {
            LegKind::Withdrawal => self.allocation,
            LegKind::Deposit => self.id,
        }
    }

    /// The running hash after each of `legs`, in order.
    pub fn fold_all<'a>(running: B256, legs: impl IntoIterator<Item = &'a Leg>) -> B256 {
        legs.into_iter().fold(running, |running, leg| leg.fold(running))
    }
}

/// The legs that one transaction made. They are held, or denied, all together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TxLegs {
    pub tx: TxHash,
    /// Where in the log it executes: later than where it was accepted, if it was queued.
    pub position: Position,
    pub legs: Vec<Leg>,
}

impl TxLegs {
    /// Names these terms.
    pub fn digest(&self) -> B256 {
        Leg::fold_all(B256::ZERO, &self.legs)
    }
}
