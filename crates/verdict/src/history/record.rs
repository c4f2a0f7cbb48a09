//! The whole history, and what follows directly from it.

use std::{collections::BTreeMap, io::Write, sync::Arc};

use alloy_primitives::{Address, B256, U256};
use kestrel_protocol::{Amount, BlockHash, Leg, Reason};
use serde::{Deserialize, Serialize};

use super::*;

/// One unit of an allocation: a millionth of a coin.
pub const UNIT: Amount = 1_000_000_000_000;

/// What every address starts with in `contracts/UnknownToken.sol`.
pub const UNKNOWN_TOKEN_GRANT: Amount = 10_u128.pow(24);

/// The version of a saved history.
const FORMAT_VERSION: u32 = 1;

/// What holds for a whole run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Setting {
    pub chain_id: u64,
    /// Keeps this run's references and command IDs apart from an earlier run's.
    pub run_id: u64,
    /// What a transaction pays for a unit of gas, before its premium.
    pub gas_price: u64,
    pub token: Address,
    /// The token that the run deployed, if any.
    pub unknown_token: Address,
    pub banks: Vec<String>,
    /// The banks of the generators that play other shares of the workload.
    pub other_banks: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_limit: Option<TimeLimit>,
}

impl Setting {
    /// Whether another generator must account for this leg.
    pub fn is_anothers(&self, leg: &Leg) -> bool {
        self.other_banks.contains(&leg.recipient)
    }

    /// What a transfer moves. No two of a run move the same, so no two have the same hash.
    pub fn transfer_amount(&self, tx: TxId) -> Amount {
        Amount::from(self.run_id % 1_000_000_007) + Amount::from(tx) + 1
    }

    /// What a transaction pays for a unit of gas.
    pub fn price(&self, tx: &Tx) -> Amount {
        Amount::from(self.gas_price) + Amount::from(tx.premium)
    }

    /// A leg's reference.
    pub fn reference(&self, tx: TxId) -> B256 {
        U256::from(u128::from(self.run_id) << 64 | u128::from(tx)).into()
    }
}

/// Both ledgers, read while none of this run's transactions was open. The totals, which other generators
/// may be moving, are all as of block `number`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Books {
    pub number: u64,
    pub hash: BlockHash,
    pub wallets: Vec<WalletBalance>,
    #[serde(with = "alloy_serde::quantity")]
    pub gateway: Amount,
    /// The balance of the account that takes the fees, and the fees that it is still owed.
    #[serde(with = "alloy_serde::quantity")]
    pub operator: Amount,
    pub running_hash: B256,
    /// The payout contract's counter.
    pub payouts: u64,
    /// The four pools, and then the NFT contract.
    pub apps: [AppState; 5],
    #[serde(with = "alloy_serde::quantity")]
    pub backing: Amount,
    /// Each bank's balance, at or after the line of its statement with this number.
    pub banks: Vec<(u64, BankBalance)>,
}

/// A part of the evidence that a run may fail to get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "camelCase")]
pub enum Reading {
    /// Those of every block up to the closing books.
    Outcomes,
    /// Those that are asked for after the drain.
    Statuses,
    Receipts,
    Statements,
    Commits,
    Books,
    /// The listing of allocations.
    Allocations,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub setting: Setting,
    pub wallets: Arc<Vec<Address>>,
    /// Each wallet's nonce before the run.
    pub nonces: Vec<u64>,
    /// Which development wallet each of `wallets` is. It is empty if they are the first ones.
    pub wallet_numbers: Arc<[u32]>,
    pub opening: Books,
    pub closing: Books,
    /// Read with `closing`, for each wallet that sent or was paid that token.
    pub unknown_token_balances: BTreeMap<WalletId, U256>,
    /// The wallets that `closing` was read for, unless that was all. The others are copies of `opening`.
    pub read_wallets: Option<Vec<usize>>,
    /// What could not be read to the end or at rest, and why.
    pub unread: BTreeMap<Reading, String>,
    /// When `drain_s` was over.
    pub drain_end: Option<Time>,
    /// Whether the generator stopped waiting while answers and outcomes were still coming.
    pub gave_up_early: bool,
    /// Every statement was read up to this time.
    pub statements_reach: Option<Time>,
    pub txs: Vec<Tx>,
    pub bursts: Vec<Burst>,
    pub resends: Vec<Resend>,
    /// The transactions whose bytes were sent again because they were shed, and when they last were shed.
    pub resent_after_shed: BTreeMap<TxId, Time>,
    pub polls: Vec<Poll>,
    /// For the transactions of a sample of the wallets.
    pub results: BTreeMap<TxId, FirstResult>,
    /// In the order in which they ended.
    pub stock_payments: Vec<StockPayment>,
    pub stock_payments_begun: usize,
    pub reads: Vec<Read>,
    /// Counted as [`Traffic::failed_calls`] is.
    pub failed_reads: usize,
    /// In order, from the block after the opening books.
    pub blocks: Vec<Block>,
    pub reports: Vec<BlockReport>,
    pub receipts: Vec<(TxId, Option<Receipt>)>,
    pub allocations: Vec<Allocation>,
    pub edits: Vec<Edit>,
    /// When each edit was due that had no allocation to apply to.
    pub skipped_edits: Vec<Time>,
    /// Good legs that found no usable allocation, and were sent as native transfers.
    pub legs_without_allocation: u64,
    /// Each bank's updates since the opening books.
    pub statements: Vec<Vec<Update>>,
    pub listed: Vec<(AllocationId, Listed)>,
    /// As they were answered. Those of different replicas overlap.
    pub heads: Vec<HeadRead>,
    pub commits: Vec<Commit>,
    pub expiries: Expiries,
    /// Counts of errors and other things that no record has room for.
    pub notes: BTreeMap<String, u64>,
}

