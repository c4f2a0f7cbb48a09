//! A repeat of a rotation gets its first result, although it could not be made again.

use kestrel_protocol::Role;
use nix::sys::signal::Signal;

use crate::harness::Devnet;

#[tokio::test]
async fn a_repeated_rotation_of_the_provers_key_needs_no_prover() {
    let net = Devnet::start(&[]).await;
    let rotate = ["operator", "rotate-key", "prover", "--command-id", "once"];
    let first = net.run(&rotate).await.succeeded();
    net.client.cluster.of_role(Role::Prover).for_each(|it| net.signal(&it.name, Signal::SIGSTOP));
    assert_eq!(net.run(&rotate).await.succeeded(), first);
}

#[tokio::test]
async fn a_repeated_rotation_of_ones_own_token_is_sent_with_the_new_one() {
    let net = Devnet::start(&[]).await;
    for line in [
        "bank --as bank-01 rotate-token --new-token-file bank --command-id once",
        "operator rotate-token operator --new-token-file own --command-id once",
    ] {
        let rotate = Vec::from_iter(line.split(' '));
        let first = net.run(&rotate).await.succeeded();
        assert_eq!(net.run(&rotate).await.succeeded(), first);
        net.run(&rotate[..rotate.len() - 2]).await.failed_naming(&["unauthenticated"]);
    }
}
