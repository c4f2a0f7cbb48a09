//! A list that grows without moving, and whose older parts other threads can read.

use std::sync::Arc;

/// The items in a full chunk.
pub const CHUNK: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunked<T> {
    full: Vec<Arc<Vec<T>>>,
    /// Always shorter than a chunk.
    tail: Vec<T>,
}

impl<T> Default for Chunked<T> {
    fn default() -> Self {
        Self { full: Vec::new(), tail: Vec::new() }
    }
}

impl<T: Clone> Chunked<T> {
    pub fn len(&self) -> usize {
        self.full.len() * CHUNK + self.tail.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline(always)]
    pub fn push(&mut self, item: T) {
        self.tail.push(item);
        if self.tail.len() == CHUNK {
            self.start_chunk();
        }
    }

    #[cold]
    fn start_chunk(&mut self) {
        self.full.push(std::mem::replace(&mut self.tail, Vec::with_capacity(CHUNK)).into());
    }

    pub fn pop(&mut self) -> Option<T> {
        if self.tail.is_empty() {
            self.tail = Arc::unwrap_or_clone(self.full.pop()?);
        }
        self.tail.pop()
    }

    pub fn truncate(&mut self, len: usize) {
        if let Some(chunk) = self.full.drain(self.full.len().min(len / CHUNK)..).next() {
            self.tail = Arc::unwrap_or_clone(chunk);
        }
        self.tail.truncate(len - self.full.len() * CHUNK);
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        match self.full.get(index / CHUNK) {
            Some(chunk) => chunk.get(index % CHUNK),
            None => self.tail.get(index - self.full.len() * CHUNK),
        }
    }

    /// As a slice's.
    pub fn partition_point(&self, passes: impl Fn(&T) -> bool) -> usize {
        let full = self.full.partition_point(|chunk| passes(&chunk[CHUNK - 1]));
        full * CHUNK + self.full.get(full).map_or(&self.tail, |chunk| chunk).partition_point(passes)
    }

    #[inline]
    pub fn last(&self) -> Option<&T> {
        self.tail.last().or_else(|| self.full.last()?.last())
    }

    pub fn full_chunks(&self) -> &[Arc<Vec<T>>] {
        &self.full
    }

    /// The full chunks, and then the rest, which may be empty.
    pub fn chunks(&self) -> impl Iterator<Item = &[T]> {
        self.full.iter().map(|chunk| &chunk[..]).chain([&self.tail[..]])
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks().flatten()
    }

    pub fn into_vec(self) -> Vec<T> {
        let mut all = Vec::with_capacity(self.len());
        self.full.into_iter().for_each(|chunk| all.extend(Arc::unwrap_or_clone(chunk)));
        all.extend(self.tail);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_behaves_as_a_vector_across_the_ends_of_chunks() {
        let lens = [0, 1, CHUNK - 1, CHUNK, CHUNK + 1, 2 * CHUNK, 3 * CHUNK + 5];
        for (grown, cut) in lens.into_iter().flat_map(|grown| lens.map(|cut| (grown, cut))) {
            let (mut list, mut model) = (Chunked::default(), Vec::from_iter(0..grown));
            model.iter().for_each(|item| list.push(*item));
            let shared = list.clone();
            list.truncate(cut);
            model.truncate(cut);
            assert_eq!((list.len(), list.last()), (model.len(), model.last()));
            assert!(lens.iter().all(|index| list.get(*index) == model.get(*index)));
            assert!(
                lens.iter().all(|at| list.partition_point(|it| it < at) == *at.min(&list.len()))
            );
            assert_eq!(list.pop(), model.pop());
            assert_eq!(list.into_vec(), model);
            assert!(shared.iter().copied().eq(0..grown));
        }
    }
}
