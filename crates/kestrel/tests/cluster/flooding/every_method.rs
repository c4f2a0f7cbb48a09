//! Each method of both public ports gets the largest request that is allowed, from a client that
//! waits for its answer, one that hangs up, and one that never reads.

use kestrel_node::cluster::ClusterNode;
use kestrel_protocol::{Role, genesis::BulkWallets};
use reqwest::StatusCode;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};

use super::{first, peak_mib};
use crate::harness::{Devnet, eventually, pay};

const RPC_WITH_PARAMS: &str = "eth_call eth_createAccessList eth_estimateGas eth_feeHistory \
    eth_getBalance eth_getBlockByHash eth_getBlockByNumber eth_getBlockReceipts \
    eth_getBlockTransactionCountByHash eth_getBlockTransactionCountByNumber eth_getCode \
    eth_getFilterChanges eth_getFilterLogs eth_getLogs eth_getProof eth_getStorageAt \
    eth_getTransactionByBlockHashAndIndex eth_getTransactionByBlockNumberAndIndex \
    eth_getTransactionByHash eth_getTransactionCount eth_getTransactionReceipt eth_newFilter \
    eth_sendRawTransaction eth_uninstallFilter kestrel_getBlockStatus kestrel_getStory \
    kestrel_getTransactionStatus kestrel_getWithdrawalStatus eth_simulateV1";
const RPC_WITHOUT_PARAMS: &str = "eth_accounts eth_baseFee eth_blobBaseFee eth_blockNumber \
    eth_chainId eth_coinbase eth_gasPrice eth_maxPriorityFeePerGas eth_newBlockFilter \
    eth_newPendingTransactionFilter eth_syncing kestrel_checkHead kestrel_getGeneration \
    kestrel_getOverview kestrel_getPipeline kestrel_getRecovery net_listening net_version \
    web3_clientVersion";
const RPC_OF_SOCKETS: &str = "eth_subscribe eth_unsubscribe kestrel_subscribe kestrel_unsubscribe";
const OF_BANKS: &str = "getHead getParty getAllocation getDeposit getWithdrawal getBalance \
    getUpdates listAllocations createAllocation acceptAllocation withdrawAcceptance \
    topUpAllocation reduceAllocation revokeAllocation createDeposit cancelDeposit";
const OF_THE_OPERATOR: &str = "getConfirmers getCommit getBacking listBanks listBars freezeBank \
    unfreezeBank setConfirmer removeConfirmer rotateToken liftBar";

/// The default budgets for one client's requests and replies, and as much again for their copies.
const MOST_GROWTH_MIB: u64 = 2 * (64 + 256);
const NEEDS_A_SOCKET: &str = "need a WebSocket";

struct Port {
    node: ClusterNode,
    request_bytes: usize,
    http: reqwest::Client,
    never_read: Vec<TcpStream>,
    mib_before: u64,
}

impl Port {
    fn new(node: ClusterNode, request_bytes: usize) -> Self {
        Self {
            mib_before: peak_mib(&node),
            node,
            request_bytes,
            http: reqwest::Client::new(),
            never_read: Vec::new(),
        }
    }

