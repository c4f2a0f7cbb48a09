//! What a node lets go of.

use crate::world::{World, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_frees_the_state_that_it_started_from() {
    let (world, rpc) = World::start().await;
    until(async || rpc.detail("holdsStartingState") == true).await;
    for _ in 0..128 {
        let block = world.stores().propose();
        world.stores().commit(&block);
    }
    world.checkpoint(&rpc).await;
    until(async || {
        world.finalize(&rpc).await;
        rpc.detail("holdsStartingState").is_null()
    })
    .await;
}
