//! Changes of rights, and when they hold.

use contract::{dismissCall, grantCall, rejoinCall, releaseCall, revokeCall, suspendCall};
use kestrel_protocol::{NodeTag, deadline::accept_before_entry};

use super::*;

fn auditor(party: Party) -> Vec<Right> {
    vec![Right::of(Kind::Auditor, party.address())]
}

fn suspension(party: Party, is_suspended: bool) -> suspendCall {
    suspendCall { wallet: party.address(), isSuspended: is_suspended }
}

impl Chain {
    async fn sees(&self, viewer: Party, of: Party) -> bool {
        let why = reason(viewer.at(&self.rpc).balance(of).await);
        assert!(["ok", "forbidden"].contains(&why.as_str()), "{why}");
        why == "ok"
    }

    /// Sends a payment, and commits it if it is accepted.
    async fn pay(&self, party: Party) -> String {
        let payment = party.wallet().pay(self.nonce(party), Payer.address(), 1);
        let why = reason(party.at(&self.rpc).send(&payment).await);
        self.commit([]).await;
        why
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_officers_grant_a_right_and_one_takes_it_away() {
    let (chain, grant) = (Chain::start().await, || grantCall { rights: auditor(Me), recovery: 0 });
    assert!(!chain.act(Auditor, grant()).await);
    assert!(chain.act(Officer, grant()).await && chain.act(Officer, grant()).await);
    assert!(!chain.sees(Me, Other).await && !chain.sees(Officer, Other).await);
    // Any revocation cancels the request.
    assert!(chain.act(ThirdOfficer, revokeCall { rights: Vec::new() }).await);
    assert!(chain.act(SecondOfficer, grant()).await && !chain.sees(Me, Other).await);
    assert!(chain.act(Officer, grant()).await && chain.sees(Me, Other).await);
    assert!(chain.act(Officer, revokeCall { rights: auditor(Me) }).await);
    assert!(!chain.sees(Me, Other).await);

    let (officer, rights) =
        (ThirdOfficer.address(), vec![Right::of(Kind::Officer, Officer.address())]);
    assert!(!chain.act(ThirdOfficer, revokeCall { rights }).await);
    assert!(chain.act(Officer, dismissCall { officer }).await);
    assert!(chain.act(ThirdOfficer, revokeCall { rights: Vec::new() }).await);
    assert!(chain.act(ThirdOfficer, grant()).await);
    assert!(chain.act(SecondOfficer, dismissCall { officer }).await);
    assert!(!chain.act(ThirdOfficer, grant()).await);
    assert!(chain.act(Officer, grant()).await && !chain.sees(Me, Other).await);
    assert!(!chain.act(Officer, dismissCall { officer: SecondOfficer.address() }).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_needs_a_consent_and_then_sees_and_suspends_a_wallet_that_cannot_escape() {
    let (chain, release) = (Chain::start().await, || releaseCall { wallet: Me.address() });
    assert!(!chain.act(Rival, Me.consents(Bank, 0, 0)).await);
    assert!(!chain.act(Other, Me.consents(Other, 0, 0)).await);
    assert!(!chain.act(Bank, suspension(Me, true)).await && !chain.sees(Bank, Me).await);
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    assert!(
        chain.sees(Bank, Me).await && !chain.sees(Rival, Me).await && !chain.sees(Me, Bank).await
    );

    let (me, earlier) = (Me.at(&chain.rpc), Me.wallet().pay(0, Payer.address(), 7));
    assert_eq!(reason(Bank.at(&chain.rpc).send(&earlier).await), "ok");
    assert!(chain.act(Bank, suspension(Me, true)).await);
    assert_eq!(chain.pay(Me).await, "wallet_suspended");
    assert!(reason(me.send(&earlier).await).starts_with("already known"));
    assert!(!chain.act(Rival, Me.consents(Rival, 1, 0)).await);
    assert!(!chain.act(Rival, suspension(Me, false)).await);
    assert!(!chain.act(Me, release()).await && !chain.act(Rival, release()).await);
    assert!(chain.act(Bank, suspension(Me, false)).await);
    assert_eq!(chain.pay(Me).await, "ok");

    assert!(chain.act(Officer, revokeCall { rights: vec![Right::UNREGISTERED] }).await);
    assert_eq!([chain.pay(Me).await, chain.pay(Bank).await], ["ok"; 2]);
    assert!(chain.act(Officer, release()).await && !chain.sees(Bank, Me).await);
    assert_eq!(chain.pay(Me).await, "not_registered");
    assert!(!chain.act(Bank, Me.consents(Bank, 0, 0)).await, "a consent works once");
    assert!(chain.act(Rival, Me.consents(Rival, 1, 0)).await && chain.sees(Rival, Me).await);
    let rights = vec![Right::of(Kind::Bank, Rival.address())];
    assert!(chain.act(Officer, revokeCall { rights }).await && !chain.sees(Rival, Me).await);
    assert_eq!(chain.pay(Me).await, "not_registered");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_suspension_hides_no_rejection_that_lasts() {
    let chain = Chain::start().await;
    assert_eq!(chain.pay(Me).await, "ok");
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    assert!(chain.act(Bank, suspension(Me, true)).await);
    for (nonce, before_ms, why) in
        [(1, u64::MAX, "wallet_suspended"), (1, 1, "expired"), (0, u64::MAX, "nonce_too_low")]
    {
        let mut payment = unsigned(nonce, Payer.address().into(), 2, Vec::new());
        payment.access_list.0.push(accept_before_entry(before_ms));
        assert_eq!(reason(Me.at(&chain.rpc).send(&Me.wallet().sign(payment)).await), why);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_released_wallet_leaves_its_banks_filters_and_subscriptions_in_that_very_block() {
    let chain = Chain::start().await;
    let front = chain.world.front("front-1", 1).await;
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    let (of_tokens, ends) =
        (json!({ "address": TOKEN, "topics": logs_from(&[Me])["topics"] }), ["finalized"]);
    let (mut callers, mut all_pushes) = (Vec::new(), Vec::new());
    for node in [&chain.rpc, &front] {
        for (prefix, params) in [
            ("eth", json!(["logs", of_tokens])),
            (
                "kestrel",
                json!(["transactionStatus", { "senders": [Me.address()], "statuses": ends }]),
            ),
        ] {
            let bank = Bank.at(node).on_socket().await;
            all_pushes.push(bank.subscribe(prefix, params).await.unwrap());
            callers.push(bank);
        }
    }
    let bank = Bank.at(&front);
    let filter = json!([bank.call("eth_newFilter", json!([of_tokens])).await.unwrap()]);
    let [before, after] = [0, 1].map(|nonce| Me.wallet().pay_token(nonce, Payer.address(), 1));
    chain.commit([before.clone()]).await;
    let changes = bank.call("eth_getFilterChanges", filter.clone()).await.unwrap();
    assert_eq!(changes[0]["transactionHash"], json!(before.hash));
    for pushes in &mut all_pushes {
        assert!(next(pushes).await.unwrap().to_string().contains(&before.hash.to_string()));
    }

    let release =
        Officer.calls(0, contract::ADDRESS, releaseCall { wallet: Me.address() }.abi_encode());
    chain.commit([release, after]).await;
    for method in ["eth_getFilterChanges", "eth_getFilterLogs"] {
        assert_eq!(reason(bank.call(method, filter.clone()).await), "forbidden");
    }
    for pushes in &mut all_pushes {
        assert_eq!(next(pushes).await, None);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_lags_honours_no_right_that_has_ended_and_a_restart_forgets_none() {
    let chain = Chain::start().await;
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    let lagging = chain.world.launch("rpc-2").await.ready().await;
    let (me, seeing, payment) =
        (Me.at(&lagging), Auditor.at(&lagging), Me.wallet().pay(0, Payer.address(), 1));
    assert_eq!(reason(seeing.call("kestrel_getPipeline", json!([])).await), "ok");

    chain.world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-2"));
    assert!(chain.act(Bank, suspension(Me, true)).await);
    assert!(chain.act(Officer, revokeCall { rights: auditor(Auditor) }).await);
    // A public chain's node would answer both reads, and take the send.
    let (pipeline, old_balance, sent) = tokio::join!(
        seeing.call("kestrel_getPipeline", json!([])),
        seeing.call("eth_getBalance", json!([Other.address(), "0x1"])),
        me.send(&payment),
    );
    assert_eq!([pipeline, old_balance].map(reason), ["behind"; 2]);
    assert!(reason(sent).starts_with("in doubt") && !chain.world.stores().has(payment.hash));

    lagging.stop().await;
    chain.world.stores().ledger_is_down_for = None;
    let restarted = chain.world.launch("rpc-2").await.ready().await;
    assert_eq!(reason(Auditor.at(&restarted).balance(Other).await), "forbidden");
    assert_eq!(reason(Bank.at(&restarted).balance(Me).await), "ok");
    assert_eq!(reason(Me.at(&restarted).send(&payment).await), "wallet_suspended");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_reaches_only_the_log_honours_no_right_that_has_ended() {
    let chain = Chain::start().await;
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    let lagging = chain.world.launch("rpc-2").await.ready().await;
    chain.world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-2"));
    assert!(chain.act(Bank, suspension(Me, true)).await);
    assert!(chain.act(Officer, revokeCall { rights: auditor(Auditor) }).await);
    chain.world.stores().ledger_is_down = true;
    chain.rpc.stop().await;

    let (me, seeing, payment) =
        (Me.at(&lagging), Auditor.at(&lagging), Me.wallet().pay(0, Payer.address(), 1));
    let old_balance = seeing.call("eth_getBalance", json!([Other.address(), "0x1"]));
    let (old_balance, sent) = tokio::join!(old_balance, me.send(&payment));
    assert!(old_balance.is_err(), "{old_balance:?}");
    assert!(reason(sent).starts_with("in doubt") && !chain.world.stores().has(payment.hash));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_lags_pushes_no_news_of_the_log_by_a_right_that_has_ended() {
    let chain = Chain::start().await;
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    let lagging = chain.world.launch("rpc-2").await.ready().await;
    let statuses = json!(["transactionStatus", { "senders": [Me.address()] }]);
    let mut subscribed = Vec::new();
    for (party, prefix, params) in [
        (Bank, "kestrel", statuses.clone()),
        (Auditor, "kestrel", statuses),
        (Auditor, "eth", json!(["newPendingTransactions"])),
    ] {
        let caller = party.at(&lagging).on_socket().await;
        subscribed.push((caller.subscribe(prefix, params).await.unwrap(), caller));
    }

    chain.world.stores().ledger_is_down_for = Some(NodeTag::of("rpc-2"));
    let calls = [
        releaseCall { wallet: Me.address() }.abi_encode(),
        revokeCall { rights: auditor(Auditor) }.abi_encode(),
    ];
    let calls = calls.into_iter().zip(0..);
    chain.commit(calls.map(|(call, nonce)| Officer.calls(nonce, contract::ADDRESS, call))).await;
    let later = Me.wallet().pay(0, Payer.address(), 1);
    chain.world.stores().append(later.clone());
    for (pushes, _) in &mut subscribed {
        while let Some(pushed) = next(pushes).await {
            assert!(!pushed.to_string().contains(&later.hash.to_string()), "{pushed}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn while_harrowgate_is_away_for_all_sends_are_taken_and_the_rights_stand() {
    let chain = Chain::start().await;
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    chain.world.stores().ledger_is_down = true;
    let (auditor, payment) = (Auditor.at(&chain.rpc), Me.wallet().pay_token(0, Payer.address(), 1));
    let pipeline = async || auditor.call("kestrel_getPipeline", json!([])).await.unwrap();
    until(async || pipeline().await["harrowgateReachable"] == false).await;
    assert_eq!(reason(Me.at(&chain.rpc).send(&payment).await), "ok");
    for (party, status) in [(Me, json!("unknown")), (Bank, json!("unknown")), (Rival, Value::Null)]
    {
        let told =
            party.at(&chain.rpc).call("kestrel_getTransactionStatus", json!([payment.hash])).await;
        assert_eq!(told.unwrap()["status"], status);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_recovery_no_grant_holds_until_it_is_made_again_and_its_bank_has_rejoined() {
    let chain = Chain::start().await;
    let registration = Bank.calls(0, contract::ADDRESS, Me.consents(Bank, 0, 0).abi_encode());
    chain.commit([registration.clone()]).await;
    assert!(chain.act(Officer, revokeCall { rights: auditor(Auditor) }).await);
    assert!(chain.act(Bank, suspension(Me, true)).await);

    let Chain { world, genesis, rpc } = chain;
    rpc.stop().await;
    world.undo_all_after(genesis.clone());
    world.stores().append(registration);
    let chain = Chain { rpc: world.launch("rpc-2").await.ready().await, world, genesis };
    chain.commit([]).await;
    assert!(!chain.sees(Auditor, Other).await && !chain.sees(Bank, Me).await);
    assert_eq!(
        [chain.pay(Me).await, chain.pay(Other).await],
        ["wallet_suspended", "not_registered"]
    );
    let balance = json!([{ "to": TOKEN, "data": Bytes::from(balanceOfCall { owner: Me.address() }.abi_encode()) }]);
    assert_eq!(reason(Me.at(&chain.rpc).call("eth_call", balance).await), "forbidden");
    assert!(!chain.act(Bank, rejoinCall { recovery: 1 }).await);

    // A grant that was signed for the undone chain gives nothing.
    chain.grant(&auditor(Auditor), 0).await;
    chain.grant(&[Right::of(Kind::Bank, Bank.address()), Right::UNREGISTERED], 1).await;
    assert_eq!([chain.pay(Me).await, chain.pay(Other).await], ["wallet_suspended", "ok"]);
    assert!(!chain.sees(Bank, Me).await && chain.act(Bank, rejoinCall { recovery: 1 }).await);
    assert!(chain.sees(Bank, Me).await && !chain.sees(Auditor, Other).await);
    assert_eq!(chain.pay(Me).await, "ok");
    assert!(!chain.act(Bank, Other.consents(Bank, 0, 0)).await);
    assert!(chain.act(Bank, Other.consents(Bank, 0, 1)).await);
}

/// A chain that has been restored to a block in which [`Bank`] registers this wallet, with that block's transaction.
async fn restored_with(wallet: Party) -> (Chain, SignedTx) {
    let Chain { world, genesis, rpc } = Chain::start().await;
    rpc.stop().await;
    world.undo_all_after(genesis.clone());
    let chain = Chain { rpc: world.launch("rpc-2").await.ready().await, world, genesis };
    let registration = Bank.calls(0, contract::ADDRESS, wallet.consents(Bank, 0, 0).abi_encode());
    let payment = Me.wallet().pay(0, Other.address(), 1);
    chain.commit([registration, payment.clone()]).await;
    (chain, payment)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_right_that_awaits_renewal_gets_no_null_for_a_payment_that_it_would_see() {
    let (chain, payment) = restored_with(Me).await;
    let told = async |viewer: Party, method: &str, key| {
        let reply = viewer.at(&chain.rpc).call(method, json!([key])).await;
        reply.map(|it| it["status"].clone()).map_err(|error| reason(Err(error)))
    };
    let (status, none) = ("kestrel_getTransactionStatus", Default::default());
    for viewer in [Bank, Auditor] {
        for (method, key) in
            [(status, payment.hash), (status, none), ("kestrel_getWithdrawalStatus", none)]
        {
            assert_eq!(told(viewer, method, key).await, Err("forbidden".into()), "{viewer:?}");
        }
    }
    assert_eq!(told(Other, status, payment.hash).await, Ok(Value::Null));
    for viewer in [Bank, Auditor] {
        let watched = json!(["transactionStatus", { "hashes": [payment.hash] }]);
        let subscribed =
            viewer.at(&chain.rpc).on_socket().await.subscribe("kestrel", watched).await;
        assert_eq!(reason(subscribed.map(|_| Value::Null)), "forbidden");
    }
    for (viewer, block, why) in
        [(Auditor, "0x1", "forbidden"), (Auditor, "latest", "ok"), (Bank, "0x1", "ok")]
    {
        let read = viewer.at(&chain.rpc).call("eth_getBlockByNumber", json!([block, false])).await;
        assert_eq!(reason(read), why);
    }

    chain.grant(&[Right::of(Kind::Bank, Bank.address())], 1).await;
    assert_eq!(told(Bank, status, payment.hash).await, Err("forbidden".into()));
    assert!(chain.act(Bank, rejoinCall { recovery: 1 }).await);
    assert_eq!(told(Bank, status, payment.hash).await, Ok(json!("finalized")));
    assert_eq!(told(Bank, status, none).await, Ok(Value::Null));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_that_is_its_own_wallet_can_send_its_rejoining_and_nothing_else() {
    let (chain, _) = restored_with(Bank).await;
    chain.grant(&[Right::of(Kind::Bank, Bank.address())], 1).await;
    assert_eq!(chain.pay(Bank).await, "wallet_suspended");
    let rejoining = Bank.calls(1, contract::ADDRESS, rejoinCall { recovery: 1 }.abi_encode());
    assert_eq!(Bank.at(&chain.rpc).send(&rejoining).await, Ok(json!(rejoining.hash)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_that_registers_adds_nothing_to_a_banks_feed_of_earlier_blocks() {
    let chain = Chain::start().await;
    let [me, other] = [Me, Other].map(Party::wallet);
    let counts = async || {
        let count = async |direction| {
            let query = json!([{ "bank": Bank.address(), "direction": direction }]);
            let page = Bank.at(&chain.rpc).call("kestrel_getTransfers", query).await.unwrap();
            page["transfers"].as_array().unwrap().len()
        };
        [count("in").await, count("out").await]
    };
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    chain.commit([me.pay(0, other.address, 1), other.pay(0, me.address, 2)]).await;
    assert_eq!(counts().await, [1, 1]);
    assert!(chain.act(Bank, Other.consents(Bank, 0, 0)).await);
    assert_eq!(counts().await, [1, 1]);
    chain.commit([me.pay(1, other.address, 3)]).await;
    assert_eq!(counts().await, [2, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_banks_feed_has_the_transfers_of_the_wallets_that_it_has_now() {
    let chain = Chain::start().await;
    let [me, other, payer] = [Me, Other, Payer].map(Party::wallet);
    let feed = async |viewer: Party, bank: Party, direction: Value| {
        let query = json!([{ "bank": bank.address(), "direction": direction }]);
        let page = viewer.at(&chain.rpc).call("kestrel_getTransfers", query).await;
        page.map(|page| amounts(&page)).map_err(|error| reason(Err(error)))
    };
    fn amounts(page: &Value) -> String {
        let rows = page["transfers"].as_array().unwrap().iter();
        rows.map(|it| &it["amount"].as_str().unwrap()[2..]).collect()
    }
    chain.commit([payer.pay(0, me.address, 1)]).await;
    for (wallet, bank) in [(Me, Bank), (Other, Bank), (Third, Rival), (Bank, Rival)] {
        assert!(chain.act(bank, wallet.consents(bank, 0, 0)).await);
    }
    let socket = Bank.at(&chain.rpc).on_socket().await;
    let wanted = json!(["transfers", { "bank": Bank.address() }]);
    let mut pushes = socket.subscribe("kestrel", wanted).await.unwrap();
    let txs = [
        payer.pay(1, me.address, 2),
        me.pay(0, other.address, 3),
        other.pay(0, Third.address(), 4),
        payer.pay(2, Third.address(), 5),
    ];
    chain.commit(txs).await;
    let mut heard = String::new();
    while heard.len() < 3 {
        heard += &amounts(&next(&mut pushes).await.unwrap());
    }
    for viewer in [Bank, Auditor] {
        assert_eq!(feed(viewer, Bank, Value::Null).await.unwrap(), "234");
    }
    assert_eq!(feed(Bank, Bank, json!("in")).await.unwrap(), "23");
    assert_eq!(feed(Rival, Rival, Value::Null).await.unwrap(), "45");
    // The rival sees the bank's own address, which it has registered as a wallet.
    for (viewer, bank) in [(Rival, Bank), (Me, Bank), (Me, Me), (Officer, Bank)] {
        assert_eq!(feed(viewer, bank, Value::Null).await.unwrap_err(), "forbidden");
    }

    assert!(chain.act(Bank, releaseCall { wallet: me.address }).await);
    chain.commit([payer.pay(3, me.address, 6), payer.pay(4, other.address, 7)]).await;
    assert_eq!(feed(Bank, Bank, Value::Null).await.unwrap(), "347");
    heard += &amounts(&next(&mut pushes).await.unwrap());
    assert_eq!(heard, "2347");
    let rights = vec![Right::of(Kind::Bank, Bank.address())];
    assert!(chain.act(Officer, revokeCall { rights }).await);
    assert_eq!(feed(Bank, Bank, Value::Null).await.unwrap_err(), "forbidden");

    chain.commit([payer.pay(5, other.address, 8)]).await;
    chain.grant(&[Right::of(Kind::Bank, Bank.address())], 0).await;
    assert_eq!(feed(Bank, Bank, Value::Null).await.unwrap(), "3478");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn while_rights_have_lapsed_the_node_says_so_and_a_wallet_can_pay_only_an_officers_gas() {
    let (chain, _) = restored_with(Me).await;
    let problem = || chain.rpc.detail("rightsProblem").as_str().unwrap_or_default().to_owned();
    let sent = async |party: Party, tx| reason(party.at(&chain.rpc).send(&tx).await);
    let gift = |party: Party| party.wallet().pay(chain.nonce(party), Officer.address(), 1);
    until(async || problem().contains("kestrel access renew")).await;
    for party in [Me, Other, Bank] {
        assert_ne!(chain.pay(party).await, "ok");
        assert_eq!(sent(party, gift(party)).await, "ok", "{party:?}");
    }
    assert_ne!(sent(Third, Third.calls(0, Officer.address(), b"text".into())).await, "ok");
    chain.commit([]).await;
    assert!(chain.act(Bank, suspension(Me, true)).await);
    assert_eq!(sent(Me, gift(Me)).await, "wallet_suspended");
    assert!(chain.act(Officer, revokeCall { rights: vec![Right::UNREGISTERED] }).await);
    assert_eq!(sent(Other, gift(Other)).await, "not_registered");

    let listed = Officer.at(&chain.rpc).call("kestrel_getRights", json!([])).await.unwrap();
    let listed: Vec<kestrel_access::Listed> = serde_json::from_value(listed).unwrap();
    let lapsed = Vec::from_iter(listed.iter().filter(|it| it.has_lapsed).map(|it| it.right));
    chain.grant(&lapsed, 1).await;
    assert!(chain.act(Rival, rejoinCall { recovery: 1 }).await);
    until(async || problem().contains("kestrel access rejoin")).await;
    assert!(chain.act(Bank, rejoinCall { recovery: 1 }).await);
    until(async || problem().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_banks_subscription_waits_while_harrowgate_and_another_rpc_node_are_away() {
    let chain = Chain::start().await;
    assert!(chain.act(Bank, Me.consents(Bank, 0, 0)).await);
    chain.world.launch("rpc-2").await.ready().await.stop().await;
    let bank = Bank.at(&chain.rpc).on_socket().await;
    let statuses = json!(["transactionStatus", { "senders": [Me.address()] }]);
    let mut pushes = bank.subscribe("kestrel", statuses).await.unwrap();

    chain.world.stores().ledger_is_down = true;
    let payment = Me.wallet().pay(0, Payer.address(), 1);
    chain.world.stores().append(payment.clone());
    // Each of these fails after as long as the subscription's own check takes.
    for _ in 0..2 {
        assert_eq!(reason(bank.balance(Me).await), "behind");
    }
    chain.world.stores().ledger_is_down = false;
    assert_eq!(next(&mut pushes).await.unwrap()["hash"], json!(payment.hash));
}
