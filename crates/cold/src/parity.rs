//! Parity, from which any one lost object of a run is rebuilt.
//!
//! After a restore the archive has the only copy of a run, and a replica cannot judge a leg without
//! it. So the archive also has the XOR of each group of objects. Parity needs no hash of its own,
//! since what is rebuilt from it is checked.

use std::{io, sync::Arc};

use bytes::Bytes;
use kestrel_machine::runs::{Object, Run};
use kestrel_net::blocking;

use crate::{RunFile, archived::folder, file::is_object, format::Outline};

/// A large run takes this much less in parity.
const GROUP_OBJECTS: usize = 8;

pub(crate) struct Group {
    /// Of its parity, in the archive.
    pub name: String,
    pub members: Vec<Object>,
}

impl Group {
    /// The outline names the other groups, so it is alone in its own.
    pub fn of_outline(run: Run) -> Self {
        Self { name: format!("{}/parity", folder(run.id)), members: vec![run.outline] }
    }

    /// Neighbours were stored together and may be lost together, so they go to different groups.
    pub fn all(run: Run, outline: &Outline) -> impl Iterator<Item = Self> {
        let count = outline.objects.len().div_ceil(GROUP_OBJECTS);
        let group = move |number| Self {
            name: format!("{}/parity-{number}", folder(run.id)),
            members: outline.objects[number..].iter().step_by(count).copied().collect(),
        };
        (0..count).map(group).chain([Self::of_outline(run)])
    }

    pub fn parity_bytes(&self) -> u64 {
        self.members.iter().map(|it| it.len.into()).max().unwrap_or(0)
    }
}

fn add(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

impl RunFile {
    /// The XOR of a group's members, without the one that is `lost`.
    pub(crate) async fn sum_of(
        self: &Arc<Self>,
        group: &Group,
        lost: Option<Object>,
    ) -> io::Result<Bytes> {
        let mut sum = vec![0; group.parity_bytes() as usize];
        for member in group.members.iter().filter(|it| Some(**it) != lost) {
            let bytes = self.stored_object(*member).await?;
            sum = blocking(move || (add(&mut sum, &bytes), sum).1).await;
        }
        Ok(sum.into())
    }

    pub(crate) async fn rebuild(self: &Arc<Self>, group: Group, lost: Object) -> io::Result<Bytes> {
        let others = self.sum_of(&group, Some(lost)).await?;
        let subtract = move |parity: Bytes| {
            let mut bytes = parity.get(..lost.len as usize)?.to_vec();
            add(&mut bytes, &others);
            is_object(lost, &bytes).then(|| bytes.into())
        };
        self.remote()?.fetch(&group.name, group.parity_bytes(), subtract).await
    }
}
