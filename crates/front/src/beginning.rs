//! The calls with which stock wallets begin a payment. In an overload they give way to all others.
//!
//! Turning a wallet away must cost far less than serving it, counting all that its library does next.
//! After a fill has failed, viem asks for the nonce, the latest block and the tip. Given the prices, it
//! asks only for the nonce, so at the URL for wallets that is what a fill gets. A payment is also judged
//! only once: its next call fares as its first did.

use std::{sync::Arc, time::Duration};

use alloy_primitives::Address;
use jsonrpsee::types::ErrorObjectOwned;
use kestrel_admission::{
    Busy, Client, Recent, Request, Turnstile,
    jsonrpc::{Encoded, Methods, Params},
};
use kestrel_node::{
    Health,
    problems::{CROWDED, PATIENCE, Spell},
};
use kestrel_rpc_types::{
    backend::Backend,
    error::{Error, is_crowded},
    methods::{ESTIMATE, FILL},
    params::Args,
    prices::{cap_for, suggested_tip},
};
use parking_lot::Mutex;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::value::RawValue;
use tokio::time::Instant;

const NONCE: &str = "eth_getTransactionCount";
/// A payment's next call comes within this of the decision on its first.
const NEXT_CALL_TIME: Duration = Duration::from_secs(2);
const REPORT_GAP: Duration = Duration::from_secs(1);
/// Longer parameters are not parsed here, so that a refusal stays cheap.
const PARSED_BYTES: usize = 4 << 10;

pub fn add_beginnings(table: &mut Methods, backend: &Arc<dyn Backend>, newcomers: &Arc<Newcomers>) {
    let crowded = ErrorObjectOwned::from(Error::Crowded);
    for method in [FILL, NONCE, ESTIMATE] {
        let shared = Arc::new((backend.clone(), newcomers.clone(), crowded.clone()));
        table.add(method, move |request, call| {
            let shared = shared.clone();
            async move {
                let (backend, newcomers, crowded) = &*shared;
                let refusal = match newcomers.let_in(&request, method, &call).await {
                    Ok(()) => {
                        match backend.read(&request, method, vec![call.clone()]).await.remove(0) {
                            Err(error) if is_crowded(&error) => {
                                newcomers.refuse_late(&request, method, &call)
                            }
                            answer => return answer,
                        }
                    }
                    Err(refusal) => refusal,
                };
                match refusal {
                    Refusal::WithPrices => {
                        let params = backend.params();
                        Ok(prices_alone(params.chain_id, suggested_tip(&params)))
                    }
                    Refusal::Outright => Err(crowded.clone()),
                }
            }
        });
    }
}

type Decisions = Recent<(Client, Address), Option<(Decision, Instant)>>;

pub struct Newcomers {
    pub turnstile: Turnstile,
    /// While the turnstile is shedding, what each sender's next call is to get.
    decided: Mutex<Decisions>,
}

#[derive(Clone, Copy)]
enum Decision {
    /// A call of this method has passed, so one of the other may.
    Passed(&'static str),
    /// A fill was refused. It binds no lighter caller, or one user of an address could keep another out.
    Refused { rank: u8 },
}

#[derive(Debug, PartialEq)]
enum Refusal {
    Outright,
    WithPrices,
}

/// What matters here of a call's first parameter.
#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Payment {
    from: Address,
    r#type: Option<IgnoredAny>,
    gas_price: Option<IgnoredAny>,
    max_fee_per_gas: Option<IgnoredAny>,
    max_priority_fee_per_gas: Option<IgnoredAny>,
    authorization_list: Option<IgnoredAny>,
}

impl Newcomers {
    pub fn new(longest_wait: Duration) -> Self {
        Self { turnstile: Turnstile::new("new_payments", longest_wait), decided: Mutex::default() }
    }

    /// Tells the operator while wallets are being turned away. It never returns.
    pub async fn report(self: Arc<Self>, health: Health) {
        let mut crowd = Spell::default();
        loop {
            let lasts =
                crowd.lasts(self.turnstile.is_shedding(), PATIENCE, Instant::now().into_std());
            health.set(CROWDED, lasts.then_some("more wallets come than one node can serve"));
            tokio::time::sleep(REPORT_GAP).await;
        }
    }

