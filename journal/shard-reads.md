# Reads across shards

**Problem.** Any node must answer any read, at one task uid (P3), and say whether that is fresh (P5), although the documents
are on nodes that publish each batch a little earlier or later.

## One mechanism

The research design had two: forward the HTTP request if one foreign shard has everything, and fan out otherwise.

| Option | Result |
| --- | --- |
| Forward whole requests, and fan out only the others | Two paths. The target authorizes the request again, and may lack a new key or place the index elsewhere |
| The receiving node always coordinates | Chosen. A read of one foreign shard is one call that returns the final bytes. A member needs no lease and no keys |

A node without a lease forwards the whole read to any lease holder, as before, and that node coordinates.

## A member that lacks the version

Voters hear of a decision before learners do, so after every batch the receiving node can be ahead of a whole shard.

| Option | Result |
| --- | --- |
| The member waits for the batch | Every read in that interval waits: milliseconds locally, and the pacing of a large cluster's appends |
| The receiver returns to an older version, and checks its own lease again | Not shown to be safe. Its lease proves only its newest version fresh, because it may have reported that one to the leader |
| The member offers its newest version, with the freshness that its own lease gives it | Chosen. That lease is checked after the read arrived, so it proves P5 for all shards at that version |

The member waits 2 ms before it offers, because a restart costs every shard its work. A stale offer is taken only if no
member has a fresh one within 500 ms, or if the receiver is stale itself. The restart parses the request again, since a
key's rights depend on the settings of the version.

## Details that mattered

- **One turn order for each shard.** With one shared counter, a fan-out over three shards of three members would pick the
  same member of each shard every time. Hedge budgets and avoided members are per shard too.
- **No permit during a call.** Two nodes that hold all their permits while they wait for each other would deadlock.
- **A work budget for each call**, also for the receiver's own part, so that a refusal does not depend on the node.
- **`indexSize` stays local.** Segment sizes depend on each node's merges, and a fan-out would make `/stats` fail with a shard.

The timeouts are first guesses. The latency of a fan-out between hosts is not measured.
