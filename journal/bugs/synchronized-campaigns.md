# Voters on slow links campaigned at the same time, term after term

Found by the simulator, when another fix shifted its random numbers.

`voters_on_slow_links_elect_a_leader` took 20.2 s and nine terms, with a limit of 20 s.

## Cause

Voters that grant a pre-vote wait a fixed time from that grant. They had granted it at the same moment, so that
wait removed their stagger and jitter.

## Fix

The wait includes the voter's stagger, and doubles with it.

## Test

`voters_on_slow_links_elect_a_leader`, unchanged.

## Cost

After a candidate fails, the next campaign starts up to one heartbeat for each voter later, times the backoff.
Not measured.