    async fn let_in(
        &self,
        request: &Request,
        method: &'static str,
        call: &Params,
    ) -> Result<(), Refusal> {
        if method != FILL
            && self.turnstile.is_shedding()
            && let Some(Payment { from, .. }) = Payment::of(method, call)
        {
            match self.replace(request, from, None) {
                Some(Decision::Passed(first)) if first != method => return Ok(()),
                Some(Decision::Refused { rank }) if rank <= request.rank() + 1 => {
                    return Err(Refusal::Outright);
                }
                _ => {}
            }
        }
        self.turnstile.pass(request).await.map_err(|Busy| self.refuse(request, method, call))?;
        if method != FILL
            && self.turnstile.is_shedding()
            && let Some(Payment { from, .. }) = Payment::of(method, call)
        {
            self.replace(request, from, Some(Decision::Passed(method)));
        }
        Ok(())
    }

    /// For a call that passed here, and that the rpc node behind this front has turned away.
    fn refuse_late(&self, request: &Request, method: &str, call: &Params) -> Refusal {
        self.turnstile.note_shed(request);
        self.refuse(request, method, call)
    }

    fn refuse(&self, request: &Request, method: &str, call: &Params) -> Refusal {
        let Some(payment) = (method == FILL).then(|| Payment::of(method, call)).flatten() else {
            return Refusal::Outright;
        };
        self.replace(request, payment.from, Some(Decision::Refused { rank: request.rank() }));
        let takes_prices = request.patient_path.is_some() && payment.leaves_prices_open();
        if takes_prices { Refusal::WithPrices } else { Refusal::Outright }
    }

    /// Gives the decision that stood.
    fn replace(&self, request: &Request, from: Address, new: Option<Decision>) -> Option<Decision> {
        let (mut decided, key, now) = (self.decided.lock(), (request.client, from), Instant::now());
        let old = decided.get(&key).flatten();
        if old.is_some() || new.is_some() {
            decided.insert(key, new.map(|decision| (decision, now)));
        }
        old.filter(|(_, at)| now - *at < NEXT_CALL_TIME).map(|(decision, _)| decision)
    }
}

impl Payment {
    fn of(method: &str, call: &Params) -> Option<Self> {
        call.as_str().filter(|text| text.len() <= PARSED_BYTES)?;
        match method {
            NONCE => Some(Self { from: Args::new(call).required("").ok()?, ..Self::default() }),
            _ => Args::new(call).required("").ok(),
        }
    }

