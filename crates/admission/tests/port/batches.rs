//! What a batch may hold while its calls run.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use kestrel_admission::{Budget, Reserve, Resource, Shape, jsonrpc::Methods};
use serde_json::{Value, json, value::to_raw_value};
use tokio::sync::{Semaphore, mpsc};

use crate::{LIMITS, Port, call, text};

const ONE_AT_A_TIME: Shape = Shape {
    name: "test",
    resource: Resource::Memory,
    capacity: 1,
    client_share: 1,
    reserve: Reserve::NONE,
    longest_wait: Duration::from_secs(1),
};

fn batch(method: &str) -> Value {
    Value::from_iter((0..LIMITS.batch_calls as u32).map(|id| call(id, method, json!([]))))
}

fn results(replies: &Value) -> Vec<&Value> {
    replies.as_array().unwrap().iter().filter_map(|reply| reply.get("result")).collect()
}

#[tokio::test]
async fn a_batch_of_long_calls_lets_other_tasks_have_the_thread_and_keeps_its_order() {
    let (others_ran, started) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let mut methods = Methods::default();
    methods.add("long", move |_, _| {
        std::thread::sleep(Duration::from_millis(10));
        let seen = to_raw_value(&[started.fetch_add(1, SeqCst), others_ran.load(SeqCst)]);
        let others_ran = others_ran.clone();
        let other = tokio::spawn(async move { others_ran.fetch_add(1, SeqCst) });
        async move { other.await.map(|_| Ok(seen.unwrap())).unwrap() }
    });
    let port = Port::serving(methods, json!({}), None).await;
    let replies = port.post("", batch("long")).await.reply().await;
    let expected = Value::from_iter((0..LIMITS.batch_calls).map(|at| json!([at, at])));
    assert_eq!(json!(results(&replies)), expected);
}

#[tokio::test]
async fn a_batch_stops_making_replies_that_it_cannot_send() {
    let (made, mut methods) = (Arc::new(AtomicUsize::new(0)), Methods::default());
    let count = made.clone();
    methods.add("large", move |_, _| {
        count.fetch_add(1, SeqCst);
        std::future::ready(Ok(text(LIMITS.response_bytes * 2 / 3)))
    });
    let port = Port::serving(methods, json!({}), None).await;
    let replies = port.post("", batch("large")).await.reply().await;
    assert_eq!((results(&replies).len(), made.load(SeqCst)), (1, 2));
    assert_eq!(replies[LIMITS.batch_calls - 1]["error"]["code"], -32005);
}

#[tokio::test]
async fn a_batch_that_waits_only_behind_itself_is_not_busy() {
    assert_not_busy_if_each_call_takes(1).await;
}

/// Every call has its first turn before any has its second, so for long none gets a result.
#[tokio::test]
async fn a_batch_whose_calls_take_several_turns_is_not_busy() {
    assert_not_busy_if_each_call_takes(2).await;
}

async fn assert_not_busy_if_each_call_takes(turns: usize) {
    let (threads, mut methods) = (Budget::new(ONE_AT_A_TIME), Methods::default());
    let [taken, ended] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    methods.add("slow", move |request, _| {
        let (threads, taken, ended) = (threads.clone(), taken.clone(), ended.clone());
        async move {
            let mut left = turns;
            while left > 0
                && let Ok(_turn) = threads.take(&request, 1).await
            {
                left -= 1;
                // The clock is the test's own from the first call to the last.
                if taken.fetch_add(1, SeqCst) == 0 {
                    tokio::time::pause();
                }
                tokio::time::sleep(ONE_AT_A_TIME.longest_wait / 4).await;
            }
            if ended.fetch_add(1, SeqCst) + 1 == LIMITS.batch_calls {
                tokio::time::resume();
            }
            Ok(to_raw_value(&(left == 0)).unwrap())
        }
    });
    let port = Port::serving(methods, json!({}), None).await;
    let replies = port.post("", batch("slow")).await.reply().await;
    assert_eq!(results(&replies), [true; LIMITS.batch_calls]);
}

#[tokio::test]
async fn a_batch_gives_back_the_turn_of_its_writes_while_a_read_goes_on() {
    let (mut methods, (started, mut reads)) = (Methods::default(), mpsc::unbounded_channel());
    methods.budget(Budget::new(ONE_AT_A_TIME));
    methods.add("write", async |_, _| Ok(text(1)));
    methods.budget(Budget::new(ONE_AT_A_TIME));
    methods.add("read", move |_, _| {
        started.send(()).unwrap();
        std::future::pending::<kestrel_admission::jsonrpc::Answer>()
    });
    let port = Port::serving(methods, json!({}), None).await;
    let write = call(1, "write", json!([]));
    let _waiting = port.post("", json!([write, call(0, "read", json!([]))])).await;
    reads.recv().await;
    assert_eq!(port.post("", write).await.reply().await["result"], "x");
}

#[tokio::test]
async fn a_call_that_leaves_its_turn_to_wait_keeps_no_other_out() {
    let (mut methods, (started, mut waits)) = (Methods::default(), mpsc::unbounded_channel());
    methods.budget(Budget::new(ONE_AT_A_TIME));
    methods.add("write", async |_, _| Ok(text(1)));
    methods.add("resend", move |request, _| {
        request.leave_turn();
        started.send(()).unwrap();
        std::future::pending::<kestrel_admission::jsonrpc::Answer>()
    });
    let port = Port::serving(methods, json!({}), None).await;
    let _waiting = port.post("", batch("resend")).await;
    waits.recv().await;
    assert_eq!(port.post("", call(1, "write", json!([]))).await.reply().await["result"], "x");
}

#[tokio::test]
async fn a_batch_that_is_slow_to_make_is_not_taken_for_an_unread_reply() {
    let (gate, (started, mut has_started)) =
        (Arc::new(Semaphore::new(0)), mpsc::unbounded_channel());
    let (mut methods, opened) = (crate::methods(), gate.clone());
    methods.add("slow", move |_, _| {
        let (gate, _) = (opened.clone(), started.send(()));
        async move { Ok(gate.acquire().await.map(|_| text(0)).unwrap()) }
    });
    let port = Port::serving(methods, json!({ "replies_mib": 32 }), None).await;
    let large = call(0, "text", json!([10 << 20]));
    let mut older = port.post("", json!([large, call(1, "slow", json!([]))])).await;
    has_started.recv().await;
    tokio::time::sleep(Duration::from_millis(1_200)).await;

    for newer in [json!([large]), large] {
        let reply = port.post("", newer).await.reply().await;
        assert!(reply.get(0).unwrap_or(&reply)["error"]["code"] == -32005, "both found room");
    }
    gate.add_permits(1);
    assert_eq!(results(&older.reply().await).len(), 2);
}
