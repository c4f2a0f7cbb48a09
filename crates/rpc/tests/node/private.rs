//! A private chain, its parties, and their calls.

mod leaks;
mod nulls;
mod rights;
mod tokens;
mod twins;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use alloy_primitives::{Address, Bytes, address, hex};
use alloy_sol_types::{SolCall, sol};
use jsonrpsee::{
    core::{
        ClientError,
        client::{ClientT, Subscription, SubscriptionClientT},
    },
    ws_client::{WsClient, WsClientBuilder},
};
use kestrel_access::{
    contract::{self, Consent, Kind, Right},
    token::{HEADER, Token},
};
use kestrel_chain::{
    Block, genesis_block,
    testing::{self, Wallet, unsigned},
};
use kestrel_protocol::{
    genesis::{BulkWallets, GenesisAccount},
    log::SignedTx,
};
use serde_json::{Value, json};

use crate::world::{Rpc, TIMEOUT, World, hex, request, until};

sol! {
    function balanceOf(address owner);
    function getEthBalance(address owner);
}

const CHAIN_ID: u64 = 7447;
const TOKEN: Address = BulkWallets::TOKEN;
const MULTICALL: Address = address!("0xcA11bde05977b3631167028862bE2a173976CA11");
/// Genesis gives it [`spying_code`].
const SPY: Address = Address::repeat_byte(0x59);

/// Each is the development wallet of that number.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Party {
    Officer,
    SecondOfficer,
    ThirdOfficer,
    Auditor,
    Bank,
    Rival,
    Me,
    Other,
    Third,
    Payer,
}
use Party::*;

impl Party {
    fn wallet(self) -> Wallet {
        Wallet::new(self as u64)
    }

    fn address(self) -> Address {
        self.wallet().address
    }

    /// Harrowgate's time starts at 0 here, so every node's own clock is decades ahead.
    fn token(self, life: Duration) -> String {
        Token::sign(BulkWallets::dev_key(self as u64), CHAIN_ID, 0, life).unwrap().to_string()
    }

    fn at(self, node: &Rpc) -> Caller {
        let token = self.token(Duration::from_secs(3_600));
        Caller { url: node.url.clone(), token, http: reqwest::Client::new(), socket: None }
    }

    fn calls(self, nonce: u64, to: Address, input: Vec<u8>) -> SignedTx {
        self.wallet().sign(unsigned(nonce, to.into(), 0, input))
    }

    fn consents(self, bank: Party, nonce: u64, recovery: u64) -> contract::registerCall {
        let consent = Consent { wallet: self.address(), bank: bank.address(), nonce, recovery };
        let signature = self.wallet().sign_hash(consent.digest(CHAIN_ID)).as_bytes().into();
        contract::registerCall { wallet: self.address(), signature }
    }
}

/// It logs and returns [`Other`]'s balance.
fn spying_code() -> Bytes {
    [&[0x73][..], Other.address().as_slice(), &hex!("315f5260205fa060205ff3")].concat().into()
}

struct Chain {
    world: World,
    genesis: Arc<Block>,
    rpc: Rpc,
}

impl Chain {
    async fn start() -> Self {
        let wallets = Vec::from_iter((0..=Payer as u64).map(|it| Wallet::new(it).address));
        let (mut genesis, _) = testing::genesis(testing::params(), &wallets);
        let listed = |signature, place| Right::function(TOKEN, signature, place).unwrap();
        let mut rights = BTreeSet::from([
            Right::UNREGISTERED,
            Right::of(Kind::Auditor, Auditor.address()),
            listed("transfer(address,uint256)", None),
            listed("balanceOf(address)", Some(1)),
        ]);
        rights.extend([Bank, Rival].map(|it| Right::of(Kind::Bank, it.address())));
        let officers = [Officer, SecondOfficer, ThirdOfficer];
        rights.extend(officers.map(|it| Right::of(Kind::Officer, it.address())));
        genesis.accounts.extend([
            (contract::ADDRESS, contract::genesis_account(&rights, 2)),
            (SPY, GenesisAccount { code: spying_code(), ..Default::default() }),
        ]);
        let block = Arc::new(genesis_block(&genesis, &wallets).unwrap());
        genesis.hash = block.hash();
        let world = World::of(&genesis, block.clone(), &wallets).await;
        let mut node = world.open("rpc-1").await;
        (node.keeps_wallet_index, node.keeps_past_state) = (true, true);
        Self { rpc: world.run(node).ready().await, world, genesis: block }
    }

