//! The writes to the files of a directory, from inotify.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use crate::WriteWatcher;

pub(super) struct InotifyWatcher(OwnedFd);

impl InotifyWatcher {
    pub fn new(directory: &Path) -> io::Result<Self> {
        let watcher = Self(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?);
        watcher.renew_watch(directory)?;
        Ok(watcher)
    }
}

impl WriteWatcher for InotifyWatcher {
    fn renew_watch(&self, directory: &Path) -> io::Result<()> {
        // A write through a shared map has no event until its file is closed. Without `MASK_ADD`,
        // the kernel clears the mask of an existing watch for a moment.
        let flags = WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::MASK_ADD;
        Ok(inotify::add_watch(&self.0, directory, flags).map(drop)?)
    }

    fn has_events(&self) -> bool {
        rustix::io::ioctl_fionread(&self.0) != Ok(0)
    }

    fn take_file_names(&self) -> Option<Vec<String>> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.0, &mut buffer);
        let (mut names, mut is_complete) = (Vec::new(), true);
        loop {
            match reader.next() {
                Ok(event) => {
                    is_complete &= !event.events().contains(ReadFlags::QUEUE_OVERFLOW);
                    names.extend(event.file_name().map(|name| name.to_string_lossy().into_owned()));
                }
                Err(error) => return (is_complete && error == Errno::AGAIN).then_some(names),
            }
        }
    }
}