/// How a transaction ended. `block` is an index into [`History::blocks`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Finalized {
        block: u32,
        gas_used: u32,
    },
    Refused {
        block: u32,
        reason: Option<Reason>,
    },
    NotAccepted(AdmissionRefusal),
    /// Accepted, or perhaps accepted, with no outcome.
    Open,
}

impl History {
    /// The most distinct notes. Further ones are counted together.
    const MAX_NOTES: usize = 64;

    pub fn note(&mut self, text: &str, count: u64) {
        let fits = self.notes.len() < Self::MAX_NOTES || self.notes.contains_key(text);
        *self.notes.entry(if fits { text } else { "others" }.to_owned()).or_default() += count;
    }

    pub fn tx(&self, id: TxId) -> &Tx {
        &self.txs[id as usize]
    }

    /// The number of the development wallet that sends a transaction.
    pub fn dev_wallet_of(&self, tx: TxId) -> u32 {
        let sender = self.tx(tx).sender;
        self.wallet_numbers.get(sender as usize).copied().unwrap_or(sender)
    }

    /// Each transaction's fate. Where blocks give it two, this is the first.
    pub fn fates(&self) -> Vec<Fate> {
        let at_admission = |tx: &Tx| match tx.answer {
            Some((_, Answer::NotAccepted(refusal))) => Fate::NotAccepted(refusal),
            _ => Fate::Open,
        };
        let mut fates: Vec<_> = self.txs.iter().map(at_admission).collect();
        for (block, outcomes) in self.blocks.iter().enumerate().rev() {
            let block = block as u32;
            for &(tx, reason) in &outcomes.refused {
                fates[tx as usize] = Fate::Refused { block, reason };
            }
            for (tx, &Inclusion { gas_used, .. }) in outcomes.ours() {
                fates[tx as usize] = Fate::Finalized { block, gas_used };
            }
        }
        fates
    }

    /// Why a call that has no answer or outcome may yet have got one, if it may.
    pub fn excuse_for_open(&self) -> Option<&str> {
        let early =
            self.gave_up_early.then_some("answers were still coming when the generator gave up");
        early.or(self.unread.get(&Reading::Outcomes).map(String::as_str))
    }

    /// Every leg that settled between the opening and the closing books.
    pub fn legs_in_the_books(&self) -> impl Iterator<Item = &Leg> {
        let commits = self.commits.iter().filter(|commit| commit.number <= self.closing.number);
        commits.flat_map(|commit| &commit.legs)
    }

    /// What the legs of other generators moved.
    pub fn withdrawn_by_others(&self) -> Amount {
        self.legs_in_the_books()
            .filter(|leg| self.setting.is_anothers(leg))
            .fold(0, |sum, leg| sum.wrapping_add(leg.amount))
    }

    /// The burst that a transaction is part of, if any.
    pub fn burst_of(&self, tx: &Tx) -> Option<&Burst> {
        let Payment::Burst { burst } = tx.payment else { return None };
        Some(&self.bursts[burst as usize])
    }

    /// A block's transactions of this run, without those of bursts and of the set-up.
    pub fn ordinary(&self, block: &Block) -> impl Iterator<Item = &Tx> {
        block
            .ours()
            .map(|(tx, _)| self.tx(tx))
            .filter(|tx| !matches!(tx.payment, Payment::Burst { .. } | Payment::Deployment))
    }

    /// Writes JSON Lines: `[table, index, record]` each, starting with the format's version.
    pub fn write(&self, out: &mut impl Write) -> std::io::Result<()> {
        fn table<T: Serialize>(
            out: &mut impl Write,
            name: &str,
            rows: impl IntoIterator<Item = T>,
        ) -> std::io::Result<()> {
            rows.into_iter().enumerate().try_for_each(|(index, row)| {
                serde_json::to_writer(&mut *out, &(name, index, row))?;
                out.write_all(b"\n")
            })
        }
        table(out, "version", [FORMAT_VERSION])?;
        table(out, "setting", [&self.setting])?;
        table(out, "wallet", self.wallets.iter().zip(&self.nonces))?;
        table(out, "books", [&self.opening, &self.closing])?;
        table(out, "unknownTokenBalance", &self.unknown_token_balances)?;
        table(out, "tx", &self.txs)?;
        table(out, "burst", &self.bursts)?;
        table(out, "resend", &self.resends)?;
        table(out, "resentAfterShed", &self.resent_after_shed)?;
        table(out, "poll", &self.polls)?;
        table(out, "result", &self.results)?;
        table(out, "stockPayment", &self.stock_payments)?;
        table(out, "read", &self.reads)?;
        table(out, "block", &self.blocks)?;
        table(out, "report", &self.reports)?;
        table(out, "receipt", &self.receipts)?;
        table(out, "allocation", &self.allocations)?;
        table(out, "edit", &self.edits)?;
        for (bank, statement) in self.setting.banks.iter().zip(&self.statements) {
            table(out, &format!("update/{bank}"), statement)?;
        }
        table(out, "listed", &self.listed)?;
        table(out, "head", &self.heads)?;
        table(out, "commit", &self.commits)?;
        table(out, "deadline", &self.expiries.heard)?;
        table(out, "committedAt", &self.expiries.committed_ms)?;
        table(out, "unread", &self.unread)?;
        table(out, "note", &self.notes)?;
        out.flush()
    }
}

impl Block {
    /// This run's included transactions, in block order.
    pub fn ours(&self) -> impl Iterator<Item = (TxId, &Inclusion)> {
        self.included.iter().filter_map(|inclusion| Some((inclusion.tx?, inclusion)))
    }
}
