# `restore-index` failed for documents with long version histories

**Found.** An independent tester of the operator's tools updated 200 shop prices of 4,200 parts by
dotted key. Every undo then ended with 413, and changed nothing.

**Cause.** A payload of exported versions had 4,096 entries whatever their size. Since each entry
has its document's history, that exceeded the route's 64 MiB.

**Fix.** A payload also ends at the size of a part of the document upload.

**Test.** `exported_payloads_end_at_their_byte_limit`.

**Cost.** Each entry is serialized twice. Not measured.
