# Peers without a cluster secret prove the master key

## Problem

`--cluster-secret` is optional on loopback, the default. Any user of the host could start a node without a key, join
with `--join`, become a voter and copy the documents. It could equally call the payload, snapshot and forwarding
services without joining.

## Options

| Option | Verdict |
| --- | --- |
| A proof in the admission request | Leaves every other service open |
| Require `--cluster-secret` whenever there is a master key | Breaks every such command line, and no rolling restart can add a secret |
| A keyed hash of a challenge, then plain TCP | A process that takes a stopped node's port relays the proofs between two others. Binding them to the addresses fails behind a proxy |
| **Derive the peer TLS key from the master key** | Chosen. It is the existing handshake, so it covers every service. The previous master key is the second secret, so a rotation needs no new step |

## The rolling upgrade

Release 0.3.0 speaks plain TCP and refuses a preamble with a secret. So the ids of the master keys follow in a second
message, which two nodes exchange only if both speak protocol version 3.

Any process can claim version 2, so such peers must be refused once they are not needed.

| They are accepted | Verdict |
| --- | --- |
| Below cluster version 4 | A new cluster is there until its first task, and a guest of 0.3.0 would hold it there |
| While the node has no membership | An empty node could be drawn into a stranger's cluster |
| **While a member's record is below version 4. An empty node accepts them once an address that it dialed was one** | Chosen. Their connections close when the last record rises |

On real processes, nodes of both releases replaced each other with and without their disks. After the last upgrade,
a guest of either release without the key was refused.

## Cost

A node with another master key is now cut off, where it used to vote. It learns of the mismatch from the refusal, and
still answers every request with 503. Adding a master key to a cluster, or replacing a lost one, stops writes until a
majority has it.

CPU time of three nodes, in seconds, in three alternating runs of a debug build on a loaded machine:

| Load | Plain TCP | TLS |
| --- | --- | --- |
| 1,500 single writes | 21.7, 21.4, 19.2 | 22.0, 21.4, 17.2 |
| A feed of 47 MiB | 18.2, 19.0, 14.8 | 19.3, 17.1, 19.0 |

The difference is below the noise. A cluster with a secret, and one without any key, exchange the same traffic as before.
