//! `kestrel-alloy-example pay|pay-stock|call TRANSACTIONS URL...`, with the key in `PRIVATE_KEY`.
//!
//! TRANSACTIONS is a JSON list. They are done in turn, and each prints one line.

use std::{env, error::Error};

use alloy::{
    network::EthereumWallet,
    providers::{Provider, ProviderBuilder},
    rpc::types::TransactionRequest,
    signers::local::PrivateKeySigner,
    transports::http::reqwest::Url,
};
use kestrel_alloy_example::{connect, deliver, outcome, sign};

type Line = Result<String, Box<dyn Error + Send + Sync>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [command, transactions, urls @ ..] = &Vec::from_iter(env::args().skip(1))[..] else {
        return Err("give a command, a JSON list of transactions, and URLs".into());
    };
    let transactions: Vec<TransactionRequest> = serde_json::from_str(transactions)?;
    let urls = urls.iter().map(|url| url.parse()).collect::<Result<Vec<Url>, _>>()?;
    let wallet = EthereumWallet::from(env::var("PRIVATE_KEY")?.parse::<PrivateKeySigner>()?);
    let first_url = urls.first().ok_or("give at least one URL")?.clone();
    let stock = ProviderBuilder::new().wallet(wallet.clone()).connect_http(first_url);
    let provider = connect(urls);
    let run = async |transaction| -> Line {
        Ok(match command.as_str() {
            "pay" => {
                let signed = sign(&provider, &wallet, transaction).await?;
                format!("{:?}", outcome(&provider, deliver(&provider, &signed).await?).await)
            }
            // For comparison, alloy as it comes. It is right while nothing fails.
            "pay-stock" => {
                let receipt = stock.send_transaction(transaction).await?.get_receipt().await?;
                receipt.status().to_string()
            }
            "call" => provider.call(transaction).await?.to_string(),
            _ => return Err("the commands are pay, pay-stock and call".into()),
        })
    };
    for transaction in transactions {
        println!("{}", run(transaction).await.unwrap_or_else(|error| format!("failed: {error}")));
    }
    Ok(())
}