    /// Parameters that fill a request, with values that would take a hundred times as much if
    /// parsed. Those take long even to skip, so after a port's first method most is one string.
    fn largest(&self) -> String {
        let room = self.request_bytes - 200;
        let dense_bytes = if self.never_read.is_empty() { room } else { 1 << 19 };
        let (values, text) =
            (r#"{"":{"":0}},"#.repeat(dense_bytes / 12), "a".repeat(room - dense_bytes));
        match self.node.role {
            Role::Ledger => format!(r#"[{values}{{"":"{text}"}}]"#),
            _ => format!(r#"[{{"unknown":[{values}"{text}"]}}]"#),
        }
    }

    /// Sends a request, and leaves the answer unread.
    async fn send(&self, token: &str, body: &str, is_socket: bool) -> TcpStream {
        let address = self.node.url.as_ref().unwrap().trim_start_matches("http://");
        let mut stream = BufReader::new(TcpStream::connect(address).await.unwrap());
        let start = format!("/ HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {token}\r\n");
        let head = if is_socket {
            let upgrade = format!(
                "GET {start}upgrade: websocket\r\nconnection: upgrade\r\n\
                 sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
            );
            stream.write_all(upgrade.as_bytes()).await.unwrap();
            let mut reply = String::new();
            while !reply.ends_with("\r\n\r\n") {
                assert!(stream.read_line(&mut reply).await.unwrap() > 0, "{reply}");
            }
            // One text frame, with a mask of zero.
            [&[0x81, 0xff][..], &(body.len() as u64).to_be_bytes(), &[0; 4]].concat()
        } else {
            let length = body.len();
            format!(
                "POST {start}content-type: application/json\r\ncontent-length: {length}\r\n\r\n"
            )
            .into_bytes()
        };
        stream.write_all(&head).await.unwrap();
        stream.write_all(body.as_bytes()).await.unwrap();
        stream.into_inner()
    }

    /// With no `refusal`, the method ignores its parameters and gives a result.
    async fn try_method(&mut self, token: &str, method: &str, refusal: Option<&str>) {
        let call = |id: &str, params: &str| {
            format!(r#"{{"jsonrpc":"2.0","id":"{id}","method":"{method}","params":{params}}}"#)
        };
        let (largest, long_reply) = (call("", &self.largest()), call(&"a".repeat(1 << 19), "[]"));
        drop(self.send(token, &largest, true).await);
        drop(self.send(token, &long_reply, false).await);
        for is_socket in [false, true] {
            self.never_read.push(self.send(token, &long_reply, is_socket).await);
        }
        let post = self.http.post(self.node.url.as_ref().unwrap()).bearer_auth(token);
        let post = post.header("content-type", "application/json").body(largest);
        // While other requests wait for memory, a sender that stalls for 250 ms is told to repeat.
        let in_time = async || {
            let reply = post.try_clone().unwrap().send().await.unwrap();
            let (status, text) = (reply.status(), reply.text().await.unwrap());
            if status == StatusCode::REQUEST_TIMEOUT {
                println!("{method}: {text}");
                return None;
            }
            Some(
                serde_json::from_str(&text).unwrap_or_else(|_| panic!("{method}: {status} {text}")),
            )
        };
        let reply: Value = eventually("a request arrive in time", in_time).await;
        let grown = peak_mib(&self.node) - self.mib_before;
        assert!(grown < MOST_GROWTH_MIB, "it had grown by {grown} MiB after {method}");
        let message = reply["error"]["message"].as_str();
        match refusal {
            Some(words) => {
                assert!(message.is_some_and(|it| it.contains(words)), "{method}: {reply}")
            }
            None => assert_eq!(message, None, "{method}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_method_lets_a_client_fill_a_nodes_memory_or_keep_others_out() {
    let devnet = Devnet::start(&[]).await;
    let mut cluster = (*devnet.client.cluster).clone();
    cluster.rpc.truncate(1);
    cluster.ledger.truncate(1);
    let other = kestrel::client::Client::new(cluster.clone()).unwrap();
    let rpc = async {
        let mut port = Port::new(first(&devnet, Role::Rpc), 16 << 20);
        for (methods, refusal) in [
            (RPC_WITH_PARAMS, Some("32768 values")),
            (RPC_WITHOUT_PARAMS, None),
            (RPC_OF_SOCKETS, Some(NEEDS_A_SOCKET)),
        ] {
            for method in methods.split(' ') {
                port.try_method("", method, refusal).await;
            }
            pay(&other, BulkWallets::dev_key(0), cluster.operator).await;
        }
    };
    let ledger = async {
        let mut port = Port::new(first(&devnet, Role::Ledger), 32 << 20);
        for (methods, token, refusal) in [
            (OF_BANKS, &cluster.banks[0].token, "one object"),
            (OF_THE_OPERATOR, &cluster.operator_token, "one object"),
            ("commit", &cluster.builder_token, "one object"),
            ("subscribeUpdates unsubscribeUpdates", &cluster.banks[0].token, NEEDS_A_SOCKET),
        ] {
            for method in methods.split(' ') {
                port.try_method(token, &format!("harrowgate_{method}"), Some(refusal)).await;
            }
            let deposit = json!({ "wallet": cluster.operator, "amount": "0x1" });
            let bank = &cluster.banks[1].token;
            other.command::<Value>(bank, "harrowgate_createDeposit", deposit).await.unwrap();
        }
    };
    tokio::join!(rpc, ledger);
}
