//! A store that lets the scheduler run something else before each call and before its reply.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    sync::Arc,
    task::Poll,
};

use bytes::Bytes;
use kestrel_archive::{Created, Error};
use kestrel_protocol::Role;
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};

use crate::epochs::{lease::last_lengths, store::Store, store_id::has_id};

const LEASE: &str = "lease-";

/// Whether its name says all, so that it has no contents to damage.
pub fn is_empty_object(name: &str) -> bool {
    [LEASE, "store-", "second-"].iter().any(|prefix| name.starts_with(prefix))
}

#[derive(Clone)]
pub struct Bucket(pub Arc<Mutex<Contents>>);

#[derive(Clone)]
pub struct Contents {
    pub objects: BTreeMap<String, Bytes>,
    /// These are listed, but cannot be read until they are written again.
    pub unreadable: BTreeSet<String>,
    /// Creations that have failed, and may yet take effect.
    pub late: Vec<(String, Bytes)>,
    pub failure_rate: f64,
    rng: StdRng,
}

impl Bucket {
    pub fn new(rng: StdRng) -> Self {
        let (objects, unreadable, late) = Default::default();
        Self(Arc::new(Contents { objects, unreadable, late, failure_rate: 0.0, rng }.into()))
    }

    pub fn copy(&self) -> Self {
        Self(Arc::new(self.0.lock().clone().into()))
    }

    fn listed(&self) -> BTreeSet<String> {
        self.0.lock().objects.keys().cloned().collect()
    }

    pub fn has_id(&self) -> bool {
        has_id(&self.listed())
    }

    pub fn names_a_second(&self) -> bool {
        self.listed().iter().any(|it| it.starts_with("second-"))
    }

    pub fn has_lease(&self, group: Role) -> bool {
        last_lengths(&self.listed()).contains_key(&group)
    }

    pub fn deliver_late(&self) {
        let mut contents = self.0.lock();
        for (name, bytes) in std::mem::take(&mut contents.late) {
            contents.objects.entry(name).or_insert(bytes);
        }
    }

    /// One way over the network.
    async fn travel(&self) -> Result<(), Error> {
        pause().await;
        let Contents { rng, failure_rate, .. } = &mut *self.0.lock();
        if rng.random_bool(*failure_rate) { Err(Error::Unavailable("lost".into())) } else { Ok(()) }
    }

    async fn call<T>(&self, act: impl FnOnce(&mut Contents) -> T) -> Result<T, Error> {
        self.travel().await?;
        let answer = act(&mut self.0.lock());
        self.travel().await.map(|()| answer)
    }
}

pub async fn pause() {
    let mut has_paused = false;
    let once = poll_fn(|context| {
        context.waker().wake_by_ref();
        if std::mem::replace(&mut has_paused, true) { Poll::Ready(()) } else { Poll::Pending }
    });
    once.await;
}

impl Contents {
    fn get(&self, name: &str) -> Result<Option<Bytes>, Error> {
        match self.objects.get(name) {
            Some(_) if self.unreadable.contains(name) => {
                Err(Error::Unreadable(name.into(), "it is in cold storage".into()))
            }
            found => Ok(found.cloned()),
        }
    }
}

impl Store for Bucket {
    async fn names(&self) -> Result<BTreeSet<String>, Error> {
        let mut names: BTreeSet<_> = self.call(|it| it.objects.keys().cloned().collect()).await?;
        // A listing may show any of the objects that are stored while it runs.
        let Contents { objects, rng, .. } = &mut *self.0.lock();
        let later = objects.keys().filter(|it| is_empty_object(it) && !names.contains(*it));
        names.extend(Vec::from_iter(later.filter(|_| rng.random()).cloned()));
        Ok(names)
    }

    async fn get(&self, name: String) -> Result<Option<Bytes>, Error> {
        pause().await;
        self.0.lock().get(&name)
    }

    async fn put_new(&self, name: String, bytes: Bytes) -> Result<Created, Error> {
        if let Err(error) = self.travel().await {
            self.0.lock().late.push((name, bytes));
            return Err(error);
        }
        let create = |it: &mut Contents| {
            it.objects.entry(name.clone()).or_insert(bytes.clone());
            it.get(&name)
        };
        let found = self.call(create).await??.expect("it has just been created");
        Ok(if found == bytes { Created::Ours } else { Created::Taken(found) })
    }

    async fn put(&self, name: String, bytes: Bytes) -> Result<(), Error> {
        if is_empty_object(&name) {
            return self.put_new(name, bytes).await.map(drop);
        }
        let replace = |it: &mut Contents| {
            it.unreadable.remove(&name);
            it.objects.insert(name, bytes);
        };
        self.call(replace).await
    }

    fn nonce(&self) -> u64 {
        self.0.lock().rng.random()
    }
}