    /// Commits these, which no node has judged, in a block that `rpc` then has.
    async fn commit(&self, txs: impl IntoIterator<Item = SignedTx>) -> Arc<Block> {
        txs.into_iter().for_each(|tx| _ = self.world.stores().append(tx));
        let block = self.world.stores().propose();
        self.world.stores().commit(&block);
        let (caller, head) = (Payer.at(&self.rpc), Ok(hex(block.header.number)));
        until(async || caller.call("eth_blockNumber", json!([])).await == head).await;
        block
    }

    fn nonce(&self, party: Party) -> u64 {
        use kestrel_chain::StateView;
        self.world.stores().tip().account(party.address()).nonce
    }

    /// Commits a call of the contract of rights, and says whether it succeeded.
    async fn act(&self, party: Party, call: impl SolCall) -> bool {
        let tx = party.calls(self.nonce(party), contract::ADDRESS, call.abi_encode());
        self.commit([tx.clone()]).await;
        let receipt = party.at(&self.rpc).call("eth_getTransactionReceipt", json!([tx.hash])).await;
        receipt.unwrap()["status"] == "0x1"
    }

    async fn grant(&self, rights: &[Right], recovery: u64) {
        for officer in [Officer, SecondOfficer] {
            assert!(
                self.act(officer, contract::grantCall { rights: rights.into(), recovery }).await
            );
        }
    }
}

/// A result, or an error object.
type Reply = Result<Value, Value>;

struct Caller {
    url: String,
    token: String,
    http: reqwest::Client,
    socket: Option<WsClient>,
}

impl Caller {
    async fn on_socket(self) -> Self {
        let url = format!("{}?token={}", self.url.replace("http", "ws"), self.token);
        Self { socket: Some(WsClientBuilder::default().build(url).await.unwrap()), ..self }
    }

    async fn call(&self, method: &str, params: Value) -> Reply {
        if let Some(socket) = &self.socket {
            return socket
                .request(method, params.as_array().unwrap().clone())
                .await
                .map_err(error_of);
        }
        let post = self.http.post(&self.url).header(HEADER, &self.token).timeout(TIMEOUT);
        let reply = post.json(&request(0, method, params)).send().await.unwrap();
        let mut reply: Value = reply.json().await.unwrap();
        reply.get("error").cloned().map_or_else(|| Ok(reply["result"].take()), Err)
    }

    async fn send(&self, tx: &SignedTx) -> Reply {
        self.call("eth_sendRawTransaction", json!([tx.raw])).await
    }

    async fn balance(&self, of: Party) -> Reply {
        self.call("eth_getBalance", json!([of.address(), "latest"])).await
    }

    async fn subscribe(&self, prefix: &str, params: Value) -> Result<Subscription<Value>, Value> {
        let (start, end) = (format!("{prefix}_subscribe"), format!("{prefix}_unsubscribe"));
        let (socket, params) = (self.socket.as_ref().unwrap(), params.as_array().unwrap().clone());
        socket.subscribe(&start, params, &end).await.map_err(error_of)
    }
}

fn error_of(error: ClientError) -> Value {
    let ClientError::Call(error) = error else { panic!("{error}") };
    json!(error)
}

/// The `data.reason` of an error, its message if it has none, or `ok`.
fn reason(reply: Reply) -> String {
    let Err(error) = reply else { return "ok".into() };
    error["data"]["reason"].as_str().or(error["message"].as_str()).unwrap().into()
}

async fn next(pushes: &mut Subscription<Value>) -> Option<Value> {
    tokio::time::timeout(TIMEOUT, pushes.next()).await.unwrap()?.ok()
}

/// A filter of the logs whose second topic is one of these.
fn logs_from(parties: &[Party]) -> Value {
    let words = Vec::from_iter(parties.iter().map(|it| it.address().into_word()));
    json!({ "fromBlock": "0x0", "topics": [null, words] })
}
