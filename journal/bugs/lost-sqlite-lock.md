# A backup deleted the live write-ahead log

After a failed query, `ArchiveFiles` reads the whole file to tell damage from a failing disk. Closing that descriptor released all POSIX locks of the process on the file.
A later `node backup` took itself for the last connection and deleted the write-ahead log, so the node's further commits went to an unlinked file.

The descriptor now stays open until the connections are closed (`RetainedDescriptors`). Reading in a child process would also work, but needs memory just when the machine is failing.

Other plain opens of SQLite files: `create_file` closes its descriptor before it connects; a backup copies a file only in its own process and after closing its connection; a restore writes
to a work directory. The store's own lock and the pid files use `flock`, which another descriptor does not release.
