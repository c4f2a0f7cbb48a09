//! What a port does with a missing, a bad and an expiring token.

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_missing_expired_or_foreign_token_gets_401_and_the_port_has_no_metrics() {
    let (chain, http) = (Chain::start().await, reqwest::Client::new());
    let front = chain.world.front("front-1", 1).await;
    let (key, own_clock_s) = (BulkWallets::dev_key(Me as u64), kestrel_net::unix_ms() / 1_000);
    let made = |chain_id, issued_s| {
        Token::sign(key, chain_id, issued_s, Duration::from_secs(3_600)).unwrap().to_string()
    };
    let good = made(CHAIN_ID, 0);
    let unsigned = format!("0x{}{}", "00".repeat(65), &good[132..]);
    for node in [&chain.rpc, &front] {
        let status = async |post: reqwest::RequestBuilder, methods: &[&str]| {
            let batch = Vec::from_iter(methods.iter().map(|it| request(0, it, json!([]))));
            let reply = post.json(&batch).send().await.unwrap();
            let (status, replies) = (reply.status().as_u16(), reply.json::<Value>().await.unwrap());
            assert_eq!(replies[0]["error"]["data"]["reason"] == "unauthenticated", status == 401);
            status
        };
        let (post, head) = (|| http.post(&node.url), &["eth_chainId", "eth_blockNumber"]);
        assert_eq!(status(post(), &["eth_chainId", "net_version"]).await, 200);
        assert_eq!(status(post().header(HEADER, &good), head).await, 200);
        assert_eq!(status(post().bearer_auth(&good), head).await, 200);
        assert_eq!(status(post(), head).await, 401);
        assert_eq!(status(post().query(&[("token", &good)]), head).await, 401);
        for bad in [
            made(CHAIN_ID + 1, 0),
            made(CHAIN_ID, own_clock_s),
            Me.token(Duration::ZERO),
            unsigned.clone(),
            "0xzz".into(),
        ] {
            assert_eq!(status(post().header(HEADER, &bad), &["eth_chainId"]).await, 401);
        }

        let url = node.url.replace("http", "ws");
        assert!(WsClientBuilder::default().build(format!("{url}?token={unsigned}")).await.is_err());
        let socket = Some(WsClientBuilder::default().build(url).await.unwrap());
        let stranger = Caller { socket, ..Me.at(node) };
        assert_eq!(reason(stranger.balance(Me).await), "unauthenticated");
        assert!(stranger.subscribe("eth", json!(["newHeads"])).await.is_err());
        for (path, is_served) in
            [("ready", true), ("", true), ("metrics", false), ("status", false)]
        {
            let page = http.get(format!("{}/{path}", node.url.trim_end_matches('/'))).send().await;
            assert_eq!(page.unwrap().status().is_success(), is_served, "{path}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_socket_closes_when_its_token_expires() {
    let chain = Chain::start().await;
    let life = Duration::from_secs(chain.world.stores().clock_ms() / 1_000 + 3);
    let brief = Caller { token: Me.token(life), ..Me.at(&chain.rpc) };
    let brief = brief.on_socket().await;
    let mut heads = brief.subscribe("eth", json!(["newHeads"])).await.unwrap();
    assert_eq!(next(&mut heads).await, None);
    assert!(!brief.socket.unwrap().is_connected());
}
