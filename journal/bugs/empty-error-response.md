# `restore-index` against nodes of 0.2.0 printed a bare 404

**Found by.** A model review of the operator's commands, and reproduced on real processes.

**How it showed.** The whole output was `error:  (404 Not Found)`.

**Cause.** 0.2.0 lacks `/cluster/restore-settings`. An unknown route has an empty response, and the commands print the
response's body as their message.

**Fix.** For an empty error response, every command names the route. For 404 it also names the two causes: a wrong `--url`
and an older release.

**Test.** `an_error_response_without_a_body_names_its_route`, which failed without the fix.

**Cost.** None. The command still needs upgraded nodes.
