# SDK compatibility

The official SDK suites found five mismatches of response shape and one of behavior: a client may
delete a task that is still processing, so the task is now marked and removed when it finishes. The
JavaScript task tests enable `/tasks/{uid}/documents` in their setup. Accepting that switch without
the route would have ignored a parameter, so the route exists.

The suites missed that task cancelation and deletion answer 200, not 202. Sending 130 requests to both
servers and comparing the answers found it.
