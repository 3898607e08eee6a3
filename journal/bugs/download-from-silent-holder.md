# A download from a paused node stopped tasks for 90 s

**Found by.** The simulator, with one seed. Two replicas of a bare majority finished no task for 90 s.

**Cause.** They lacked a payload, and its holder was paused right after it had answered their probes. Each read
of a chunk has three attempts of 30 s.

**Fix.** A download probes its holder every second. If a probe has no answer within 3 s and another peer has the
payload, it starts again from that peer.

**Rejected.** A shorter timeout for chunks would fail downloads on a slow link.

**Test.** `download_from_a_paused_holder_continues_with_another` in the simulator.

**Cost.** A sixteenth of a chunk for each second of a repair.
