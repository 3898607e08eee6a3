# No large file reached S3 over an uplink below 36 Mbit/s

**Found.** An independent model tester of the backup commands limited the uplink to 24 Mbit/s. Sixteen parts shared it,
timed out together after 30 s, and started again.

**Cause.** The library's default timeout covers a whole request with its body.

**Fix.** A download or a small request fails after 30 s without progress. An upload gets 30 s, plus the time that its
body needs at its share of 1 Mbit/s, so the last of several that hangs still fails soon.

**Tried.** The library's read timeout includes the time to send the body, so uploads have a second client without it.
One long timeout would stall the archive for that long after each lost response.

**Test.** `upload_that_takes_over_30_seconds_is_sent_once`, and `timeout_grows_with_the_size_and_the_number_of_uploads`.

**Cost.** A part of 8 MiB that gets no response fails after 97 s, not 30 s. The tester's 137 MB take 46 s, which is the
time that the link needs.
