# One damaged object spoiled every later generation

**Found.** The design of S3 backups had accepted it, and a model review of the known bugs listed it as a loss.

**Cause.** An object was reused if its name and size matched. Large segments stay for months.

**Fix.** A generation reads each object that it reuses, as it does in a directory. That can take hours without a request
to the node, which closes an idle backup after 10 minutes, so the command now renews it. A retry does not read again
what an earlier attempt has verified.

**Tried.** Comparing a recorded ETag would save the download, but the tag is metadata, and stays the same when stored
bytes decay.

**Test.** `next_generation_replaces_a_damaged_object`.

**Cost.** Each generation downloads its unchanged files, at most the size of the indexes. Not timed.
