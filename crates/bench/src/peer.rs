//! Plays native transfers at any Ethereum node, to compare it with Kestrel under one generator.
//!
//! A transaction counts as final once it is in a block. No promise is checked.

use std::{
    sync::{Arc, atomic::AtomicBool, mpsc},
    time::Duration,
};

use alloy_primitives::{Address, B256, U64, U256};
use anyhow::{Context, ensure};
use kestrel_protocol::genesis::COIN;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{
    client::{Endpoints, feeds::News, outcomes::Outcomes},
    history::{Clock, History, Setting},
    play::{Banks, Player, dev_addresses},
    report::{Conditions, Report},
    workload::Workload,
};

const POLL_GAP: Duration = Duration::from_millis(20);
const TRANSFER_GAS: u32 = 21_000;

#[derive(Deserialize)]
struct Block {
    hash: B256,
    transactions: Vec<B256>,
}

pub fn run(
    runtime: &Runtime,
    url: &str,
    workload: &Workload,
    interrupted: Arc<AtomicBool>,
) -> anyhow::Result<(Report, History)> {
    let workload = &transfers_only(workload)?;
    let http = reqwest::Client::builder().no_proxy().build()?;
    let (rpc, clock) = (Arc::new(Endpoints::new(http, &[url.to_owned()])?), Clock::start());
    let history = runtime.block_on(open(&rpc, clock, workload.population.wallets))?;
    let (news, heard) = mpsc::channel();
    let follower = tokio::spawn(follow(rpc.clone(), clock, history.opening.number, news));
    let banks = Banks::new(&rpc, &[], clock, workload);
    let mut player = Player::new((&rpc, clock), banks, workload, history, heard, interrupted);

    let zero = clock.now() + POLL_GAP;
    player.play(workload, zero)?;
    player.wait(zero + workload.duration() + workload.drain, Player::is_answered)?;
    follower.abort();
    let mut report = Report::new(workload, &player.history, Conditions::at(zero));
    if report.run.open > 0 {
        report.invalid.push(format!("{} transactions were never mined", report.run.open));
    }
    Ok((report, player.history))
}

fn transfers_only(workload: &Workload) -> anyhow::Result<Workload> {
    let mut workload = workload.clone();
    ensure!(workload.faults.is_empty(), "--ethereum takes no [[fault]]");
    ensure!(workload.maintenance.is_empty(), "--ethereum takes no [[maintenance]]");
    for load in workload.phases.iter_mut().map(|phase| &mut phase.load) {
        for (key, value) in [
            ("leg_share", load.leg_share),
            ("erc20_share", load.erc20_share),
            ("contract_share", load.contract_share),
            ("edits_per_s", load.edits_per_s),
            ("polls_per_s", load.polls_per_s),
            ("stock_share", load.stock_share),
            ("balance_reads_per_s", load.balance_reads_per_s),
            ("receipt_reads_per_s", load.receipt_reads_per_s),
        ] {
            ensure!(value == 0.0, "--ethereum plays only native transfers, so `{key}` must be 0");
        }
    }
    workload.system.proof = Duration::ZERO..=Duration::ZERO;
    Ok(workload)
}

async fn open(rpc: &Endpoints, clock: Clock, wallets: u32) -> anyhow::Result<History> {
    let quantity = async |method| rpc.read::<U64>(None, method, json!([])).await.map(|n| n.to());
    let wallets = dev_addresses(0..wallets);
    let last = json!([wallets.last(), "latest"]);
    if rpc.read::<U256>(None, "eth_getBalance", last).await?.is_zero() {
        anstream::eprintln!("Funding {} wallets with anvil_setBalance", wallets.len());
        let params = |wallet: &Address| json!([wallet, U256::from(1_000_000 * COIN)]);
        let funded = rpc.read_each::<_, Value>("anvil_setBalance", &wallets, params).await;
        funded.context("the development wallets have no funds at this node")?;
    }
    let mut history = History { nonces: rpc.nonces(&wallets).await?, ..History::default() };
    history.opening.number = quantity("eth_blockNumber").await?;
    history.wallets = wallets.into();
    history.setting = Setting {
        chain_id: quantity("eth_chainId").await?,
        run_id: clock.now().ms(),
        // The margin keeps transactions valid if a base fee rises.
        gas_price: quantity("eth_gasPrice").await?.saturating_mul(100),
        ..Setting::default()
    };
    Ok(history)
}

async fn follow(rpc: Arc<Endpoints>, clock: Clock, after: u64, news: mpsc::Sender<News>) {
    for number in (after + 1..).map(U64::from) {
        let block = loop {
            let read = rpc.read::<Block>(None, "eth_getBlockByNumber", json!([number, false]));
            match read.await {
                Ok(block) => break block,
                Err(_) => tokio::time::sleep(POLL_GAP).await,
            }
        };
        let outcomes = Box::new(Outcomes {
            number,
            hash: block.hash,
            included: block.transactions.iter().flat_map(|hash| hash.0).collect(),
            gas_used: TRANSFER_GAS.to_be_bytes().repeat(block.transactions.len()).into(),
            transaction_count: None,
            refused: Vec::new(),
            times: Default::default(),
        });
        news.send(News::Finalized { seen: clock.now(), outcomes }).ok();
    }
}
