# Orphan payloads (F3)

## Problem

A payload must be on a majority before its task is proposed. A leader that fails in between leaves
up to 1 GiB on every node that no task refers to. Such a file must be deleted, but never while an
entry that refers to it can still commit.

## Options

| Option | Why not |
| --- | --- |
| Delete by age | A paused leader, or an entry in a minority's log, can commit after any timeout |
| Name files by content hash | A retry of the same body revives a file that another node is deleting |
| Name files by task uid | The next leader assigns the same uid to another task |
| Log an intent before each upload | One more Raft round in every write |
| **Name files `(term, sequence)`, and let the log close ids** | Chosen |

The state machine accepts an id only in its own term and only once. Each node can therefore decide
alone, from its applied state, that a file will never be registered. A leader change needs no
cleanup protocol, because the new leader's first entry closes every earlier id.

## Who holds an id

The first design had the receiving node ask the leader for an id and then stream under it. An id
would have stayed open for as long as a client's upload, the leader would have needed keepalives to
detect a dead receiver, and a leader change would have meant sending 300 MB again.

Now the body is staged on every member without an id. The leader picks the id at the end, and members
hard-link their staged copy. An id is open only inside one function on the leader, which records it
for closing if the attempt fails. A retry under a new leader transfers nothing. Staged copies are
never referenced by the log, so they are deleted when their origin releases them or stops answering.

## 503 or 500

503 promises that the task will never appear. The receiving node counts an attempt as without effect
only if the transport proves that it was not sent, or the leader answers that it appended nothing or
that the state machine fenced the entry. After any other result, only 202 or 500 remains.

Three cases needed more than that rule:

- A duplicated message could be refused once and then executed. The leader remembers attempt ids.
- A 429 from a later leader says nothing about an earlier attempt, so it is not passed on after one
  of unknown outcome.
- API key changes have no idempotency key. A retried creation would have answered "already exists",
  and a delayed one could have undone a deletion. They carry a request id that the state machine
  deduplicates.

## Evidence

`interrupted_uploads.rs` kills or pauses the leader at five steps: half of the body received, body
complete, payload stored, entry proposed, entry committed. It finds each step from outside, by the
leader's files, with the followers' fsyncs slowed to 250 ms. The binary has no breakpoints.

Its first version waited for `stagedBytes` to reach 0 under load, and timed out. An origin keeps a
staged copy for 5 s after the last read, and the background workload started another within that
time. The test now requires that every file of the upload's size disappears under load, and that
`payloads/` is empty once the load stops.
