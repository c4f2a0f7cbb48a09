//! A flood of tokens, each of which costs a private chain's first node a recovery.

use std::net::IpAddr;

use futures::future::join_all;
use kestrel_access::token::HEADER;
use serde_json::json;

use super::{Flooder, TIMEOUT};
use crate::client::Tokens;

const ADDRESS: [u8; 4] = [127, 0, 0, 3];
/// The hex digits of a token up to the end of its signature's first number.
const FIRST_NUMBER_END: usize = 66;

impl Flooder<'_> {
    /// Half of all numbers give a signature of some key, and the rest of none.
    pub(super) async fn forge_tokens(&self) {
        let http = reqwest::Client::builder().local_address(IpAddr::from(ADDRESS)).no_proxy();
        let tokens = Tokens::of(&self.api.cluster);
        let (Ok(http), Some(token)) = (http.build(), tokens.auditors()) else {
            return self.count("could not start");
        };
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "eth_accounts" });
        let post = async || {
            let [high, low] = rand::random::<[u128; 2]>();
            let forged = format!("{high:032x}{low:032x}{}", &token[FIRST_NUMBER_END..]);
            let request = http.post(self.api.rpc.url(0)).header(HEADER, forged).json(&call);
            let reply = request.timeout(TIMEOUT).send().await?;
            let status = reply.status();
            reply.bytes().await.map(|_| status)
        };
        let keep = async |_| loop {
            self.count(post().await.as_ref().map_or("no answer", |status| status.as_str()));
            tokio::task::yield_now().await;
        };
        join_all((0..self.per_s).map(keep)).await;
    }
}
