//! Bounds the memory that one caller's unread and half-sent requests take, on all its connections.

use std::{io, sync::Arc};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Kind;

pub(super) const INTAKE_BYTES: usize = 3 * crate::MAX_MESSAGE_BYTES;

#[derive(Clone)]
pub struct Intake(Arc<Semaphore>);

impl Default for Intake {
    fn default() -> Self {
        Self(Semaphore::new(INTAKE_BYTES).into())
    }
}

/// One call's part of an [`Intake`].
#[derive(Default)]
pub(super) struct Held {
    room: Option<OwnedSemaphorePermit>,
    /// What has been read of a message that is not whole yet.
    gathered_bytes: usize,
}

impl Held {
    pub fn arrive(&mut self, Intake(intake): &Intake, weight: usize) -> io::Result<()> {
        let more = intake.clone().try_acquire_many_owned(weight as u32);
        let more = more.map_err(|_| io::Error::other("the caller has too much half sent"))?;
        match &mut self.room {
            Some(room) => room.merge(more),
            none => *none = Some(more),
        }
        Ok(())
    }

    pub fn read(&mut self, kind: Kind, weight: usize) {
        let Some(room) = &mut self.room else { return };
        self.gathered_bytes += weight;
        if matches!(kind, Kind::Message | Kind::LastMessage) {
            drop(room.split(std::mem::take(&mut self.gathered_bytes)));
        }
    }
}
