//! Honest clients that pay at a modest rate. However the load overloads a node, it should take
//! every one of their payments.

use std::{net::IpAddr, time::Duration};

use alloy_consensus::TxEip1559;
use alloy_primitives::B256;
use futures::future::join_all;
use serde_json::json;

use super::{BATCHES_PER_S, Flooder, TIMEOUT, UNANSWERED};
use crate::{client::Endpoints, play::dev_address};

const ADDRESSES: [(&str, [u8; 4]); 2] =
    [("at the load's address", [127, 0, 0, 1]), ("at its own address", [127, 0, 0, 2])];
const PROMPT: Duration = Duration::from_millis(500);

impl Flooder<'_> {
    pub(super) async fn stand_by(&self) {
        let pay = async |(wallet, (name, address)): (u64, (&str, [u8; 4]))| {
            let count = |answer: &str| self.count(&format!("{name}: {answer}"));
            if self.pay_steadily(wallet, address.into(), count).await.is_err() {
                count("could not start");
            }
        };
        join_all((self.wallet..).zip(ADDRESSES).map(pay)).await;
    }

    /// Sends one payment at a time to the first node, and the same bytes until they are taken.
    async fn pay_steadily(
        &self,
        wallet: u64,
        address: IpAddr,
        count: impl Fn(&str),
    ) -> anyhow::Result<()> {
        let http = reqwest::Client::builder().local_address(address).no_proxy().build()?;
        let node = Endpoints::new(http, &[self.api.rpc.url(0).to_owned()])?;
        let node = node.with_tokens(crate::client::Tokens::of(&self.api.cluster));
        let mut nonce = self.pending_nonces(&[dev_address(wallet)]).await?[0];
        let mut beat = tokio::time::interval(Duration::from_secs(1) / BATCHES_PER_S);
        beat.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        loop {
            beat.tick().await;
            let payment = TxEip1559 { gas_limit: 21_000, ..self.blank(nonce) };
            let body = json!([self.signed(0, wallet, &payment)]).to_string().into();
            let asked = self.api.clock.now();
            let Ok(replies) = node.post::<B256>(0, None, (body, 1), TIMEOUT).await else {
                count(UNANSWERED);
                continue;
            };
            let is_prompt = self.api.clock.now() - asked <= PROMPT;
            match replies[0].error.as_ref().filter(|error| !error.is_already_known()) {
                Some(error) => count(error.brief()),
                None => {
                    nonce += 1;
                    count(if is_prompt { "accepted" } else { "accepted after over 0.5 s" });
                }
            }
        }
    }
}
