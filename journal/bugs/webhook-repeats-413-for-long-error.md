# A long error message stopped a webhook

**Found by.** An independent model tester of the connectors.

**How it showed.** A task's error quoted an attribute name of 200 KB, and the receiver's 413 repeated for
good.

**Cause.** After a 413, a single task lost only its `details`.

**Fix.** It then loses half of its error message until it fits.

**Test.** `webhook_delivery::receiver_with_a_small_body_limit_gets_a_task_with_a_long_error`.

**Cost.** None without a 413.
