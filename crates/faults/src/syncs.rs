//! Catches every sync that the process makes.
//!
//! The stores' libraries sync their own files, and offer no hook. So the program defines `fsync` and
//! `fdatasync` itself, which the linker prefers to the C library's, and passes each call on.

use std::{
    cell::Cell,
    ffi::{CStr, c_int},
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use nix::errno::Errno;
use parking_lot::{Mutex, RwLock};

use crate::{Injector, durable::Durable};

static CATCHERS: RwLock<Vec<Arc<Catcher>>> = RwLock::new(Vec::new());

/// When each sync that has yet to return began, oldest first.
static UNDER_WAY: Mutex<Vec<Instant>> = Mutex::new(Vec::new());

/// How long the oldest sync that has yet to return has taken. It needs no injector, and is how a
/// node notices that its disk is stuck, whichever file or library is waiting.
pub fn longest_open_sync() -> Duration {
    UNDER_WAY.lock().first().map_or(Duration::ZERO, Instant::elapsed)
}

/// Counts one call on a file as a sync for [`longest_open_sync`]. A frozen filesystem holds up the
/// write that comes before a sync, so the sync never begins.
pub fn timed_as_sync<T>(call: impl FnOnce() -> T) -> T {
    struct Began(Instant);
    impl Drop for Began {
        fn drop(&mut self) {
            let mut under_way = UNDER_WAY.lock();
            let place = under_way.iter().position(|at| *at == self.0);
            place.map(|place| under_way.remove(place));
        }
    }
    let _began = IS_WATCHED.get().then(|| {
        let (mut under_way, now) = (UNDER_WAY.lock(), Instant::now());
        under_way.push(now);
        Began(now)
    });
    call()
}

thread_local!(static IS_WATCHED: Cell<bool> = const { Cell::new(true) });

/// For a thread that writes only to the archive, whose slowness says nothing about this node's disk.
pub fn leave_syncs_unwatched() {
    IS_WATCHED.set(false);
}

thread_local!(static IS_SKIPPED: Cell<bool> = const { Cell::new(false) });

/// Runs `make` with this thread's syncs left out. The caller must sync all that it has made, and
/// nothing durable may lead to any of it until then.
pub fn without_syncs<T>(make: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_SKIPPED.set(self.0);
        }
    }
    let _restore = Restore(IS_SKIPPED.replace(true));
    make()
}

struct Catcher {
    under: PathBuf,
    injector: Injector,
    durable: Durable,
}

/// While this lives, an injector acts on syncs, and a record is kept of what they make durable.
pub struct Caught(Arc<Catcher>);

impl Drop for Caught {
    fn drop(&mut self) {
        CATCHERS.write().retain(|catcher| !Arc::ptr_eq(catcher, &self.0));
    }
}

impl Injector {
    /// Catches the syncs under `data`, for a test that runs a store in its own process. The record
    /// goes in the folder `record`, which must be on the same filesystem.
    pub fn catch_syncs(&self, data: &Path, record: &Path) -> io::Result<Caught> {
        let durable = Durable::open(data, record)?;
        Ok(self.catch_syncs_under(durable.data().to_owned(), durable))
    }

    pub(crate) fn catch_syncs_under(&self, under: PathBuf, durable: Durable) -> Caught {
        let catcher = Arc::new(Catcher { under, injector: self.clone(), durable });
        CATCHERS.write().push(catcher.clone());
        Caught(catcher)
    }
}

impl Caught {
    /// Leaves only what was synced. None of the files may be open.
    pub fn cut_power(&self) -> io::Result<()> {
        self.0.durable.cut_power()
    }
}

/// Applies the faults to a sync that is about to be made.
fn before_sync(descriptor: c_int) -> io::Result<()> {
    if CATCHERS.read().is_empty() {
        return Ok(());
    }
    // This names the open file itself, whatever becomes of its path meanwhile.
    let handle = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = fs::read_link(&handle)?;
    let catcher = CATCHERS.read().iter().find(|catcher| path.starts_with(&catcher.under)).cloned();
    let Some(catcher) = catcher else { return Ok(()) };
    let succeeds = catcher.injector.admits_sync(&path);
    catcher.durable.note_sync(&handle, succeeds)?;
    if succeeds { Ok(()) } else { Err(Errno::EIO.into()) }
}

type SyncCall = extern "C" fn(c_int) -> c_int;

/// The definition that ours hides: the C library's, or that of a library preloaded before it.
#[allow(unsafe_code)]
fn next(name: &CStr) -> SyncCall {
    // SAFETY: both names are of functions with this signature, and a null pointer becomes `None`.
    let found: Option<SyncCall> =
        unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, name.as_ptr())) };
    found.expect("the C library is linked dynamically")
}

fn sync(descriptor: c_int, next: SyncCall) -> c_int {
    if IS_SKIPPED.get() {
        return 0;
    }
    if !IS_WATCHED.get() {
        return next(descriptor);
    }
    let (result, errno) = timed_as_sync(|| match before_sync(descriptor) {
        Ok(()) => (next(descriptor), Errno::last_raw()),
        Err(error) => (-1, error.raw_os_error().unwrap_or(libc::EIO)),
    });
    Errno::set_raw(errno);
    result
}

// SAFETY: it keeps the signature and the meaning of the function that it replaces.
#[allow(unsafe_code)]
#[cfg_attr(not(target_feature = "crt-static"), unsafe(no_mangle))]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    static NEXT: LazyLock<SyncCall> = LazyLock::new(|| next(c"fsync"));
    sync(descriptor, *NEXT)
}

// SAFETY: as for `fsync`.
#[allow(unsafe_code)]
#[cfg_attr(not(target_feature = "crt-static"), unsafe(no_mangle))]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    static NEXT: LazyLock<SyncCall> = LazyLock::new(|| next(c"fdatasync"));
    sync(descriptor, *NEXT)
}
