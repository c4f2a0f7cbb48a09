//! A store's address as one host finds it, which may come to lead elsewhere between any two calls.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use kestrel_archive::{Created, Error};
use parking_lot::Mutex;

use super::bucket::{Bucket, pause};
use crate::epochs::store::Store;

/// A call to a store that hangs runs out of time after so many of its task's turns.
const HUNG_TURNS: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    Real,
    Away,
    /// It takes calls, and may carry them out long afterwards.
    Hung,
    /// The folder that shows while the volume is not mounted. It keeps whatever has landed there.
    Bare,
}

#[derive(Clone, Copy)]
struct Wiring {
    link: Link,
    /// What it becomes after so many more calls.
    next: Option<(usize, Link)>,
}

#[derive(Clone)]
pub struct Mount {
    /// `None` once it is lost for good.
    pub real: Option<Bucket>,
    pub bare: Bucket,
    wiring: Arc<Mutex<Wiring>>,
}

impl Mount {
    pub fn new(bare: Bucket) -> Self {
        Self { real: None, bare, wiring: Arc::new(Wiring { link: Link::Real, next: None }.into()) }
    }

    pub fn link(&self) -> Link {
        self.wiring.lock().link
    }

    pub fn set(&self, link: Link) {
        *self.wiring.lock() = Wiring { link, next: None };
    }

    pub fn set_after(&self, calls: usize, link: Link) {
        self.wiring.lock().next = Some((calls, link));
    }

    async fn place(&self) -> Result<&Bucket, Error> {
        let next = self.wiring.lock().next;
        match next {
            Some((0, link)) => self.set(link),
            Some((calls, link)) => self.set_after(calls - 1, link),
            None => {}
        }
        for _ in 0..HUNG_TURNS {
            if self.link() == Link::Hung {
                pause().await;
            }
        }
        let place = match self.link() {
            Link::Real => self.real.as_ref(),
            Link::Bare => Some(&self.bare),
            Link::Away | Link::Hung => None,
        };
        place.ok_or_else(|| Error::Unavailable("it does not answer".into()))
    }
}

impl Store for Mount {
    async fn names(&self) -> Result<BTreeSet<String>, Error> {
        self.place().await?.names().await
    }

    async fn get(&self, name: String) -> Result<Option<Bytes>, Error> {
        self.place().await?.get(name).await
    }

    async fn put_new(&self, name: String, bytes: Bytes) -> Result<Created, Error> {
        self.place().await?.put_new(name, bytes).await
    }

    async fn put(&self, name: String, bytes: Bytes) -> Result<(), Error> {
        self.place().await?.put(name, bytes).await
    }

    fn nonce(&self) -> u64 {
        self.bare.nonce()
    }
}