    /// Whether a whole fill would make it of type 2, at the suggested prices.
    fn leaves_prices_open(&self) -> bool {
        let prices = [self.gas_price, self.max_fee_per_gas, self.max_priority_fee_per_gas];
        prices.iter().chain([&self.r#type, &self.authorization_list]).all(Option::is_none)
    }
}

/// It has no gas, so a program that signs it as it is cannot pay by mistake.
fn prices_alone(chain_id: u64, tip: u128) -> Encoded {
    let fields = format!(
        r#"{{"overloaded":true,"tx":{{"type":"0x2","chainId":"{chain_id:#x}","maxFeePerGas":"{:#x}","maxPriorityFeePerGas":"{tip:#x}"}}}}"#,
        cap_for(tip)
    );
    RawValue::from_string(fields).expect("it is JSON").into()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use kestrel_admission::Caller;
    use kestrel_rpc_types::limits::BEGINNING_TIME;
    use serde_json::{Value, json};

    use super::*;

    const PAYER: Address = Address::repeat_byte(1);
    const OTHER: Address = Address::repeat_byte(2);

    fn at(path: Option<&'static str>) -> Request {
        let mut caller = Caller::default();
        caller.patient_path = path;
        caller.into()
    }

    fn call(first: Value) -> Params {
        jsonrpsee::types::Params::new(Some(&json!([first]).to_string())).into_owned()
    }

    /// It has refused a call, and its line is full of callers as light as a new one, until the test waits.
    async fn crowded() -> Newcomers {
        let newcomers = Newcomers::new(Duration::ZERO);
        let fill_line = || {
            (0..1_000).for_each(|_| _ = newcomers.turnstile.pass(&Caller::default()).now_or_never())
        };
        fill_line();
        assert!(newcomers.turnstile.pass(&Caller::default()).await.is_err());
        fill_line();
        newcomers
    }

    #[test]
    fn the_prices_alone_are_as_the_tests_of_real_clients_play_them() {
        let parse = |text| serde_json::from_str::<Value>(text).unwrap();
        let written = prices_alone(7_447, 1_000_000_000);
        assert_eq!(parse(written.get()), parse(include_str!("prices-alone.json")));
    }

    #[tokio::test]
    async fn only_some_of_a_crowd_begin_their_payments_at_once_at_the_plain_url_too() {
        let (newcomers, fill) = (Newcomers::new(BEGINNING_TIME), call(json!({ "from": PAYER })));
        let begin = |_| newcomers.let_in(&at(None), FILL, &fill).now_or_never();
        assert_eq!((0..1_000).filter_map(begin).count(), 32);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_has_a_problem_once_it_has_turned_wallets_away_for_a_while() {
        let newcomers = Arc::new(Newcomers::new(BEGINNING_TIME));
        let health = Health::new("front-1", kestrel_protocol::Role::Front);
        tokio::spawn(newcomers.clone().report(health.clone()));
        for second in 0..20 {
            if second < 14 {
                newcomers.turnstile.note_shed(&Caller::default());
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            let has_problem = health.status().details.contains_key(CROWDED);
            assert!(has_problem == (11..14).contains(&second) || [9, 10, 14, 15].contains(&second));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_fill_gets_prices_only_at_the_url_for_wallets_and_if_it_names_none() {
        let newcomers = crowded().await;
        for (path, fields, refusal) in [
            (Some("/wallet"), json!({ "from": PAYER, "nonce": "0x1" }), Refusal::WithPrices),
            (None, json!({ "from": PAYER }), Refusal::Outright),
            (Some("/wallet"), json!({ "to": PAYER }), Refusal::Outright),
            (Some("/wallet"), json!({ "from": PAYER, "type": "0x0" }), Refusal::Outright),
            (Some("/wallet"), json!({ "from": PAYER, "gasPrice": "0x1" }), Refusal::Outright),
            (Some("/wallet"), json!({ "from": PAYER, "maxFeePerGas": "0x1" }), Refusal::Outright),
            (Some("/wallet"), json!({ "from": PAYER, "authorizationList": [] }), Refusal::Outright),
        ] {
            let answer = newcomers.let_in(&at(path), FILL, &call(fields.clone())).now_or_never();
            assert_eq!(answer, Some(Err(refusal)), "{fields}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_call_after_a_refused_fill_is_refused_once_even_if_there_is_room_by_then() {
        let (newcomers, request) = (crowded().await, at(None));
        assert!(newcomers.let_in(&request, FILL, &call(json!({ "from": PAYER }))).await.is_err());
        while newcomers.turnstile.pass(&Caller::default()).await.is_err() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let nonce = async |of| newcomers.let_in(&request, NONCE, &call(json!(of))).await;
        assert_eq!([nonce(OTHER).await, nonce(PAYER).await], [Ok(()), Err(Refusal::Outright)]);
        assert_eq!(nonce(PAYER).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_fill_that_an_rpc_node_turns_away_is_refused_as_here_and_so_is_the_next_payment() {
        let (newcomers, request) = (Newcomers::new(BEGINNING_TIME), at(Some("/wallet")));
        let fill = |from| call(json!({ "from": from }));
        assert_eq!(newcomers.refuse_late(&request, FILL, &fill(PAYER)), Refusal::WithPrices);
        assert_eq!(newcomers.let_in(&request, FILL, &fill(OTHER)).await, Err(Refusal::WithPrices));
        tokio::time::advance(NEXT_CALL_TIME / 2).await;
        let nonce = newcomers.let_in(&request, NONCE, &call(json!(PAYER))).await;
        assert_eq!(nonce, Err(Refusal::Outright));
        assert_eq!(newcomers.let_in(&request, FILL, &fill(PAYER)).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_payment_that_has_its_nonce_gets_one_estimate_past_a_full_line() {
        let (newcomers, request) = (crowded().await, at(None));
        while newcomers.let_in(&request, NONCE, &call(json!(PAYER))).await.is_err() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        (0..1_000).for_each(|_| _ = newcomers.turnstile.pass(&Caller::default()).now_or_never());
        let estimate = |from| {
            newcomers.let_in(&request, ESTIMATE, &call(json!({ "from": from }))).now_or_never()
        };
        let refused = || Some(Err(Refusal::Outright));
        assert_eq!([OTHER, PAYER, PAYER].map(estimate), [refused(), Some(Ok(())), refused()]);
    }
}
