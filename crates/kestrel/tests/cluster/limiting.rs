//! The log takes an amended limit from Harrowgate by any replica that reaches it.

use kestrel_faults::{Control, Fault};
use kestrel_protocol::Role;

use crate::{
    amending::change,
    harness::{Devnet, eventually},
};

#[tokio::test]
async fn an_amended_backlog_holds_although_the_logs_leader_is_cut_off_from_harrowgate() {
    let net = Devnet::start(&["--faults"]).await;
    let leader = net.node(&net.leader(Role::Log).await);
    let control = Control::beside(&leader.config);
    control.add("test", &Fault::cut(["ledger-1", "ledger-2", "ledger-3"])).unwrap();
    assert!(control.apply().await.unwrap());
    change(&net, "amend --backlog-records 123456").await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    eventually("the log has the new limit", async || {
        let metrics = http.get(format!("{}/metrics", leader.ops)).send().await.ok()?.text().await;
        let is_new = |line: &str| {
            line.starts_with("kestrel_log_backlog_limit_records") && line.ends_with(" 123456")
        };
        metrics.ok()?.lines().any(is_new).then_some(())
    })
    .await;
}
