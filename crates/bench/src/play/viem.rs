//! The calls of viem's actions on their defaults, for a chain that has only its ID defined.
//!
//! What a wallet does after a refusal or a `null` can cost a node more than the payment would have, so
//! these follow the library call for call. `tests/clients/bench.test.ts` compares the two.

use std::time::Duration;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U64, U128};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{
    client::{Answered, BLOCK, Failure, RECEIPT, RpcError, StockClient},
    history::{Filled, Receipt, StockPayment},
};

const POLLING_INTERVAL: Duration = Duration::from_secs(4);
/// How often a wait asks again for a transaction or a block, on top of the transport's retries.
const LOOKUP_RETRIES: u32 = 6;
/// It doubles with each retry.
const LOOKUP_DELAY: Duration = Duration::from_millis(200);
const REVERTED: i32 = 3;

#[derive(Deserialize)]
struct Fill {
    tx: Fields,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Fields {
    nonce: Option<U64>,
    gas: Option<U64>,
    max_fee_per_gas: Option<U128>,
    max_priority_fee_per_gas: Option<U128>,
}

/// viem goes by the message too, so this must.
pub fn is_revert(error: &RpcError) -> bool {
    let message = error.message.to_lowercase();
    let phrases = ["execution reverted", "gas required exceeds allowance"];
    error.code == REVERTED || phrases.iter().any(|phrase| message.contains(phrase))
}

/// `prepareTransactionRequest`: one fill, and then a call for each field that is still missing.
/// `filled` gets the fill's answer, if that is whole.
pub async fn prepare(
    client: &StockClient,
    from: Address,
    tx: &TxEip1559,
    filled: &mut Option<Filled>,
) -> Result<(), Failure> {
    let mut request = json!({ "from": from, "to": tx.to, "value": tx.value });
    if !tx.input.is_empty() {
        request["data"] = json!(tx.input);
    }
    let fields = match client.read::<Fill>("eth_fillTransaction", &request.to_string()).await {
        Ok(Answered { result: Some(Fill { tx }), asked, .. }) => {
            *filled = tx.nonce.zip(tx.gas).map(|(nonce, gas)| Filled {
                asked,
                nonce: nonce.to(),
                gas: gas.to(),
            });
            tx
        }
        Err(Failure::Rpc(error)) if is_revert(&error) => return Err(Failure::Rpc(error)),
        _ => Fields::default(),
    };

    let nonce = async {
        let params = format!(r#""{from:#x}","pending""#);
        match fields.nonce {
            Some(nonce) => Ok(nonce),
            None => required(client.read("eth_getTransactionCount", &params).await),
        }
    };
    let block = async {
        if fields.max_fee_per_gas.is_none() || fields.max_priority_fee_per_gas.is_none() {
            required::<IgnoredAny>(client.read(BLOCK, r#""latest",false"#).await)?;
        }
        Ok(())
    };
    let tip = async {
        if fields.max_priority_fee_per_gas.is_none()
            && required::<U128>(client.read("eth_maxPriorityFeePerGas", "").await).is_err()
        {
            required::<U128>(client.read("eth_gasPrice", "").await)?;
        }
        Ok(())
    };
    // None of the three is cancelled when another fails.
    let (nonce, block, tip) = Box::pin(futures::future::join3(nonce, block, tip)).await;
    request["nonce"] = json!(nonce?);
    block.and(tip)?;
    if fields.gas.is_none() {
        request["maxFeePerGas"] = json!(U128::from(tx.max_fee_per_gas));
        request["maxPriorityFeePerGas"] = json!(U128::from(tx.max_priority_fee_per_gas));
        required::<U64>(client.read("eth_estimateGas", &request.to_string()).await)?;
    }
    Ok(())
}

fn required<T>(answer: Result<Answered<T>, Failure>) -> Result<T, Failure> {
    answer?.result.ok_or(Failure::Garbled)
}

/// The options of `waitForTransactionReceipt`.
#[derive(Clone, Copy)]
pub struct Waiting {
    pub timeout: Duration,
    pub checks_replacement: bool,
}

impl Waiting {
    pub const USUAL: Self = Self { timeout: Duration::from_secs(180), checks_replacement: true };
}

/// Notes an answer about the payment's receipt, and returns whether it had one.
pub fn record(payment: &mut StockPayment, answer: Answered<Receipt>) -> bool {
    match answer.result {
        Some(receipt) => payment.receipt = Some((answer.at, receipt)),
        None if answer.is_stale => {}
        None => payment.last_null = payment.last_null.max(Some(answer.asked)),
    }
    payment.receipt.is_some()
}

/// `waitForTransactionReceipt`, which gives `payment` its receipt. `None` if it throws.
pub async fn wait(
    client: &StockClient,
    hash: &str,
    waiting: Waiting,
    payment: &mut StockPayment,
) -> Option<()> {
    let until_final = async {
        if client.read(RECEIPT, hash).await.is_ok_and(|answer| record(payment, answer)) {
            return Some(());
        }
        let (calls, checks_replacement) = (FuturesUnordered::new(), waiting.checks_replacement);
        let watch = Watch {
            client,
            hash,
            checks_replacement,
            calls,
            head: None,
            asking: Vec::new(),
            due: None,
            is_looking_up: false,
            transaction: None,
        };
        Box::pin(watch.run(payment)).await
    };
    if waiting.timeout.is_zero() {
        None
    } else {
        timeout(waiting.timeout, until_final).await.ok()?
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Transaction {
    block_number: Option<U64>,
}

/// The end of a call, with its retries. A number is that of the block which led to the call.
enum Heard {
    Head(Option<U64>),
    Transaction(u64, Result<Option<Transaction>, Failure>),
    Receipt(Result<Answered<Receipt>, Failure>),
    Block { is_found: bool },
}

/// A wait after its first call. At each new block it asks for the receipt, and after a `null` it reads
/// that block whole, to look for a replacement. Blocks that come while it is asking share that answer.
struct Watch<'a> {
    client: &'a StockClient,
    hash: &'a str,
    checks_replacement: bool,
    calls: FuturesUnordered<BoxFuture<'a, Heard>>,
    head: Option<u64>,
    /// The blocks that wait for the call for the receipt, which is under way if there are any.
    asking: Vec<u64>,
    /// The newest block that has not been taken up.
    due: Option<u64>,
    /// While it looks a transaction or a block up, it takes up no block.
    is_looking_up: bool,
    transaction: Option<Transaction>,
}

impl Watch<'_> {
    async fn run(mut self, payment: &mut StockPayment) -> Option<()> {
        self.ask_head(Duration::ZERO);
        loop {
            match self.calls.next().await? {
                Heard::Head(head) => {
                    self.ask_head(POLLING_INTERVAL);
                    head.inspect(|head| self.on_head(head.saturating_to()));
                    continue;
                }
                Heard::Transaction(block, found) => {
                    (self.transaction, self.is_looking_up) = (found.ok()?, false);
                    if self.transaction.is_some() {
                        self.ask_receipt(block);
                        continue;
                    }
                }
                Heard::Receipt(answer) => {
                    if record(payment, answer.ok()?) {
                        return Some(());
                    }
                    self.is_looking_up =
                        self.transaction.is_some_and(|it| it.block_number.is_none());
                    let blocks = std::mem::take(&mut self.asking);
                    if self.is_looking_up {
                        blocks.into_iter().for_each(|block| self.read_block(block));
                    }
                }
                Heard::Block { is_found: false } => return None,
                Heard::Block { is_found: true } => self.is_looking_up = false,
            }
            self.take_up_block();
        }
    }

    fn on_head(&mut self, head: u64) {
        /// Bounds the calls that one answer can start. viem has no such bound.
        const MOST_MISSED: u64 = 1_000;
        let first = self.head.map_or(head, |last| last + 1);
        for block in first.max(head.saturating_sub(MOST_MISSED))..=head {
            (self.head, self.due) = (Some(block), Some(block));
            self.take_up_block();
        }
    }

    fn take_up_block(&mut self) {
        let Some(block) = self.due.take_if(|_| !self.is_looking_up) else { return };
        if !self.checks_replacement || self.transaction.is_some() {
            return self.ask_receipt(block);
        }
        let (client, hash) = (self.client, self.hash);
        let ask = move || client.read("eth_getTransactionByHash", hash);
        self.is_looking_up = true;
        self.calls.push(look_up(ask, true).map(move |it| Heard::Transaction(block, it)).boxed());
    }

    fn ask_head(&mut self, after: Duration) {
        let client = self.client;
        let ask = async move {
            if !after.is_zero() {
                sleep(after).await;
            }
            Heard::Head(required(client.read("eth_blockNumber", "").await).ok())
        };
        self.calls.push(ask.boxed());
    }

    fn ask_receipt(&mut self, block: u64) {
        if self.asking.is_empty() {
            self.calls.push(self.client.read(RECEIPT, self.hash).map(Heard::Receipt).boxed());
        }
        self.asking.push(block);
    }

    /// The block is never searched, since a transaction that loses its nonce has a receipt of its own.
    fn read_block(&mut self, block: u64) {
        let (client, params) = (self.client, format!(r#""{block:#x}",true"#));
        let read = async move {
            let found = look_up(|| client.read::<IgnoredAny>(BLOCK, &params), false).await;
            Heard::Block { is_found: matches!(found, Ok(Some(_))) }
        };
        self.calls.push(read.boxed());
    }
}

/// Asks again after a `null`, and after an error too if it `outlasts_errors`.
async fn look_up<T, F: Future<Output = Result<Answered<T>, Failure>>>(
    ask: impl Fn() -> F,
    outlasts_errors: bool,
) -> Result<Option<T>, Failure> {
    for retry in 0..LOOKUP_RETRIES {
        match ask().await.map(|it| it.result) {
            Ok(None) => {}
            Err(_) if outlasts_errors => {}
            ended => return ended,
        }
        sleep(LOOKUP_DELAY * (1 << retry)).await;
    }
    ask().await.map(|it| it.result)
}
